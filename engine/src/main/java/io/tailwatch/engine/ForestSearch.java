package io.tailwatch.engine;

import static io.tailwatch.engine.BoxTree.FAN_OUT;

import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * One thread's means of searching the {@link Forest}, lowest floor first, until every floor left is above the k-th
 * score. It assumes nothing about the rider, and starts from the roots in every tick.
 */
final class ForestSearch {
    /** As many leads are followed at once, so that their cache misses overlap. */
    private static final int BATCH = 32;

    /** Fewer, until there is a k-th score to rule any out. */
    private static final int FIRST_BATCH = 6;

    /** Opening a node is cheaper than measuring its centre, unless the lanes turn out to rule out little. */
    private static final int NODES_ON_TRUST = 24;

    // A lead is an entry of one of the three trees, or a path. It packs that kind, a level, and the entry or the slot.
    private static final int BUNCHED = 0;
    private static final int EARLY = 1;
    private static final int LATE = 2;
    private static final int PATH = 3;
    private static final int LEVEL_BITS = 3;

    private final PathStore paths;
    private final PathIndex index;
    private final Forest forest;
    private final RiderBounds rider;
    private final Scorer scorer;
    private final Ranking ranking;
    private final Prefetch prefetch = new Prefetch();

    /** Leads under their floors. */
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    private final long[] floors = new long[FAN_OUT];
    private long nanos;
    private int nodesOnTrust;

    // The leads being followed, by kind.
    private final int[] bunched = new int[BATCH];
    private final long[] centres = new long[BATCH];
    private final long[] parkedScores = new long[BATCH];
    private final int[] looseNodes = new int[BATCH];
    private final int[] rows = new int[BATCH * FAN_OUT];
    private final int[] slots = new int[BATCH];

    ForestSearch(RoadIndex roads, PathStore paths, PathIndex index, Forest forest, RiderBounds rider) {
        this.paths = paths;
        this.index = index;
        this.forest = forest;
        this.rider = rider;
        Field field = roads.newField(rider.points.length);
        scorer = new Scorer(paths, field, rider.points);
        ranking = scorer.ranking;
    }

    Matches run(Forecast forecast, ForestCursor cursor, long limit) {
        Forest.Trees trees = forest.wake();
        rider.take(forecast.rider);
        scorer.start(forecast.k, limit, cursor, index.generation());
        nanos = Costs.FOREST_SEARCH;
        nodesOnTrust = NODES_ON_TRUST;
        queue.clear();
        if (trees.bunches().tree.height() > 0) {
            openBunched(trees.bunches(), trees.bunches().tree.height(), 0, 0);
        }
        for (int kind = EARLY; kind <= LATE; kind++) {
            if (tree(trees, kind).height() > 0) {
                enqueue(0, kind, tree(trees, kind).height(), 0);
            }
        }
        while (hasLead()) {
            follow(trees, forecast);
        }
        cursor.took(nanos + scorer.finish(index.generation()));
        return ranking.matches();
    }

    private static BoxTree tree(Forest.Trees trees, int kind) {
        return kind == EARLY ? trees.loose().early : trees.loose().late;
    }

    private boolean hasLead() {
        return !queue.isEmpty() && queue.firstLong() >> Integer.SIZE <= ranking.bar();
    }

    private void enqueue(long floor, int kind, int level, int entry) {
        if (floor <= ranking.bar()) {
            int lead = (kind << LEVEL_BITS | level) << PathStore.SLOT_BITS | entry;
            queue.enqueue((long) Math.clamp(floor, 0, Integer.MAX_VALUE) << Integer.SIZE | lead);
        }
    }

    private static int kind(int lead) {
        return lead >>> (LEVEL_BITS + PathStore.SLOT_BITS);
    }

    private static int level(int lead) {
        return lead >>> PathStore.SLOT_BITS & ((1 << LEVEL_BITS) - 1);
    }

    private static int entry(int lead) {
        return lead & ((1 << PathStore.SLOT_BITS) - 1);
    }

    private void follow(Forest.Trees trees, Forecast forecast) {
        int bunchedCount = 0;
        int looseCount = 0;
        int pathCount = 0;
        for (int left = ranking.vacancies() > 0 ? FIRST_BATCH : BATCH; left > 0 && hasLead(); left--) {
            int lead = (int) queue.dequeueLong();
            switch (kind(lead)) {
                case BUNCHED -> bunched[bunchedCount++] = lead;
                case PATH -> slots[pathCount++] = entry(lead);
                default -> looseNodes[looseCount++] = lead;
            }
        }
        scorer.measure(slots, pathCount, forecast);
        followBunched(trees.bunches(), bunchedCount);
        followLoose(trees, looseCount);
    }

