package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Pool;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.paths.RadixSort;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The paths that stay near one point, in pivot clusters that share that <em>centre</em>, in a tree. A path's {@link Slacks slack}
 * is at least the sum of its distances to its centre. So by the triangle inequality it scores at least what a vehicle
 * parked there would, less its slack. Every entry of the tree has a centre too, and a <em>reach</em> that does the same
 * for all the paths under it. Unlike a lower bound from landmarks, this errs by no more for a rider that is far away.
 */
final class PivotClusters {
    /** A pivot cluster is the paths that pass through one square in the middle of the window. Its side is about 200 m. */
    private static final int SQUARE_BITS = 11;

    // A pivot cluster of at least so many members has a spare entry, and one more for so many others. A spare for each
    // lone path would double the memory of a sparse fleet.
    private static final int FEWEST_WITH_SPARE = 4;
    private static final int MEMBERS_PER_SPARE = 16;

    private static final int SLOTS_PER_TASK = 8192;
    private static final int PIVOT_CLUSTERS_PER_TASK = 256;

    /** The same when whole windows are measured. Downtown, each has hundreds of members. */
    private static final int WINDOWED_PER_TASK = 16;

    /** By entry: its centre, how far that is from its parent's, and the most slack and reach of any path under it. */
    record Level(long[] centres, long[] toParents, int[] slacks, long[] reaches) {
        Level(int size) {
            this(new long[size], new long[size], new int[size], new long[size]);
        }
    }

    final BoxTree tree;
    final Slacks members;

    private final RoadIndex roads;
    private final PathStore paths;
    private final PathRows rows;
    private final int window;
    private final Pool<Slacks.Meter> meters;
    private Level[] levels = {};
    private int[] firstMembers = {0};

    /** Those that have spare entries. */
    private final Long2IntOpenHashMap bySquare = new Long2IntOpenHashMap();

    /** The middle of the ticks for which the build is to serve. */
    private long middleTick;

    private long lastTick;

    /** The pivot clusters under this have been measured. */
    private int measured;

    PivotClusters(RoadIndex roads, PathStore paths) {
        this.roads = roads;
        this.paths = paths;
        window = paths.window();
        rows = new PathRows(window, 1);
        tree = new BoxTree(rows);
        members = new Slacks(paths);
        meters = new Pool<>(() -> members.new Meter(roads.newDistances()));
    }

    /**
     * Sorts the slots into pivot clusters and those into the tree. It can be searched once all are {@link #measureUpTo measured}.
     *
     * @param lastTick the last that it is meant to serve
     */
    void buildClusters(int[] slots, long lastTick, Workers workers) {
        middleTick = (paths.tick() + lastTick - window) / 2 + 1;
        this.lastTick = lastTick;
        measured = 0;
        int middle = middle();
        long[] squares = squaresOf(slots, middle, workers);
        int[] starts = sortInto(squares, slots);
        int count = starts.length - 1;
        long[] centres = new long[count];
        rows.reserve(count);
        workers.inBatches(count, PIVOT_CLUSTERS_PER_TASK, (from, to) -> {
            CoarseReadings readings = new CoarseReadings(roads.landmarks(), to - from);
            long[] points = new long[starts[to] - starts[from]];
            long[] places = new long[points.length];
            paths.points(Arrays.copyOfRange(slots, starts[from], starts[to]), points.length, middle, points);
            roads.plane().locate(points, points.length, places);
            Arrays.setAll(
                    readings.points,
                    i -> centreOf(
                            points, places, starts[from + i] - starts[from], starts[from + i + 1] - starts[from]));
            readings.read(to - from);
            for (int pivotCluster = from; pivotCluster < to; pivotCluster++) {
                centres[pivotCluster] = readings.points[pivotCluster - from];
                rows.writeParked(pivotCluster, readings.values, pivotCluster - from);
            }
        });
        tree.buildClusters(count, workers);
        levels = new Level[tree.height() + 1];
        Arrays.setAll(levels, level -> new Level(tree.count(level)));
        firstMembers = new int[count + 1];
        bySquare.clear();
        members.reserve(
                IntStream.range(0, count)
                        .map(square -> roomFor(starts[square + 1] - starts[square]))
                        .sum(),
                (int) (lastTick - paths.tick()));
        for (int pivotCluster = 0; pivotCluster < count; pivotCluster++) {
            int square = tree.item(pivotCluster);
            levels[0].centres[pivotCluster] = centres[square];
            int size = starts[square + 1] - starts[square];
            firstMembers[pivotCluster + 1] = firstMembers[pivotCluster] + roomFor(size);
            if (size >= FEWEST_WITH_SPARE) {
                bySquare.put(squares[starts[square]], pivotCluster);
            }
            members.enter(
                    firstMembers[pivotCluster],
                    firstMembers[pivotCluster + 1],
                    slots,
                    starts[square],
                    size,
                    centres[square]);
        }
        for (int level = 1; level < levels.length; level++) {
            chooseCentres(level, workers);
        }
    }

