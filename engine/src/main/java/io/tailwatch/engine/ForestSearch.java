package io.tailwatch.engine;

import static io.tailwatch.engine.BoxTree.FAN_OUT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * One thread's means of searching the {@link Forest}, lowest floor first, until every floor left is above the k-th
 * score. It assumes nothing about the rider, and starts from the roots in every tick.
 */
final class ForestSearch {
    /** As many leads are followed at once, so that their cache misses overlap. */
    static final int BATCH = 32;

    /** Fewer, until there is a k-th score to rule any out. */
    private static final int FIRST_BATCH = 6;

    /** Opening a node is cheaper than measuring its centre, unless the lanes turn out to rule out little. */
    private static final int NODES_ON_TRUST = 12;

    /** A limit is close if it is at most this share above the last. */
    private static final double WARM_MARGIN = 0.25;

    // A lead is an entry of one of the two trees, or a path. It packs that kind, a level, and the entry or the slot.
    private static final int BUNCHED = 0;
    private static final int LOOSE = 1;
    private static final int PATH = 2;
    private static final int LEVEL_BITS = 3;

    private final PathStore paths;
    private final Forest forest;
    final Stays stays;
    private final Seeker rider;
    private final CoarseLanes other;
    private final Scorer scorer;
    private final Ranking ranking;
    private final Prefetch prefetch = new Prefetch();

    /** Leads under their floors. */
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    private final int[] floors = new int[FAN_OUT];
    private long nanos;
    private int nodesOnTrust;

    /** Whether it began with a k-th score or a limit that will not fall far. */
    private boolean warm;

    // The leads being followed, by kind.
    private final IntArrayList bunched = new IntArrayList();
    private final long[] centres = new long[BATCH * FAN_OUT];
    private final long[] parkedScores = new long[BATCH * FAN_OUT];
    private final int[] looseNodes = new int[BATCH];
    private final int[] leaves = new int[BATCH * FAN_OUT];
    private final int[] slots = new int[BATCH];

    ForestSearch(PathIndex index, Forest forest) {
        paths = index.paths;
        this.forest = forest;
        int window = index.horizon.window();
        stays = new Stays(index.roads.landmarks(), window);
        other = new CoarseLanes(index.roads.landmarks(), window);
        rider = new Seeker(window);
        scorer = new Scorer(index, stays.lanes.points);
        ranking = scorer.ranking;
    }

    Matches run(Forecast forecast, ForestCursor cursor, long limit) {
        Forest.Trees trees = forest.wake();
        forecast.rider.copy(0, rider.window, stays.lanes.points, 0);
        stays.draw(paths.tick());
        rider.take(stays);
        scorer.start(forecast.k, limit, cursor);
        nanos = Costs.FOREST_SEARCH;
        nodesOnTrust = NODES_ON_TRUST;
        warm = ranking.vacancies() == 0 || limit <= forecast.above(forecast.expected, WARM_MARGIN);
        queue.clear();
        if (trees.bunches().tree.height() > 0) {
            enqueue(0, BUNCHED, trees.bunches().tree.height(), 0);
        }
        // Without a k-th score nothing would rule a loose path out, and bunches give one soonest.
        while (ranking.vacancies() > 0 && !warm && hasLead()) {
            follow(trees, forecast);
        }
        if (trees.loose().tree.height() > 0) {
            enqueue(0, LOOSE, trees.loose().tree.height(), 0);
        }
        while (hasLead()) {
            follow(trees, forecast);
        }
        cursor.took(nanos + scorer.finish());
        return ranking.matches();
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
        int looseCount = 0;
        int pathCount = 0;
        for (int left = ranking.vacancies() > 0 ? FIRST_BATCH : BATCH; left > 0 && hasLead(); left--) {
            int lead = (int) queue.dequeueLong();
            switch (kind(lead)) {
                case BUNCHED -> takeBunched(trees.bunches(), lead);
                case PATH -> slots[pathCount++] = entry(lead);
                default -> looseNodes[looseCount++] = lead;
            }
        }
        scorer.measure(slots, pathCount, forecast);
        followBunched(trees.bunches());
        followLoose(trees.loose(), looseCount);
    }

    private void takeBunched(Bunches bunches, int lead) {
        if (level(lead) > 0 && nodesOnTrust-- > 0) {
            openBunched(bunches, level(lead), entry(lead), 0);
        } else {
            bunched.add(lead);
        }
    }

