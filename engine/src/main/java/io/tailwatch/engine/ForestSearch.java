package io.tailwatch.engine;

import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * One thread's means of searching the {@link Forest}, lowest floor first, until every floor left is above the k-th
 * score. It assumes nothing about the rider. A floor is the key's, which a {@link ForestCursor} keeps for the epoch, plus the
 * ends', which is taken afresh.
 */
final class ForestSearch {
    /** As many leads are followed at once, so that their cache misses overlap. */
    private static final int BATCH = 12;

    /** Leads are kept up to this share above the k-th score. */
    private static final double GUARD = 0.25;

    private static final int NO_LEAD = -1;

    private final PathStore paths;
    private final PathIndex index;
    private final Sketches sketches;
    private final Forest forest;
    private final RiderBounds rider;
    private final Tracer keys;
    private final Tracer ends;
    private final Ranking ranking;
    private final Prefetch prefetch = new Prefetch();
    private final BlockSums noSums = new BlockSums(1);
    private final Leads leads = new Leads();
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();
    private final Int2LongOpenHashMap rankedKeys = new Int2LongOpenHashMap();
    private final int[] taken = new int[BATCH];
    private long guard;
    private int compared;

    // The paths about to be scored: each one's slot, lead, and what is known of its key and its ends.
    private final int[] slots = new int[BATCH];
    private final int[] pathLeads = new int[BATCH];
    private final long[] keyFloors = new long[BATCH];
    private final int[] kinds = new int[BATCH];
    private final long[] endFloors = new long[BATCH];
    private int pathCount;

    // Those of them whose keys are traced.
    private final int[] traced = new int[BATCH];
    private final int[] tracedSlots = new int[BATCH];
    private final long[] tracedFloors = new long[BATCH];

    ForestSearch(
            RoadIndex roads, PathStore paths, PathIndex index, Forest forest, Distances distances, RiderBounds rider) {
        this.paths = paths;
        this.index = index;
        this.forest = forest;
        this.rider = rider;
        sketches = index.sketches();
        ranking = new Ranking(paths);
        keys = new Tracer(roads, paths, distances, rider.key, index.horizon().period(), BATCH);
        ends = new Tracer(roads, paths, distances, rider.ends, index.horizon().endTicks(), BATCH);
    }

    Matches run(Forecast forecast, ForestCursor trail, long limit) {
        forest.wake();
        rider.take(forecast.rider);
        ranking.reset(forecast.k, limit);
        queue.clear();
        rankedKeys.clear();
        compared = 0;
        if (trail.generation == index.generation() - 1
                && trail.epoch == index.epoch() - index.horizon().period()) {
            trail.sums.nextEpoch();
        } else if (trail.generation != index.generation()) {
            trail.sums.clear();
        }
        boolean resumed = trail.generation == index.generation() && trail.planting == forest.plantings();
        for (int i = 0; i < trail.best.length; i++) {
            enlist(trail.best[i], NO_LEAD, resumed ? trail.bestKeys[i] : 0, resumed ? Leads.EXACT : Leads.BOUNDED);
            if (pathCount == BATCH || i == trail.best.length - 1) {
                score(forecast, trail);
            }
        }
        int tree = 0;
        if (resumed && ranking.bar() <= trail.guard) {
            guard = trail.guard;
            tree = trail.treesSeen;
            resume(trail.leads);
        } else {
            guard = Forecast.HIGHEST;
            trail.unguarded = resumed;
            leads.clear();
        }
        for (; tree < forest.trees().size(); tree++) {
            addNodes(tree, 0, 1);
        }
        for (int count = take(trail); count > 0; count = take(trail)) {
            follow(count, trail);
            score(forecast, trail);
        }
        leave(trail, resumed);
        return ranking.matches();
    }

    private void leave(ForestCursor trail, boolean resumed) {
        trail.generation = index.generation();
        trail.epoch = index.epoch();
        trail.planting = forest.plantings();
        trail.treesSeen = forest.trees().size();
        trail.guard = guard;
        trail.leads.keep(leads, guard);
        trail.best = ranking.slots();
        Arrays.sort(trail.best);
        trail.bestKeys = new long[trail.best.length];
        Arrays.setAll(trail.bestKeys, i -> rankedKeys.get(trail.best[i]));
        long nanos = Costs.FOREST_SEARCH + (long) compared * Costs.BOX + keys.finish() + ends.finish();
        trail.took((int) Math.min(Integer.MAX_VALUE, nanos), resumed);
    }

    private void resume(Leads kept) {
        leads.copy(kept);
        long bar = ranking.bar();
        long words = 0;
        for (int lead = 0; lead < leads.size(); lead++) {
            words += leads.floor(lead) <= bar ? treeOf(lead).ends.touch(leads.node(lead), 1) : 0;
        }
        prefetch.keep(words);
        long endsFloor = 0;
        for (int lead = 0, node = -1, tree = -1; lead < leads.size(); lead++) {
            if (leads.floor(lead) <= bar) {
                if (leads.node(lead) != node || leads.tree(lead) != tree) {
                    tree = leads.tree(lead);
                    node = leads.node(lead);
                    endsFloor = treeOf(lead).ends.floor(node, rider.ends, bar);
                    compared++;
                }
                enqueue(lead, leads.floor(lead) + endsFloor);
            }
        }
    }

    private Tree treeOf(int lead) {
        return forest.trees().get(leads.tree(lead));
    }

