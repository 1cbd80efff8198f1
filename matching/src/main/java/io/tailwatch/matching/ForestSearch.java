package io.tailwatch.matching;

import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * One thread's means of searching the {@link Forest}, lowest floor first, until every floor left is above the k-th
 * score. It assumes nothing about the rider. The last answer only gives it a k-th score to start from.
 */
final class ForestSearch {
    // What the queue holds: a floor, then one of these, then a node or a slot.
    private static final int SETTLED_NODE = 0;
    private static final int FRESH_NODE = 1;
    private static final int PATH = 2;
    private static final int KIND_BITS = 2;

    /** As many are taken from the queue at once, so that their cache misses overlap. */
    private static final int BATCH = 8;

    /** A path's exact terms replace their floors in this many steps, and it may be out after any. */
    private static final int STEPS = 3;

    private final PathStore paths;
    private final Sketches sketches;
    private final Forest forest;
    private final Landmarks landmarks;
    private final Outline rider;
    private final Field field;
    private final Ranking ranking;
    private final Prefetch prefetch = new Prefetch();
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();
    private final long[] taken = new long[BATCH];
    private final int[] slots = new int[BATCH];
    private final long[][] windows;
    private final int[] floors;
    private boolean centred;

    // Counts of one search's work.
    private int sketchesRead;
    private int windowsRead;
    private long lookups;

    ForestSearch(RoadIndex roads, PathStore paths, PathIndex index, Forest forest, Outline rider) {
        this.paths = paths;
        this.forest = forest;
        this.rider = rider;
        sketches = index.sketches();
        landmarks = roads.landmarks();
        ranking = new Ranking(paths);
        int window = rider.points.length;
        field = roads.newField(window);
        windows = new long[BATCH][window];
        floors = new int[window];
    }

    /** For the rider that the outline has taken. */
    Matches run(Forecast forecast, long limit) {
        forest.wake();
        rider.draw();
        ranking.reset(forecast.k, limit);
        centred = false;
        sketchesRead = 0;
        windowsRead = 0;
        queue.clear();
        int[] seeds = forecast.lastBest;
        for (int from = 0; from < seeds.length; from += BATCH) {
            int count = Math.min(BATCH, seeds.length - from);
            System.arraycopy(seeds, from, slots, 0, count);
            score(count, forecast);
        }
        enqueue(SETTLED_NODE, 0, 1);
        enqueue(FRESH_NODE, 0, 1);
        for (int count = take(); count > 0; count = take()) {
            open(count, forecast);
        }
        forecast.lastBest = ranking.slots();
        Arrays.sort(forecast.lastBest);
        forecast.forestNanos = Costs.ofForestSearch(sketchesRead, windowsRead, centred ? field.labelsRead() : 0);
        return ranking.matches();
    }

    private int take() {
        int count = 0;
        while (count < BATCH && !queue.isEmpty() && Sleepers.floorOf(queue.firstLong()) >> KIND_BITS <= ranking.bar()) {
            taken[count++] = queue.dequeueLong();
        }
        return count;
    }

    private void offer(long floor, int kind, int item) {
        if (floor <= ranking.bar()) {
            queue.enqueue(Sleepers.key(Math.min(floor, Sleepers.MAX_FLOOR >> KIND_BITS) << KIND_BITS | kind, item));
        }
    }

    private static int kind(long entry) {
        return (int) Sleepers.floorOf(entry) & ((1 << KIND_BITS) - 1);
    }

    private void open(int count, Forecast forecast) {
        fetchNodes(count);
        int pathCount = 0;
        for (int i = 0; i < count; i++) {
            int kind = kind(taken[i]);
            int item = Sleepers.slotOf(taken[i]);
            Tree tree = forest.tree(kind == FRESH_NODE);
            if (kind == PATH) {
                slots[pathCount] = item;
                pathCount += Arrays.binarySearch(forecast.lastBest, item) < 0 ? 1 : 0;
            } else if (tree.isLeaf(item)) {
                openLeaf(tree, item);
            } else {
                enqueue(kind, tree.first(item), tree.end(item));
            }
        }
        score(pathCount, forecast);
    }

    private void fetchNodes(int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            Tree tree = forest.tree(kind(taken[i]) == FRESH_NODE);
            int node = Sleepers.slotOf(taken[i]);
            if (kind(taken[i]) != PATH && tree.isLeaf(node)) {
                for (int place = tree.first(node), end = tree.end(node); place < end; place++) {
                    words += sketches.touch(Math.max(0, tree.members[place]));
                }
            } else if (kind(taken[i]) != PATH) {
                int children = tree.end(node) - tree.first(node);
                words += tree.keys.touch(tree.first(node), children) + tree.ends.touch(tree.first(node), children);
            }
        }
        prefetch.keep(words);
    }

    private void enqueue(int kind, int from, int to) {
        Tree tree = forest.tree(kind == FRESH_NODE);
        long bar = ranking.bar();
        for (int node = from; node < to; node++) {
            long floor = tree.keys.floor(node, rider.key, bar);
            offer(floor > bar ? floor : floor + tree.ends.floor(node, rider.ends, bar - floor), kind, node);
        }
        sketchesRead += to - from;
    }

    private void openLeaf(Tree tree, int leaf) {
        long ends = tree.ends.floor(leaf, rider.ends, Forecast.HIGHEST);
        long bar = ranking.bar() - ends;
        for (int place = tree.first(leaf), end = tree.end(leaf); place < end; place++) {
            int slot = tree.members[place];
            if (slot != Tree.GONE) {
                int at = sketches.start(slot);
                offer(ends + rider.key.floor(sketches.chunk(slot), at, at, bar), PATH, slot);
            }
        }
        sketchesRead += tree.end(leaf) - tree.first(leaf);
    }

    /** Ranks the first few {@link #slots}. */
    private void score(int count, Forecast forecast) {
        int window = floors.length;
        for (int at = 0; at < window; at += 2 * Prefetch.LONGS_PER_LINE) {
            prefetch.keep(paths.touch(slots, count, at, Math.min(at + Prefetch.LONGS_PER_LINE, window - 1)));
        }
        long words = 0;
        for (int i = 0; i < count; i++) {
            paths.copy(slots[i], 0, window, windows[i], 0);
            for (int at = 0; at < window; at += 4) {
                words += landmarks.touch(windows[i][at]);
            }
            words += paths.vehicle(slots[i]);
        }
        prefetch.keep(words);
        for (int i = 0; i < count; i++) {
            if (paths.holds(slots[i]) && !forecast.leavesOut(paths.vehicle(slots[i]))) {
                ranking.offer(paths.vehicle(slots[i]), slots[i], scoreOrFloor(windows[i]));
            }
        }
        windowsRead += count;
    }

    /** The path's score, or a floor for it that is above the bar. */
    private long scoreOrFloor(long[] path) {
        rider.floors(path, floors);
        long total = sumOfFloors(0, path.length);
        for (int step = 0; step < STEPS && total <= ranking.bar(); step++) {
            if (!centred) {
                field.centreOn(rider.points);
                centred = true;
            }
            int from = step * path.length / STEPS;
            int to = (step + 1) * path.length / STEPS;
            total += field.sum(path, from, to) - sumOfFloors(from, to);
            lookups += to - from;
        }
        return total;
    }

    private long sumOfFloors(int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += floors[i];
        }
        return sum;
    }

    /** The distances read since the last call. */
    long takeLookups() {
        long read = lookups;
        lookups = 0;
        return read;
    }
}
