package io.tailwatch.engine.forest;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.ChainBounds;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.FieldMemory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Answers a costly rider after the close, from its {@link Shortlist}. A path that is not listed for a place was predicted to score
 * above that place's guard. Only the newest term can differ from the prediction, and by the triangle inequality it falls by at most
 * the rider's distance from the place and the path's own step. So if the k-th score is at most the guard less those two, only the list
 * and the paths that went far can be in the result. One thread at a time.
 */
final class ShortlistCheck {
    /** A cheap bound on the rider's distance from the place will do up to here. */
    private static final long SHORT_MOVE_DM = 1000;

    /** A match is expected to step at most this far. A wrong guess costs a second round. */
    private static final long USUAL_STEP_DM = 300;

    /** A term that was under this is likely to be in the near table, which is quicker than labels. */
    private static final long NEAR_DM = 9000;

    /** So few movers are first compared tick by tick, which often spares centring the field on the rider. */
    private static final int FEW_MOVERS = 3;

    /** With more movers in reach, as when a crowd leaps at once, a search that takes the best first is quicker. */
    private static final int MOST_MOVERS = 256;

    private final PathStore paths;
    private final ChainBounds chains;
    private final Distances distances;
    private final Field field;
    private final RowSweep sweep;
    private final TickFloors tickFloors;
    private final Effort effort;
    private final Ranking ranking;
    private final Stays rider;
    private final RiderParts parts;
    private final Prefetch prefetch = new Prefetch();

    /** The rider's new point comes first. */
    private final CoarseReadings readings;

    private final long[] riderPoint = new long[1];
    private final FieldMemory scratch = new FieldMemory();
    private final LongArrayList leaders = new LongArrayList();
    private final IntOpenHashSet ranked = new IntOpenHashSet();
    private final IntArrayList strangers = new IntArrayList();

    // By entry of the list.
    private final long[] latest = new long[Shortlist.MOST_ENTRIES];
    private final long[] floors = new long[Shortlist.MOST_ENTRIES];

    private final Terms near = new Terms();
    private final Terms far = new Terms();
    private final long[] terms = new long[Field.BATCH];
    private final long[] windows;

    /** Paths that lack only their newest term. */
    private static final class Terms {
        final int[] slots = new int[Field.BATCH];
        final long[] points = new long[Field.BATCH];
        final long[] sums = new long[Field.BATCH];
        int size;

        void add(int slot, long point, long sum) {
            slots[size] = slot;
            points[size] = point;
            sums[size++] = sum;
        }
    }

    ShortlistCheck(Forest forest, Field field, RowSweep sweep, TickFloors tickFloors, Effort effort) {
        this.field = field;
        this.sweep = sweep;
        this.tickFloors = tickFloors;
        this.effort = effort;
        paths = forest.paths;
        chains = forest.roads.chains();
        distances = forest.roads.newDistances();
        ranking = new Ranking(paths);
        rider = new Stays(forest.roads.landmarks(), paths.window());
        readings = new CoarseReadings(forest.roads.landmarks(), Scores.BATCH + 1);
        parts = new RiderParts(paths.window(), readings.shift);
        windows = new long[Scores.BATCH * paths.window()];
    }

    /** Null if the rider or its matches went too far for the list to prove the result. */
    @Nullable
    Matches answer(Forest.Trees trees, ForestCursor cursor, Shortlist list) {
        effort.spend(Effort.CHECK);
        long point = cursor.question.rider.latest();
        riderPoint[0] = point;
        int place = nearestPlace(list, point);
        if (place < 0) {
            return null;
        }
        long placePoint = list.cells[place + Shortlist.POINT];
        long moved = chains.atMost(point, placePoint);
        moved = moved > SHORT_MOVE_DM ? distances.between(point, placePoint) : moved;
        long proven = list.cells[place + Shortlist.GUARD] - moved - Steps.MOST_DM;
        ranking.reset(cursor.question.k, cursor.limit);
        leaders.clear();
        ranked.clear();
        ranked.trim(Scores.BATCH);
        rankListed(list.cells, place, moved, cursor.question.k);
        rankReturned(cursor, trees.steps());
        parts.complete(list, (int) list.cells[place + Shortlist.PART], paths.tick(), readings.values);
        if (!rankMovers(trees.movers().tree, cursor, Math.min(proven, ranking.bar())) || ranking.bar() > proven) {
            return null;
        }
        cursor.keepLeaders(leaders);
        return ranking.matches();
    }