    private void followBunched(Bunches bunches, int taken) {
        int count = 0;
        for (int i = 0; i < taken; i++) {
            int lead = bunched[i];
            if (level(lead) > 0 && nodesOnTrust > 0) {
                nodesOnTrust--;
                openBunched(bunches, level(lead), entry(lead), 0);
            } else {
                bunched[count] = lead;
                centres[count++] = bunches.level(level(lead)).centres()[entry(lead)];
            }
        }
        scorer.scoreParked(centres, count, parkedScores);
        for (int i = 0; i < count; i++) {
            int level = level(bunched[i]);
            int entry = entry(bunched[i]);
            if (parkedScores[i] - bunches.level(level).reaches()[entry] > ranking.bar()) {
                continue;
            }
            if (level > 0) {
                openBunched(bunches, level, entry, parkedScores[i]);
            } else {
                openBunch(bunches, entry, parkedScores[i]);
            }
        }
    }

    /** Takes a floor for a vehicle parked at the node's centre. */
    private void openBunched(Bunches bunches, int level, int node, long parkedFloor) {
        rider.parkedFloors(bunches.tree, level, node, floors);
        Bunches.Level below = bunches.level(level - 1);
        for (int i = 0, count = bunches.tree.children(level, node), child = node * FAN_OUT; i < count; i++, child++) {
            if (below.slacks()[child] != Slacks.GONE) {
                long byLanes = floors[i] - below.slacks()[child];
                long byParent = parkedFloor - below.toParents()[child] - below.reaches()[child];
                enqueue(Math.max(byLanes, byParent), BUNCHED, level - 1, child);
            }
        }
        nanos += Costs.NODE;
    }

    private void openBunch(Bunches bunches, int bunch, long parkedScore) {
        Slacks members = bunches.members;
        for (int member = bunches.firstMember(bunch); member < bunches.firstMember(bunch + 1); member++) {
            if (members.of(member) != Slacks.GONE) {
                enqueuePath(parkedScore - members.of(member), members.slot(member));
            }
        }
    }

    private void enqueuePath(long floor, int slot) {
        if (floor <= ranking.bar() && paths.holds(slot) && scorer.need(slot)) {
            enqueue(floor, PATH, 0, slot);
        }
    }

    private void followLoose(Forest.Trees trees, int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += tree(trees, kind(looseNodes[i])).touch(level(looseNodes[i]), entry(looseNodes[i]));
        }
        int rowCount = 0;
        for (int i = 0; i < count; i++) {
            rowCount = openLoose(tree(trees, kind(looseNodes[i])), looseNodes[i], rowCount);
        }
        LoosePaths loose = trees.loose();
        rowCount = rider.places() > 1 ? keepByStays(loose.stays, rowCount) : rowCount;
        for (int i = 0; i < rowCount; i++) {
            words += loose.touch(rows[i]);
        }
        prefetch.keep(words);
        for (int i = 0; i < rowCount; i++) {
            enqueuePath(rider.traceFloor(loose.chunk(rows[i]), loose.start(rows[i])), loose.slot(rows[i]));
        }
        nanos += (long) count * Costs.NODE + (long) rowCount * Costs.TRACE;
    }

    /** Sums over blocks say little about two paths that both leap to and fro. */
    private int keepByStays(Stays stays, int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += stays.touch(rows[i]);
        }
        prefetch.keep(words);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += rider.staysFloor(stays, rows[i]) <= ranking.bar() ? 1 : 0;
        }
        nanos += (long) count * Costs.STAYS;
        return kept;
    }

    /** Adds the paths that are still in to so many {@link #rows}, and returns the new number. */
    private int openLoose(BoxTree tree, int lead, int rowCount) {
        int level = level(lead);
        rider.summaryFloors(tree, level, entry(lead), floors);
        for (int i = 0, count = tree.children(level, entry(lead)); i < count; i++) {
            int child = entry(lead) * FAN_OUT + i;
            if (level > 1) {
                enqueue(floors[i], kind(lead), level - 1, child);
            } else if (floors[i] <= ranking.bar()) {
                rows[rowCount++] = tree.item(child);
            }
        }
        return rowCount;
    }

    /** The distances read since the last call. */
    long takeLookups() {
        return scorer.takeLookups();
    }
}