    private static int roomFor(int members) {
        return members + (members + MEMBERS_PER_SPARE - FEWEST_WITH_SPARE) / MEMBERS_PER_SPARE;
    }

    /** Of these points, one that is near their mean place and near a junction, through which the others reach it. */
    private long centreOf(long[] points, long[] places, int from, int to) {
        long x = 0;
        long y = 0;
        for (int i = from; i < to; i++) {
            x += Plane.x(places[i]);
            y += Plane.y(places[i]);
        }
        x /= to - from;
        y /= to - from;
        long least = Long.MAX_VALUE;
        for (int i = from; i < to; i++) {
            long off = Math.abs(Plane.x(places[i]) - x) + Math.abs(Plane.y(places[i]) - y);
            least = Math.min(least, SlotKeys.of(off + roads.chains().depth(points[i]), i));
        }
        return junctionBy(points[SlotKeys.slot(least)]);
    }

    /** The nearer end of the point's edge, if that is a junction close by. Its distances take one label, and a point's two. */
    private long junctionBy(long point) {
        int length = roads.graph().lengthDm(Point.edge(point));
        long end = Point.of(Point.edge(point), 2L * Point.offset(point) <= length ? 0 : length);
        return Math.abs(end - point) <= 1 << (SQUARE_BITS - 1) && roads.chains().depth(end) == 0 ? end : point;
    }

    /** The index in the loaded window that is nearest to the middle tick. */
    private int middle() {
        return Math.clamp(window - 1 + middleTick - paths.tick(), 0, window - 1);
    }

    private long[] squaresOf(int[] slots, int middle, Workers workers) {
        long[] keys = new long[slots.length];
        workers.inBatches(slots.length, SLOTS_PER_TASK, (from, to) -> {
            long[] points = new long[to - from];
            long[] places = new long[to - from];
            paths.points(Arrays.copyOfRange(slots, from, to), to - from, middle, points);
            roads.plane().locate(points, points.length, places);
            for (int i = 0; i < places.length; i++) {
                keys[from + i] =
                        (long) (Plane.x(places[i]) >> SQUARE_BITS) << Integer.SIZE | Plane.y(places[i]) >> SQUARE_BITS;
            }
        });
        return keys;
    }

    /** Sorts the slots by their squares. Returns where each square's slots start, and then their end. */
    private static int[] sortInto(long[] squares, int[] slots) {
        RadixSort.sort(squares, slots);
        IntArrayList starts = new IntArrayList();
        for (int i = 0; i <= squares.length; i++) {
            if (i == 0 || i == squares.length || squares[i] != squares[i - 1]) {
                starts.add(i);
            }
        }
        return starts.toIntArray();
    }

    /**
     * Gives loose paths free entries in the pivot clusters that a build would have put them in, and returns those that now are members.
     * Only once all pivot clusters have been measured.
     */
    IntArrayList adopt(int[] slots, Workers workers) {
        IntArrayList entries = new IntArrayList();
        int entry = 0;
        for (long key : byPivotCluster(slots, workers)) {
            int pivotCluster = (int) (key >> Integer.SIZE);
            int end = pivotCluster < 0 ? 0 : firstMembers[pivotCluster + 1];
            entry = members.nextFree(pivotCluster < 0 ? 0 : Math.max(entry, firstMembers[pivotCluster]), end);
            if (entry < end) {
                members.put(entry, (int) key);
                entries.add(entry++);
            }
        }
        int middle = middle();
        workers.inBatches(
                entries.size(),
                PIVOT_CLUSTERS_PER_TASK,
                (from, to) -> meters.lend(
                        meter -> meter.measureWindows(entries.elements(), from, to, middle, new IntArrayList())));
        measure(0, PIVOT_CLUSTERS_PER_TASK, new IntArrayList(), workers, (_, _, _, _) -> {});
        return IntArrayList.toList(entries.intStream()
                .filter(each -> members.of(each) != Slacks.GONE)
                .map(members::slot));
    }

