package io.tailwatch.engine.forest;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Question;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The exact scores of one search, at each of its {@link Guards places}. A path that the last search scored needs two terms, and not a
 * whole window. Each scored path has a <em>seat</em>, which counts from 0. One thread at a time.
 */
final class Scores {
    /** So many paths are measured at once, so that their cache misses overlap. */
    static final int BATCH = 32;

    /** Holds a cursor's paths to 2 MB. */
    private static final int MOST_KEPT = 1 << 17;

    private static final int USUAL_SEATS = 700;

    /** Above a kept slot, the searches since a floor last failed to rule it out. */
    private static final int IDLE = 1 << PathStore.SLOT_BITS;

    /** A score is kept through so many of those searches. Measuring it again costs about as much as keeping it for a dozen. */
    private static final int MOST_IDLE = 3;

    private final PathStore paths;
    private final Field field;
    private final Guards guards;
    private final Effort effort;
    private final int window;
    private final Prefetch prefetch = new Prefetch();
    private final Int2IntOpenHashMap seats = new Int2IntOpenHashMap(USUAL_SEATS);

    // By seat: the slot, its score less the oldest term, and its score at each place.
    private int size;
    private int[] slots = {};
    private long[] sums = {};
    private final long[][] scores = new long[Guards.MOST_PLACES][0];

    private final int[] batch = new int[Field.BATCH];
    private final long[] points;
    private final long[] riderEnds = new long[2];
    private final long[] newest = new long[Field.BATCH];
    private final long[] terms = new long[Field.BATCH];
    private final LongArrayList listed = new LongArrayList();
    private final int[] listEnds = new int[Guards.MOST_PLACES];

    private Question question;

    /** Whether it scores the next tick's window. */
    private boolean ahead;

    Scores(PathStore paths, Field field, Guards guards, Effort effort) {
        this.paths = paths;
        this.field = field;
        this.guards = guards;
        this.effort = effort;
        window = paths.window();
        points = new long[Math.max(Field.BATCH, BATCH * window)];
        question = new Question(1, new Rider(paths), new long[0]);
        seats.defaultReturnValue(Engine.ABSENT);
    }

    /**
     * A check of a shortlist leaves the kept scores a tick behind. If the pause after it had no time for the rider, they are two
     * behind, and this brings them on by one. Without it a late region would measure everything afresh, and so stay late.
     */
    void catchUp(ForestCursor cursor) {
        Rider rider = cursor.question.rider;
        if (cursor.tick != paths.tick() - 2
                || !cursor.knowsSlots(paths)
                || !rider.wasHere()
                || !paths.remembersLeaver()) {
            return;
        }
        batch[0] = rider.slot();
        paths.lastEnds(batch, 1, riderEnds);
        field.centreOn(riderEnds, cursor.distances());
        for (int done = 0, count; done < cursor.size; done += count) {
            count = Math.min(Field.BATCH / 2, cursor.size - done);
            for (int i = 0; i < count; i++) {
                batch[i] = cursor.keptSlot(done + i);
            }
            paths.lastEnds(batch, count, points);
            field.find(points, 2 * count);
            field.fromTick(0, 0, count, newest);
            field.fromTick(1, count, count, terms);
            for (int i = 0; i < count; i++) {
                cursor.sums[done + i] += newest[i] - terms[i];
            }
            effort.lookUp(2L * count, Effort.TERM);
        }
        cursor.tick++;
    }

    /** Starts a search with the cursor's paths, if they are from this tick or the one before. The field must be on the rider. */
    void start(ForestCursor cursor, boolean forNext) {
        question = cursor.question;
        ahead = forNext;
        size = 0;
        seats.clear();
        seats.trim(Math.max(USUAL_SEATS, cursor.size));
        boolean sameTick = cursor.tick == paths.tick();
        int kept = cursor.knowsSlots(paths) && (sameTick || cursor.tick == paths.tick() - 1) ? cursor.size : 0;
        reserve(kept);
        for (int done = 0; done < kept; ) {
            int count = 0;
            for (int end = Math.min(kept, done + Field.BATCH / 2); done < end; done++) {
                slots[size + count] = cursor.slots[done] + IDLE;
                sums[size + count] = cursor.sums[done];
                batch[count] = cursor.keptSlot(done);
                count += paths.holds(batch[count]) ? 1 : 0;
            }
            readEnds(count);
            for (int i = 0; i < count; i++) {
                sums[size + i] += sameTick ? terms[i] : newest[i];
            }
            seat(count);
            effort.lookUp(2L * count, Effort.TERM);
        }
    }

    /** Reads the newest and the oldest term of each path in the batch, and leaves their newest points found. */
    private void readEnds(int count) {
        paths.ends(batch, count, points);
        field.find(points, 2 * count);
        field.fromTick(window - 1, 0, count, newest);
        field.fromTick(0, count, count, terms);
    }

    /** Gives the batch its seats. Their sums must hold the scores at the loaded tick, and {@link #readEnds} must have been called. */
    private void seat(int count) {
        for (int i = 0; i < count; i++) {
            long score = sums[size + i];
            sums[size + i] = score - terms[i];
            scores[0][size + i] = ahead ? score - terms[i] + newest[i] : score;
            guards.offer(0, scores[0][size + i]);
        }
        for (int place = 1; place < guards.count; place++) {
            field.fromTick(guards.ticks[place], 0, count, terms);
            for (int i = 0; i < count; i++) {
                scores[place][size + i] = sums[size + i] + terms[i];
                guards.offer(place, scores[place][size + i]);
            }
        }
        for (int i = 0; i < count; i++) {
            seats.put(batch[i], size++);
        }
        guards.lowerBar();
    }

