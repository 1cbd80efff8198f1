package io.tailwatch.engine.prediction;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.Distances;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The roads of a {@link Hotspot}, as numbered <em>stretches</em>: edges, or 100 m of longer ones. All ticks and all riders share the
 * distances to their ends. Adding must overlap nothing else, and the rest is thread-safe.
 */
final class HotspotRoads {
    static final int OFFSET_BITS = 10;
    static final int LONGEST = (1 << OFFSET_BITS) - 1;

    /** The number of any other stretch. */
    static final int ELSEWHERE = 0;

    /** A power of two. */
    static final int MOST_STRETCHES = 1024;

    private static final int LEAST_ROOM = 16;
    private static final int MOST_ROWS = 1024;
    private static final int FAR_NANOS = 100;

    /** By stretch, the distances from one point to its first point and to its last. */
    @SuppressWarnings("ArrayRecordComponent")
    record Ways(int[] toFirst, int[] toLast) {}

    /** From the two ends of any stretch. */
    record Row(Ways first, Ways last) {
        int size() {
            return first.toFirst.length;
        }
    }

    private static final Ways NO_WAYS = new Ways(new int[1], new int[1]);
    private static final Row NO_ROW = new Row(NO_WAYS, NO_WAYS);

    /** No distance is given as longer. A place's offset and a window of terms can be added to it. */
    final int farthestDm;

    // By stretch.
    final IntArrayList lengths = IntArrayList.of(0);
    private final LongArrayList firsts = LongArrayList.of(Point.NONE);
    private final LongArrayList lasts = LongArrayList.of(Point.NONE);

    private final RoadGraph graph;
    private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
    private final Map<Long, Row> rows = new ConcurrentHashMap<>();

    private int room = LEAST_ROOM;

    HotspotRoads(RoadGraph graph, int window) {
        this.graph = graph;
        farthestDm = Math.min(-1 >>> (OFFSET_BITS + 1), Integer.MAX_VALUE / window - LONGEST);
    }

    static long firstOf(long point) {
        return point & ~LONGEST;
    }

    long lastOf(long point) {
        return Math.min(point | LONGEST, Point.of(Point.edge(point), graph.lengthDm(Point.edge(point))));
    }

    static int offsetOf(long point) {
        return (int) point & LONGEST;
    }

    /** Or {@link #ELSEWHERE}. */
    int stretchOf(long point) {
        return numbers.get(firstOf(point));
    }

    /**
     * Adds the points' stretches, and makes room for half as many more. Without that limit, members that drive off would bring their
     * roads, and those the vehicles on them, until the hotspot held a whole district.
     */
    void found(long[] points) {
        int known = size();
        int before = room;
        room = MOST_STRETCHES;
        Arrays.stream(points).forEach(this::add);
        room = Math.min(MOST_STRETCHES, before + (size() - known) * 3 / 2);
    }

    /** The point's stretch, if there is room. */
    void add(long point) {
        if (size() < room && numbers.putIfAbsent(firstOf(point), size()) == ELSEWHERE) {
            firsts.add(firstOf(point));
            lasts.add(lastOf(point));
            lengths.add(offsetOf(lastOf(point)));
        }
    }

    /** With {@link #ELSEWHERE}. */
    int size() {
        return lengths.size();
    }

    boolean isFull() {
        return size() == MOST_STRETCHES;
    }

    /** For the point's stretch, which need not be one of these. */
    Row rowOf(long point, Distances distances) {
        Row row = rows.getOrDefault(firstOf(point), NO_ROW);
        if (row.size() < size()) {
            row = new Row(extend(row.first, firstOf(point), distances), extend(row.last, lastOf(point), distances));
            if (rows.size() < MOST_ROWS || rows.containsKey(firstOf(point))) {
                rows.put(firstOf(point), row);
            }
        }
        return row;
    }

    private Ways extend(Ways known, long from, Distances distances) {
        return new Ways(extend(known.toFirst, from, firsts, distances), extend(known.toLast, from, lasts, distances));
    }

    private int[] extend(int[] known, long from, LongArrayList ends, Distances distances) {
        long[] unknown = Arrays.copyOfRange(ends.elements(), known.length, size());
        long[] measured = new long[unknown.length];
        distances.between(from, unknown, unknown.length, measured);
        int[] all = Arrays.copyOf(known, size());
        for (int i = 0; i < measured.length; i++) {
            all[known.length + i] = (int) Math.min(measured[i], farthestDm);
        }
        return all;
    }

    /** Makes room for the rows of riders' later stretches. */
    void tidy() {
        if (rows.size() >= MOST_ROWS) {
            rows.keySet().removeIf(first -> stretchOf(first) == ELSEWHERE);
        }
    }

    long rowNanos() {
        return 4L * FAR_NANOS * size();
    }

    long bytes() {
        return 4L * Integer.BYTES * size() * (rows.size() + 4);
    }
}