    private void enqueue(int lead, long floor) {
        if (floor <= ranking.bar()) {
            queue.enqueue(Math.min(floor, Integer.MAX_VALUE) << Integer.SIZE | lead);
        }
    }

    private int take(ForestCursor trail) {
        guard = trail.unguarded ? guard : Math.min(guard, ranking.bar() + (long) (ranking.bar() * GUARD));
        int count = 0;
        while (count < BATCH && !queue.isEmpty() && queue.firstLong() >> Integer.SIZE <= ranking.bar()) {
            taken[count++] = (int) queue.dequeueLong();
        }
        return count;
    }

    private void follow(int count, ForestCursor trail) {
        fetch(count);
        for (int i = 0; i < count; i++) {
            int lead = taken[i];
            int node = leads.node(lead);
            Tree tree = treeOf(lead);
            if (leads.kind(lead) != Leads.NODE) {
                int slot = tree.members[tree.first(node) + leads.seat(lead)];
                if (slot != Tree.GONE && Arrays.binarySearch(trail.best, slot) < 0) {
                    enlist(slot, lead, leads.floor(lead), leads.kind(lead));
                }
                continue;
            }
            leads.set(lead, 0, Leads.CLOSED);
            if (tree.isLeaf(node)) {
                addMembers(leads.tree(lead), node);
            } else {
                addNodes(leads.tree(lead), tree.first(node), tree.end(node));
            }
        }
    }

    private void fetch(int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            int node = leads.node(taken[i]);
            Tree tree = treeOf(taken[i]);
            int size = tree.end(node) - tree.first(node);
            words += !tree.isLeaf(node)
                    ? tree.keys.touch(tree.first(node), size) + tree.ends.touch(tree.first(node), size)
                    : size > 0 ? tree.members[tree.first(node)] + tree.members[tree.end(node) - 1] : 0;
        }
        for (int i = 0; i < count; i++) {
            int node = leads.node(taken[i]);
            Tree tree = treeOf(taken[i]);
            if (leads.kind(taken[i]) == Leads.NODE && tree.isLeaf(node)) {
                for (int place = tree.first(node), end = tree.end(node); place < end; place++) {
                    words += sketches.touch(Math.max(0, tree.members[place]));
                }
            }
        }
        prefetch.keep(words);
    }

    private void addNodes(int number, int from, int to) {
        Tree tree = forest.trees().get(number);
        long bar = ranking.bar();
        for (int node = from; node < to; node++) {
            long key = tree.keys.floor(node, rider.key, guard);
            if (key <= guard) {
                int lead = leads.add(key, Leads.NODE, number, node, 0);
                enqueue(lead, key > bar ? key : key + tree.ends.floor(node, rider.ends, bar - key));
            }
        }
        compared += 2 * (to - from);
    }

    private void addMembers(int number, int leaf) {
        Tree tree = forest.trees().get(number);
        long endsFloor = tree.ends.floor(leaf, rider.ends, Forecast.HIGHEST);
        for (int first = tree.first(leaf), end = tree.end(leaf), place = first; place < end; place++) {
            int slot = tree.members[place];
            if (slot != Tree.GONE) {
                long key = rider.key.floor(sketches.chunk(slot), sketches.start(slot), sketches.start(slot), guard);
                if (key <= guard) {
                    enqueue(leads.add(key, Leads.BOUNDED, number, leaf, place - first), key + endsFloor);
                }
            }
        }
        compared += 2 * (tree.end(leaf) - tree.first(leaf));
    }

    private void enlist(int slot, int lead, long keyFloor, int kind) {
        if (paths.holds(slot)) {
            slots[pathCount] = slot;
            pathLeads[pathCount] = lead;
            keyFloors[pathCount] = keyFloor;
            kinds[pathCount++] = kind;
        }
    }

    /** Ranks the enlisted paths. Each step is dearer than the one before, and is taken only for those still in. */
    private void score(Forecast forecast, ForestCursor trail) {
        ends.trace(slots, pathCount, noSums, endFloors, false);
        int count = 0;
        for (int i = 0; i < pathCount; i++) {
            if (kinds[i] == Leads.EXACT) {
                rank(i, forecast);
            } else if (keyFloors[i] + endFloors[i] <= ranking.bar()) {
                traced[count] = i;
                tracedSlots[count++] = slots[i];
            }
        }
        keys.trace(tracedSlots, count, trail.sums, tracedFloors, true);
        for (int n = 0; n < count; n++) {
            int i = traced[n];
            long enough = ranking.bar() - endFloors[i];
            long floor = keys.raise(n, tracedFloors[n], enough, slots[i], trail.sums);
            keyFloors[i] = Math.max(keyFloors[i], floor);
            if (pathLeads[i] != NO_LEAD) {
                leads.set(pathLeads[i], keyFloors[i], keys.exact() ? Leads.EXACT : Leads.BOUNDED);
            }
            if (keys.exact()) {
                rank(i, forecast);
            }
        }
        pathCount = 0;
    }

    private void rank(int i, Forecast forecast) {
        if (keyFloors[i] + endFloors[i] <= ranking.bar()) {
            long vehicle = paths.vehicle(slots[i]);
            long score = forecast.leavesOut(vehicle) ? Pairs.NEVER : keyFloors[i] + ends.measure(i);
            if (score <= ranking.bar()) {
                ranking.offer(vehicle, slots[i], score);
                rankedKeys.put(slots[i], keyFloors[i]);
            }
        }
    }

    /** The distances read since the last call. */
    long takeLookups() {
        return keys.takeLookups() + ends.takeLookups();
    }
}