    /** Measures the centres of the {@link #bunched}, and then of those that opening them adds. */
    private void followBunched(Bunches bunches) {
        for (int done = 0, count; done < bunched.size(); done += count) {
            count = Math.min(centres.length, bunched.size() - done);
            for (int i = 0; i < count; i++) {
                centres[i] = bunches.level(level(bunched.getInt(done + i))).centres()[entry(bunched.getInt(done + i))];
            }
            scorer.scoreParked(centres, count, parkedScores);
            for (int i = 0; i < count; i++) {
                int level = level(bunched.getInt(done + i));
                int entry = entry(bunched.getInt(done + i));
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
        bunched.clear();
    }

    /**
     * Takes a floor for a vehicle parked at the node's centre. From one point a stay's distances sum to at least their number
     * times the gap from their mean, so the rider's slack is not needed. Rounding the mean costs a unit a tick.
     */
    private void openBunched(Bunches bunches, int level, int node, long parkedFloor) {
        bunches.tree.floors(level, node, rider, floors);
        Bunches.Level below = bunches.level(level - 1);
        for (int i = 0, count = bunches.tree.children(level, node), child = node * FAN_OUT; i < count; i++, child++) {
            if (below.slacks()[child] != Slacks.GONE) {
                long byLanes = decimetres(floors[i] - rider.window) - below.slacks()[child];
                long byParent = parkedFloor - below.toParents()[child] - below.reaches()[child];
                long floor = Math.max(byLanes, byParent);
                if (warm && level == 1 && floor <= ranking.bar()) {
                    // Its turn would come anyway.
                    bunched.add(child);
                } else {
                    enqueue(floor, BUNCHED, level - 1, child);
                }
            }
        }
        nanos += Costs.NODE;
    }

    /** Takes off the rounding, which is under one unit a tick. */
    private long decimetres(int floor) {
        return ((long) floor - rider.window) << stays.lanes.shift;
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
        if (floor <= ranking.bar() && scorer.need(slot) && paths.holds(slot)) {
            enqueue(floor, PATH, 0, slot);
        }
    }

    /** Leaves are too many and too cheap to go through the queue. */
    private void followLoose(LoosePaths loose, int count) {
        BoxTree tree = loose.tree;
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += tree.touch(level(looseNodes[i]), entry(looseNodes[i]));
        }
        int leafCount = 0;
        for (int i = 0; i < count; i++) {
            int level = level(looseNodes[i]);
            int node = entry(looseNodes[i]);
            if (level == 1) {
                leaves[leafCount++] = node;
                continue;
            }
            for (int left = open(tree, level, node); left != 0; left &= left - 1) {
                int child = Integer.numberOfTrailingZeros(left);
                if (level == 2) {
                    leaves[leafCount++] = node * FAN_OUT + child;
                } else {
                    enqueue(decimetres(floors[child] - stays.slack), LOOSE, level - 1, node * FAN_OUT + child);
                }
            }
        }
        for (int i = 0; i < leafCount; i++) {
            words += tree.touch(1, leaves[i]);
        }
        prefetch.keep(words);
        for (int i = 0; i < leafCount; i++) {
            for (int left = open(tree, 1, leaves[i]); left != 0; left &= left - 1) {
                int child = Integer.numberOfTrailingZeros(left);
                int entry = leaves[i] * FAN_OUT + child;
                boolean blurred = (long) tree.field(entry, Rows.SLACK) + stays.slack > (long) stays.leap * rider.window;
                enqueuePath(
                        decimetres(blurred ? gapsTo(tree.item(entry)) : floors[child] - stays.slack), tree.item(entry));
            }
        }
    }

    /** Tick by tick, for a pair that leaps between more places than its stays can tell apart. */
    private int gapsTo(int slot) {
        paths.copy(slot, 0, rider.window, other.points, 0);
        other.read(rider.window);
        int gaps = 0;
        for (int tick = 0; tick < rider.window; tick++) {
            gaps += CoarseLanes.gap(other.values, tick, stays.lanes.values, tick);
        }
        nanos += (long) rider.window * Costs.MEASURED_TICK;
        return gaps;
    }

    /** Sets the {@link #floors}, and returns a bit for each child that is still in. */
    private int open(BoxTree tree, int level, int node) {
        tree.floors(level, node, rider, floors);
        long bar = (ranking.bar() >> stays.lanes.shift) + rider.window + stays.slack;
        int in = 0;
        for (int child = 0; child < FAN_OUT; child++) {
            in |= (int) ((floors[child] - bar - 1) >>> 63) << child;
        }
        nanos += Costs.NODE;
        return in & ((1 << tree.children(level, node)) - 1);
    }
}