    /** Where the place starts in the list's cells, or -1 if the rider has leapt to somewhere new. */
    private int nearestPlace(Shortlist list, long point) {
        readings.points[0] = point;
        for (int place = 0; place < list.places; place++) {
            readings.points[1 + place] = list.cells[place * Shortlist.PLACE + Shortlist.POINT];
        }
        readings.read(1 + list.places);
        int nearest = -1;
        int least = 2 * rider.leap;
        for (int place = 0; place < list.places; place++) {
            int gap = CoarseReadings.gap(readings.values, 0, readings.values, 1 + place);
            nearest = gap < least ? place * Shortlist.PLACE : nearest;
            least = Math.min(least, gap);
        }
        return nearest;
    }

    /** First reads the entries that are likely to be the k best, and then those that their k-th score still reaches. */
    private void rankListed(long[] cells, int place, long moved, int k) {
        int first = (int) cells[place + Shortlist.FIRST_ENTRY];
        int count = ((int) cells[place + Shortlist.END] - first) / Shortlist.ENTRY;
        for (int i = 0; i < count; i++) {
            latest[i] = paths.latest(SlotKeys.slot(cells[first + i * Shortlist.ENTRY + Shortlist.KEY]));
        }
        long guess = 0;
        for (int i = 0, at = first, live = 0; i < count; i++, at += Shortlist.ENTRY) {
            long predicted = SlotKeys.floor(cells[at + Shortlist.KEY]);
            // On one edge this is the step, and on two it is above any. For a path that went far the floor is too
            // high, but that path is ranked again later.
            long step = Math.abs(latest[i] - cells[at + Shortlist.LAST_POINT]);
            floors[i] = latest[i] == Point.NONE ? Long.MAX_VALUE : predicted - moved - Math.min(step, Steps.MOST_DM);
            if (latest[i] != Point.NONE && live++ < k) {
                guess = Math.max(guess, predicted + moved + Math.min(step, USUAL_STEP_DM));
            }
        }
        guess = Math.min(guess, ranking.bar());
        readListed(cells, first, count, Long.MIN_VALUE, guess);
        if (ranking.bar() > guess) {
            readListed(cells, first, count, guess, ranking.bar());
        }
    }

