package io.tailwatch.roads.distance;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * One cache line an edge: each reading's value at the {@code from} end, then its value at the {@code to} end plus the
 * length. A point's reading is the lesser of the ways through the two ends. Both move by one per decimetre, so the lesser
 * moves by at most one, and at either end it is the node's own value, since the ends differ by at most the length.
 */
final class LandmarkTable implements Landmarks {
    /** Values, lengths and offsets stop here. Capping never widens a difference, and it keeps sums within an int. */
    static final int CAP = 1 << 29;

    static final long HALF = LANDMARKS * Integer.BYTES;
    static final long RECORD = 2 * HALF;

    private final Table records;

    /** Found when first asked for. Threads that race find the same. */
    private int greatest;

    LandmarkTable(MemorySegment records) {
        this.records = new Table(records);
    }

    /** Each reading's value at each node. A landmark is the node farthest from those before it. */
    static int[][] choose(RoadGraph graph) {
        int[][] readings = new int[LANDMARKS][];
        long[] toNearest = Envelopes.distancesFrom(graph, 0);
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            int farthest = 0;
            for (int node = 0; node < toNearest.length; node++) {
                farthest = toNearest[node] > toNearest[farthest] ? node : farthest;
            }
            long[] distances = Envelopes.distancesFrom(graph, farthest);
            readings[landmark] = Arrays.stream(distances)
                    .mapToInt(dm -> (int) Math.min(dm, CAP))
                    .toArray();
            for (int node = 0; node < toNearest.length; node++) {
                toNearest[node] = landmark == 0 ? distances[node] : Math.min(toNearest[node], distances[node]);
            }
        }
        return readings;
    }

    static void write(RoadGraph graph, int[][] readings, Store store) {
        MemorySegment records = store.allocate(Section.LANDMARKS, graph.edgeCount() * RECORD);
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            int length = Math.min(graph.lengthDm(edge), CAP);
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                long at = edge * RECORD + (long) landmark * Integer.BYTES;
                records.set(JAVA_INT_UNALIGNED, at, readings[landmark][graph.from(edge)]);
                records.set(JAVA_INT_UNALIGNED, at + HALF, readings[landmark][graph.to(edge)] + length);
            }
        }
    }

    /** The lesser of the two ways is at most their mean, which is the same all along an edge. */
    @Override
    public int greatest() {
        int found = greatest;
        if (found == 0) {
            for (long record = 0; record < records.byteSize(); record += RECORD) {
                for (long at = record; at < record + HALF; at += Integer.BYTES) {
                    int both = records.intAt(at) + records.intAt(at + HALF);
                    found = Math.max(found, both / 2);
                }
            }
            greatest = found;
        }
        return found;
    }

    @Override
    public void read(long[] points, int count, int shift, int[] readings) {
        for (int i = 0; i < count * LANDMARKS; i++) {
            readings[i] = reading(points[i / LANDMARKS], i % LANDMARKS) >> shift;
        }
    }

    @Override
    public void addTo(
            long[] points, int from, int count, int shift, int sign, int[] sums, int first, int lane, int stride) {
        int factor = sign << (lane % 2 * Short.SIZE);
        int half = 0xFFFF << (lane % 2 * Short.SIZE);
        for (int i = 0; i < count; i++) {
            for (int landmark = 0, sum = first + lane / 2 * LANDMARKS + i * stride;
                    landmark < LANDMARKS;
                    landmark++, sum++) {
                int raised = sums[sum] + (reading(points[from + i], landmark) >> shift) * factor;
                sums[sum] = (raised & half) | (sums[sum] & ~half);
            }
        }
    }

    @Override
    public int touch(long point) {
        return records.intAt(Point.edge(point) * RECORD);
    }

    private int reading(long point, int landmark) {
        long at = Point.edge(point) * RECORD + (long) landmark * Integer.BYTES;
        int offset = Math.min(Point.offset(point), CAP);
        return Math.min(records.intAt(at) + offset, records.intAt(at + HALF) - offset);
    }
}
