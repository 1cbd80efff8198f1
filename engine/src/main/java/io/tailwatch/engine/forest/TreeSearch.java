package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.Field;

/**
 * One search of the {@link Forest}, for the loaded tick or the next. It scores every path whose floor is at most the bar, lowest
 * floor first, and assumes nothing about the rider. One thread at a time.
 */
final class TreeSearch {
    /** So many leads are followed at once until there is a bar that rules many out. */
    private static final int FIRST_BATCH = 6;

    /** A guard is close to the last k-th score if it is at most this much higher for each tick, beyond the rider's own move. */
    private static final long CLOSE_DM = 2500;

    /** With no good bar, this many more loose paths are measured on trust than there are ranks to fill. */
    private static final int SPARE_TRIES = 4;

    final Guards guards = new Guards();
    final Scores scores;

    /** The rider as the settled trees compare it. */
    final RiderParts parts;

    private final Forest forest;
    private final PathStore paths;
    private final Field field;
    private final Effort effort;
    private final RiderParts partsForMovers;
    private final Leads leads = new Leads(guards);
    private final BunchWalk bunchWalk;
    private final RowSweep sweep;
    private final TickFloors tickFloors;
    private final int[] slots = new int[Scores.BATCH];
    private boolean ahead;

    TreeSearch(Forest forest, Field field, RowSweep sweep, TickFloors tickFloors, Effort effort) {
        this.forest = forest;
        this.field = field;
        this.sweep = sweep;
        this.tickFloors = tickFloors;
        this.effort = effort;
        paths = forest.paths;
        int shift = CoarseReadings.shiftFor(forest.roads.landmarks());
        parts = new RiderParts(paths.window(), shift);
        partsForMovers = new RiderParts(paths.window(), shift);
        scores = new Scores(paths, field, guards, effort);
        bunchWalk = new BunchWalk(field, parts, guards, scores, leads, effort);
    }

    void searchLoaded(Forest.Trees trees, ForestCursor cursor, Stays rider) {
        guards.aimAtLoaded(paths.window(), cursor.question.k, cursor.limit);
        scoreKept(cursor, rider, false);
        if (forest.isBehind()) {
            parts.takeShared(rider, paths.tick(), paths.window() - 1, guards, Steps.MOST_DM);
        } else {
            parts.takeAll(rider);
        }
        startBunches(trees, cursor, rider);
        sweepRows(trees.loose().tree, rider, parts);
        partsForMovers.takeAll(rider);
        sweepRows(trees.movers().tree, rider, partsForMovers);
        followAll(trees.bunches());
    }

    /** Ranks as if every path repeated its newest point. The forest must be settled, so there are no movers. */
    void searchNext(Forest.Trees trees, ForestCursor cursor, GroupSweep.Member swept) {
        Stays rider = swept.stays;
        guards.aimAtNext(rider, cursor.question.k, cursor.limit, cursor.limitRise);
        scoreKept(cursor, rider, true);
        parts.takeShared(rider, paths.tick(), 0, guards, 0);
        startBunches(trees, cursor, rider);
        if (swept.covers(guards)) {
            long correction = swept.correction(guards);
            for (int i = 0; i < swept.rows.size(); i++) {
                long row = swept.rows.getLong(i);
                long floor = parts.decimetres((int) (row >> Integer.SIZE), parts.slack) + correction;
                needRow(floor, SlotKeys.slot(row), (row & GroupSweep.BLURRED) != 0, rider);
            }
        } else {
            sweepRows(trees.loose().tree, rider, parts);
        }
        followAll(trees.bunches());
    }

    private void scoreKept(ForestCursor cursor, Stays rider, boolean forNext) {
        ahead = forNext;
        effort.spend(Effort.SEARCH);
        scores.catchUp(cursor);
        field.centreOn(rider.readings.points, cursor.distances());
        scores.start(cursor, forNext);
        guards.alignPlaces(rider.readings.shift);
        leads.clear();
    }

    /** Rows are swept under a bar that is all but final. If the kept paths gave none, the paths that look best give one. */
    private void startBunches(Forest.Trees trees, ForestCursor cursor, Stays rider) {
        int window = paths.window();
        long usual = cursor.expected
                + 2 * rider.gapDm(0, window - 1)
                + (rider.count > 1 ? cursor.expected / 8 : 0)
                + CLOSE_DM * window;
        boolean close = cursor.expected >= 0 && guards.isKnown(0) && guards.expected(0) <= usual;
        bunchWalk.start(trees.bunches(), ahead, close);
        if (close) {
            return;
        }
        for (int enough = scores.size() + 2 * guards.ranks(); scores.size() < enough && leads.isDue(); ) {
            follow(trees.bunches(), FIRST_BATCH);
        }
        BoxTree tree = trees.loose().tree;
        int count = sweep.best(tree, parts, guards.bar, guards.ranks() + SPARE_TRIES);
        for (int done = 0; done < count; done += Scores.BATCH) {
            int some = Math.min(Scores.BATCH, count - done);
            for (int i = 0; i < some; i++) {
                slots[i] = tree.item(sweep.row(done + i));
            }
            scores.measure(slots, some);
        }
    }

    private void sweepRows(BoxTree tree, Stays rider, RiderParts own) {
        for (int i = 0, count = sweep.all(tree, own, guards.bar); i < count; i++) {
            int row = sweep.row(i);
            needRow(own.decimetres(sweep.floor(i), own.slack), tree.item(row), tree.isBlurred(row, rider, own), rider);
        }
    }

    private void needRow(long floor, int slot, boolean blurred, Stays rider) {
        if (floor <= guards.bar && scores.need(slot)) {
            if (blurred) {
                floor = Math.max(floor, tickFloors.of(rider.readings, slot, ahead ? 1 : 0) + guards.leastOpenTerm());
            }
            if (floor <= guards.bar) {
                leads.add(floor, Leads.PATH | slot);
            }
        }
    }

    private void followAll(Bunches bunches) {
        while (leads.isDue()) {
            follow(bunches, Scores.BATCH);
        }
    }

    private void follow(Bunches bunches, int most) {
        int count = 0;
        for (int left = most; left > 0 && leads.isDue(); left--) {
            int lead = leads.take();
            if ((lead & Leads.PATH) != 0) {
                slots[count++] = Leads.entry(lead);
            } else {
                bunchWalk.take(bunches, lead);
            }
        }
        if (count > 0) {
            scores.measure(slots, count);
        }
        bunchWalk.measureCentres(bunches);
    }
}