    private void readListed(long[] cells, int first, int count, long above, long upTo) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += floors[i] <= upTo ? chains.chainOf(latest[i]) : 0;
        }
        prefetch.keep(words);
        for (int i = 0, at = first; i < count; i++, at += Shortlist.ENTRY) {
            if (floors[i] > above && floors[i] <= upTo) {
                int slot = SlotKeys.slot(cells[at + Shortlist.KEY]);
                long sum = cells[at + Shortlist.SUM];
                long term = field.byHint(riderPoint[0], latest[i], cells, at + Shortlist.HINT);
                if (term >= 0) {
                    rank(cells[at + Shortlist.VEHICLE], slot, sum + term);
                    effort.lookUp(1, Effort.TERM);
                } else {
                    (SlotKeys.floor(cells[at + Shortlist.KEY]) - sum < NEAR_DM ? near : far).add(slot, latest[i], sum);
                }
            }
        }
        readTerms();
    }

    private void readTerms() {
        if (near.size > 0) {
            distances.between(riderPoint[0], near.points, near.size, terms);
            rankAll(near);
        }
        if (far.size > 0) {
            field.centreOn(riderPoint, scratch);
            field.find(far.points, far.size);
            field.fromTick(0, 0, far.size, terms);
            rankAll(far);
        }
    }

    private void rankAll(Terms read) {
        for (int i = 0; i < read.size; i++) {
            rank(paths.vehicle(read.slots[i]), read.slots[i], read.sums[i] + terms[i]);
        }
        effort.lookUp(read.size, Effort.TERM);
        read.size = 0;
    }

    private void rank(long vehicle, int slot, long score) {
        ranked.add(slot);
        leaders.add(SlotKeys.of(score, slot));
        ranking.offer(vehicle, slot, score);
    }

    /**
     * A path that leapt back to one of its stays is no mover. If its row's floor ruled it out, that still holds. If not it was kept,
     * and its predicted score says nothing, so it is ranked here.
     */
    private void rankReturned(ForestCursor cursor, Steps steps) {
        for (int kept = cursor.firstLoose; kept < cursor.size; kept++) {
            int slot = cursor.keptSlot(kept);
            if (steps.hasReturned(slot) && paths.holds(slot) && !ranked.contains(slot)) {
                far.add(slot, paths.latest(slot), cursor.sums[kept]);
            }
            if (far.size == Scores.BATCH || (far.size > 0 && kept == cursor.size - 1)) {
                dropBeyondBar();
                readTerms();
            }
        }
    }

    /** The readings of the new term rule most of them out. */
    private void dropBeyondBar() {
        int count = far.size;
        System.arraycopy(far.points, 0, readings.points, 1, count);
        readings.read(1 + count);
        far.size = 0;
        for (int i = 0; i < count; i++) {
            if (far.sums[i] + readings.floorDm(0, readings, 1 + i) <= ranking.bar()) {
                far.add(far.slots[i], far.points[i], far.sums[i]);
            }
        }
    }

    /** Ranks the movers that may score at most the bar, unless they are too many. */
    private boolean rankMovers(BoxTree tree, ForestCursor cursor, long bar) {
        int count = sweep.all(tree, parts, bar);
        if (count == 0 || count > MOST_MOVERS) {
            return count == 0;
        }
        strangers.clear();
        boolean read = false;
        boolean worthComparing = count <= FEW_MOVERS || chains.depth(riderPoint[0]) > TickFloors.DEEP_DM;
        for (int i = 0; i < count; i++) {
            int slot = tree.item(sweep.row(i));
            if (ranked.contains(slot) || cursor.question.leavesOut(paths.vehicle(slot))) {
                continue;
            }
            if (worthComparing || tree.isBlurred(sweep.row(i), rider, parts)) {
                if (!read) {
                    rider.read(cursor.question.rider);
                    read = true;
                }
                if (tickFloors.of(rider.readings, slot, 0) > bar) {
                    continue;
                }
            }
            strangers.add(slot);
        }
        if (!strangers.isEmpty()) {
            measureStrangers(cursor);
        }
        return true;
    }

    private void measureStrangers(ForestCursor cursor) {
        int window = paths.window();
        cursor.question.rider.copy(0, window, rider.readings.points, 0);
        // Fetching the rider's own rows pays only if many paths will use them.
        field.centreOn(rider.readings.points, strangers.size() < Scores.BATCH / 4 ? scratch : cursor.distances());
        for (int done = 0; done < strangers.size(); done += Scores.BATCH) {
            int count = Math.min(Scores.BATCH, strangers.size() - done);
            strangers.getElements(done, far.slots, 0, count);
            prefetch.keep(paths.touchWhole(far.slots, count));
            for (int i = 0; i < count; i++) {
                paths.copy(far.slots[i], 0, window, windows, i * window);
            }
            field.fromEachTick(windows, count, terms);
            for (int i = 0; i < count; i++) {
                rank(paths.vehicle(far.slots[i]), far.slots[i], terms[i]);
            }
            effort.lookUp((long) window * count, Effort.MEASURED_TICK);
        }
    }
}
