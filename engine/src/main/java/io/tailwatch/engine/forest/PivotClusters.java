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
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The paths that stay near one point, in pivot clusters that share that <em>centre</em>, in a tree. A path's {@link Slacks slack}
 * is at least the sum of its distances to its centre. So by the triangle inequality it scores at least what a vehicle
 * parked there would, less its slack. Every entry of the tree has a centre too, and a <em>reach</em> that does the same
 * for all the paths under it. Unlike a lower bound from landmarks, this errs by no more for a rider that is far away.
 *
 * <p>Pivot clusters are <em>numbered</em> in the order of their members, which never move. Those that are {@link #add added} later get the
 * next numbers, and entries anywhere in the tree.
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

    /** So many members are measured between two looks at a flag, in about 20 ms of CPU. */
    private static final int MEASURED_AT_ONCE = 1 << 14;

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

    // By number. The members of each end where the next one's begin.
    private int[] firstMembers = {0};
    private int[] entries = {};

    /** By entry, its first member and their end. */
    private int[] spans = {};

    /** The numbers of those that have spare entries. */
    private final Long2IntOpenHashMap bySquare = new Long2IntOpenHashMap();

    /** The middle of the ticks for which the build is to serve. */
    private long middleTick;

    private long lastTick;

    /** The numbers under this have been measured. */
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
     * Drops all pivot clusters.
     *
     * @param lastTick the last that the next are meant to serve
     */
    void clear(long lastTick) {
        middleTick = (paths.tick() + lastTick - window) / 2 + 1;
        this.lastTick = lastTick;
        measured = 0;
        firstMembers = new int[1];
        entries = new int[0];
        bySquare.clear();
        members.clear((int) (lastTick - paths.tick()));
    }

    /**
     * Sorts the slots into new pivot clusters, and all pivot clusters into a new tree. It can be searched once all are
     * {@link #measureUpTo measured}. The old ones keep their centres and slacks, so riders keep what they know of them.
     */
    void add(int[] slots, Workers workers) {
        long[] squares = squaresOf(slots, middle(), workers);
        int[] starts = sortInto(squares, slots);
        int old = entries.length;
        long[] centres = new long[old + starts.length - 1];
        for (int number = 0; number < old; number++) {
            centres[number] = levels[0].centres[entries[number]];
        }
        findCentres(slots, starts, centres, workers);
        plant(centres, workers);
        members.reserve(size()
                + IntStream.range(0, starts.length - 1)
                        .map(square -> roomFor(starts[square + 1] - starts[square]))
                        .sum());
        firstMembers = Arrays.copyOf(firstMembers, centres.length + 1);
        entries = new int[centres.length];
        spans = new int[2 * centres.length];
        for (int entry = 0, next = old; entry < centres.length; entry++) {
            int item = tree.item(entry);
            int number = item < old ? item : next++;
            if (item >= old) {
                int start = starts[item - old];
                enter(number, slots, start, starts[item - old + 1] - start, squares[start], centres[item]);
            }
            entries[number] = entry;
            spans[2 * entry] = firstMembers[number];
            spans[2 * entry + 1] = firstMembers[number + 1];
        }
        reviewSlacks(workers);
    }

    /** Puts one for each square at the end of the centres. */
    private void findCentres(int[] slots, int[] starts, long[] centres, Workers workers) {
        int middle = middle();
        int first = centres.length - (starts.length - 1);
        workers.inBatches(starts.length - 1, PIVOT_CLUSTERS_PER_TASK, (from, to) -> {
            long[] points = new long[starts[to] - starts[from]];
            long[] places = new long[points.length];
            paths.points(Arrays.copyOfRange(slots, starts[from], starts[to]), points.length, middle, points);
            roads.plane().locate(points, points.length, places);
            for (int square = from; square < to; square++) {
                centres[first + square] =
                        centreOf(points, places, starts[square] - starts[from], starts[square + 1] - starts[from]);
            }
        });
    }

    /** Makes the tree, whose items are indexes of the centres. */
    private void plant(long[] centres, Workers workers) {
        rows.reserve(centres.length);
        workers.inBatches(centres.length, PIVOT_CLUSTERS_PER_TASK, (from, to) -> {
            CoarseReadings readings = new CoarseReadings(roads.landmarks(), to - from);
            System.arraycopy(centres, from, readings.points, 0, to - from);
            readings.read(to - from);
            for (int item = from; item < to; item++) {
                rows.writeParked(item, readings.values, item - from);
            }
        });
        tree.buildClusters(centres.length, workers);
        levels = new Level[tree.height() + 1];
        Arrays.setAll(levels, level -> new Level(tree.count(level)));
        Arrays.setAll(levels[0].centres, entry -> centres[tree.item(entry)]);
        for (int level = 1; level < levels.length; level++) {
            chooseCentres(level, workers);
        }
    }

    private void enter(int number, int[] slots, int from, int count, long square, long centre) {
        firstMembers[number + 1] = firstMembers[number] + roomFor(count);
        if (count >= FEWEST_WITH_SPARE) {
            bySquare.put(square, number);
        }
        members.enter(firstMembers[number], firstMembers[number + 1], slots, from, count, centre);
    }

    /** Its members, with those that are gone and the spare entries. */
    int size() {
        return firstMembers[entries.length];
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
        IntArrayList taken = new IntArrayList();
        int entry = 0;
        for (long key : byPivotCluster(slots, workers)) {
            int pivotCluster = (int) (key >> Integer.SIZE);
            int end = pivotCluster < 0 ? 0 : firstMembers[pivotCluster + 1];
            entry = members.nextFree(pivotCluster < 0 ? 0 : Math.max(entry, firstMembers[pivotCluster]), end);
            if (entry < end) {
                members.put(entry, (int) key);
                taken.add(entry++);
            }
        }
        int middle = middle();
        workers.inBatches(
                taken.size(),
                PIVOT_CLUSTERS_PER_TASK,
                (from, to) -> meters.lend(
                        meter -> meter.measureWindows(taken.elements(), from, to, middle, new IntArrayList())));
        reviewSlacks(workers);
        return IntArrayList.toList(taken.intStream()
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
        measureUnder(share * size(), strays, workers);
    }

    /** Measures more of them until it is told to stop, and says whether all are measured. */
    boolean measureRest(BooleanSupplier stop, IntArrayList strays, Workers workers) {
        while (measured < entries.length && !stop.getAsBoolean()) {
            measureUnder((double) firstMembers[measured] + MEASURED_AT_ONCE, strays, workers);
        }
        return measured == entries.length;
    }

    private void measureUnder(double endMember, IntArrayList strays, Workers workers) {
        int from = measured;
        while (measured < entries.length && firstMembers[measured] < endMember) {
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

    private void reviewSlacks(Workers workers) {
        measure(0, PIVOT_CLUSTERS_PER_TASK, new IntArrayList(), workers, (_, _, _, _) -> {});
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
            for (int number = first + from; number < first + to; number++) {
                int most = members.most(firstMembers[number], firstMembers[number + 1]);
                pivotClusters.slacks[entries[number]] = most;
                pivotClusters.reaches[entries[number]] = most;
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
            int last = endOfMembers(entry) - 1;
            return (long) members.slot(firstMember(entry))
                    + members.of(firstMember(entry))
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

    /** Of an entry of level 0. */
    int firstMember(int entry) {
        return spans[2 * entry];
    }

    int endOfMembers(int entry) {
        return spans[2 * entry + 1];
    }
}