    /** Each slot under the pivot cluster of its square, or under -1, in order. */
    private long[] byPivotCluster(int[] slots, Workers workers) {
        long[] keys = squaresOf(slots, middle(), workers);
        for (int i = 0; i < keys.length; i++) {
            keys[i] = (long) bySquare.getOrDefault(keys[i], -1) << Integer.SIZE | slots[i];
        }
        Arrays.sort(keys);
        return keys;
    }

    /** An entry's centre is that of its middle child. The one nearest to their mean place did no better. */
    private void chooseCentres(int level, Workers workers) {
        Level below = levels[level - 1];
        workers.inBatches(
                tree.count(level),
                PIVOT_CLUSTERS_PER_TASK,
                (from, to) -> meters.lend(meter -> {
                    for (int node = from; node < to; node++) {
                        int first = node * BoxTree.FAN_OUT;
                        int children = tree.children(level, node);
                        long centre = below.centres[first + children / 2];
                        levels[level].centres[node] = centre;
                        for (int child = first; child < first + children; child++) {
                            below.toParents[child] = meter.distances.between(centre, below.centres[child]) * window;
                        }
                    }
                }));
    }

    /** Measures the windows of more pivot clusters, up to this share of all members, and lists the paths that stray too far for one. */
    void measureUpTo(double share, IntArrayList strays, Workers workers) {
        int from = measured;
        while (measured < tree.count(0) && firstMembers[measured] < share * firstMembers[tree.count(0)]) {
            measured++;
        }
        int middle = middle();
        measure(
                from,
                WINDOWED_PER_TASK,
                strays,
                workers,
                (meter, first, end, own) -> meter.measureWindows(first, end, middle, own));
    }

    /** Takes in the measured pivot clusters' newest points, once for each tick, and lists the paths that have strayed. */
    void advance(IntArrayList strays, Workers workers) {
        measure(0, PIVOT_CLUSTERS_PER_TASK, strays, workers, Slacks.Meter::measureNewest);
    }

    private interface Measurement {
        void take(Slacks.Meter meter, int firstMember, int end, IntArrayList strays);
    }

    private void measure(int first, int perTask, IntArrayList strays, Workers workers, Measurement measurement) {
        Level pivotClusters = levels[0];
        workers.inBatches(measured - first, perTask, (from, to) -> {
            IntArrayList own = new IntArrayList();
            meters.lend(meter -> measurement.take(meter, firstMembers[first + from], firstMembers[first + to], own));
            synchronized (strays) {
                strays.addAll(own);
            }
            for (int pivotCluster = first + from; pivotCluster < first + to; pivotCluster++) {
                pivotClusters.slacks[pivotCluster] =
                        members.most(firstMembers[pivotCluster], firstMembers[pivotCluster + 1]);
                pivotClusters.reaches[pivotCluster] = pivotClusters.slacks[pivotCluster];
            }
        });
        for (int level = 1; level < levels.length; level++) {
            enclose(levels[level - 1], levels[level]);
        }
    }

    private static void enclose(Level children, Level parents) {
        Arrays.fill(parents.slacks, Slacks.GONE);
        Arrays.fill(parents.reaches, 0);
        for (int child = 0; child < children.slacks.length; child++) {
            int parent = child / BoxTree.FAN_OUT;
            if (children.slacks[child] != Slacks.GONE) {
                parents.slacks[parent] = Math.max(parents.slacks[parent], children.slacks[child]);
                parents.reaches[parent] =
                        Math.max(parents.reaches[parent], children.toParents[child] + children.reaches[child]);
            }
        }
    }

    /** Starts loading what opening an entry reads; see {@link Prefetch}. */
    long touch(int level, int entry) {
        if (level == 0) {
            int last = firstMembers[entry + 1] - 1;
            return (long) members.slot(firstMembers[entry])
                    + members.of(firstMembers[entry])
                    + members.of(last)
                    + members.slot(last);
        }
        Level below = levels[level - 1];
        int first = entry * BoxTree.FAN_OUT;
        int last = first + tree.children(level, entry) - 1;
        long words = below.toParents[first] + below.toParents[last] + below.reaches[first] + below.reaches[last];
        return words + below.centres[first] + below.centres[last] + below.slacks[last] + tree.touch(level, entry);
    }

    long lastTick() {
        return lastTick;
    }

    Level level(int level) {
        return levels[level];
    }

    /** A pivot cluster's members end where the next one's begin. */
    int firstMember(int pivotCluster) {
        return firstMembers[pivotCluster];
    }
}