    private void reserve(int count) {
        if (size + count > slots.length) {
            slots = IntArrays.grow(slots, size + count);
            sums = Arrays.copyOf(sums, slots.length);
            Arrays.setAll(scores, place -> Arrays.copyOf(scores[place], slots.length));
        }
    }

    boolean has(int slot) {
        return seats.containsKey(slot);
    }

    /** Says that no floor has ruled this path out, and returns whether it has still to be {@link #measure measured}. */
    boolean need(int slot) {
        int seat = seats.get(slot);
        if (seat != Engine.ABSENT) {
            slots[seat] = slot;
        }
        return seat == Engine.ABSENT;
    }

    /** Scores at most a {@link #BATCH} of paths, but for those that are scored already, gone or left out. */
    void measure(int[] wanted, int wantedCount) {
        long words = paths.touchWhole(wanted, wantedCount);
        for (int i = 0; i < wantedCount; i++) {
            words += paths.vehicle(wanted[i]);
        }
        prefetch.keep(words);
        reserve(wantedCount);
        int count = 0;
        for (int i = 0; i < wantedCount; i++) {
            int slot = wanted[i];
            if (paths.holds(slot)
                    && !question.leavesOut(paths.vehicle(slot))
                    && seats.putIfAbsent(slot, size + count) == Engine.ABSENT) {
                paths.copy(slot, 0, window, points, count * window);
                slots[size + count] = slot;
                batch[count++] = slot;
            }
        }
        field.fromEachTick(points, count, terms);
        System.arraycopy(terms, 0, sums, size, count);
        readEnds(count);
        seat(count);
        effort.lookUp((long) window * count, Effort.MEASURED_TICK);
    }

    int size() {
        return size;
    }

    /** For a search of the loaded tick: ranks the paths, and lists those near the top as {@link SlotKeys}. */
    void rank(Ranking ranking, long nearDm, LongArrayList leaders) {
        for (int seat = 0; seat < size; seat++) {
            if (scores[0][seat] <= guards.bar + nearDm) {
                int slot = SlotKeys.slot(slots[seat]);
                ranking.offer(paths.vehicle(slot), slot, scores[0][seat]);
                leaders.add(SlotKeys.of(scores[0][seat], slot));
            }
        }
    }

    /** Leaves the scores with the cursor, and says whether it had room for all. */
    boolean keep(ForestCursor cursor, LoosePaths loose) {
        int most = Math.min(size, MOST_KEPT);
        cursor.renew(paths, most);
        int later = 0;
        for (int seat = 0; seat < most; seat++) {
            if (slots[seat] / IDLE > MOST_IDLE) {
                continue;
            }
            // Loose paths gather at the end, and then join the others.
            int at = loose.holds(SlotKeys.slot(slots[seat])) ? most - ++later : cursor.size++;
            cursor.slots[at] = slots[seat];
            cursor.sums[at] = sums[seat];
        }
        cursor.firstLoose = cursor.size;
        System.arraycopy(cursor.slots, most - later, cursor.slots, cursor.size, later);
        System.arraycopy(cursor.sums, most - later, cursor.sums, cursor.size, later);
        cursor.size += later;
        return size <= MOST_KEPT;
    }

    /** For a search of the next tick: writes the paths under each guard, and says whether they were few enough. */
    boolean list(Shortlist list, RiderParts parts, long[] rider) {
        listed.clear();
        for (int place = 0; place < guards.count; place++) {
            int first = listed.size();
            long guard = guards.guard(place);
            for (int seat = 0; seat < size; seat++) {
                if (scores[place][seat] <= guard) {
                    listed.add(SlotKeys.of(scores[place][seat], seat));
                }
            }
            if (listed.size() - first > Shortlist.MOST_ENTRIES) {
                return false;
            }
            Arrays.sort(listed.elements(), first, listed.size());
            listEnds[place] = listed.size();
        }
        list.start(parts, guards.count, listed.size());
        for (int place = 0, first = 0; place < guards.count; first = listEnds[place++]) {
            int head = place * Shortlist.PLACE;
            int at = guards.count * Shortlist.PLACE + first * Shortlist.ENTRY;
            list.cells[head + Shortlist.POINT] = rider[guards.ticks[place]];
            // With fewer than k paths and no limit, every path is listed.
            list.cells[head + Shortlist.GUARD] =
                    guards.expected(place) >= Guards.NONE ? 2 * Guards.NONE : guards.guard(place);
            list.cells[head + Shortlist.PART] = parts.partOf(place);
            list.cells[head + Shortlist.FIRST_ENTRY] = at;
            list.cells[head + Shortlist.END] = writeEntries(place, first, listEnds[place] - first, list.cells, at);
        }
        return true;
    }

    private int writeEntries(int place, int first, int count, long[] cells, int start) {
        for (int i = 0; i < count; i++) {
            batch[i] = SlotKeys.slot(slots[SlotKeys.slot(listed.getLong(first + i))]);
            points[i] = paths.latest(batch[i]);
            terms[i] = paths.vehicle(batch[i]);
        }
        field.find(points, count);
        for (int i = 0, at = start; i < count; i++, at += Shortlist.ENTRY) {
            int seat = SlotKeys.slot(listed.getLong(first + i));
            cells[at + Shortlist.KEY] = SlotKeys.of(scores[place][seat], batch[i]);
            cells[at + Shortlist.SUM] = sums[seat];
            cells[at + Shortlist.LAST_POINT] = points[i];
            cells[at + Shortlist.VEHICLE] = terms[i];
            field.hint(guards.ticks[place], i, cells, at + Shortlist.HINT);
        }
        return start + count * Shortlist.ENTRY;
    }
}
