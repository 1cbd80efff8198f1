package io.tailwatch.roads.distance;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.lang.foreign.MemorySegment;

/**
 * Sixteen bytes an edge: x at the {@code from} end and its slope, then the same for y. The side follows the last edge.
 *
 * <p>A slope is the change per decimetre in units of 2^-30, rounded up. It is at most 1, so a step of one decimetre
 * moves the rounded-down coordinate by at most one. Over a length below 2^30 the rounding adds less than one, so the
 * far end lands exactly on its node. A longer edge makes its whole change in its first 2^30 - 1 decimetres.
 */
final class PlaneTable implements Plane {
    private static final int FRACTION_BITS = 30;
    private static final long AXIS = 2 * Integer.BYTES;
    private static final long RECORD = 2 * AXIS;

    private final Table records;
    private final int side;

    PlaneTable(MemorySegment records) {
        this.records = new Table(records);
        side = this.records.intAt(records.byteSize() - Integer.BYTES);
    }

    static void write(RoadGraph graph, Coordinates nodes, Store store) {
        MemorySegment records = store.allocate(Section.PLANE, graph.edgeCount() * RECORD + Integer.BYTES);
        int greatest = 1;
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            int from = graph.from(edge);
            int to = graph.to(edge);
            int length = Math.clamp(graph.lengthDm(edge), 1, Coordinates.MAX);
            writeAxis(records, edge * RECORD, nodes.x()[from], nodes.x()[to], length);
            writeAxis(records, edge * RECORD + AXIS, nodes.y()[from], nodes.y()[to], length);
            greatest |= nodes.x()[from] | nodes.x()[to] | nodes.y()[from] | nodes.y()[to];
        }
        records.set(JAVA_INT_UNALIGNED, graph.edgeCount() * RECORD, 2 * Integer.highestOneBit(greatest));
    }

    private static void writeAxis(MemorySegment records, long at, int start, int end, int length) {
        long slope = Math.ceilDiv((long) (end - start) << FRACTION_BITS, length);
        records.set(JAVA_LONG_UNALIGNED, at, slope << 32 | start);
    }

    @Override
    public long locate(long point) {
        return locate(point, records.longAt(Point.edge(point) * RECORD));
    }

    /** The first loop does nothing but load, so that the cache misses of many edges overlap. */
    @Override
    public void locate(long[] points, int count, long[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = records.longAt(Point.edge(points[i]) * RECORD);
        }
        for (int i = 0; i < count; i++) {
            places[i] = locate(points[i], places[i]);
        }
    }

    private long locate(long point, long xAxis) {
        long offset = Math.min(Point.offset(point), Coordinates.MAX);
        return along(xAxis, offset) << 32 | along(records.longAt(Point.edge(point) * RECORD + AXIS), offset);
    }

    private static long along(long axis, long offset) {
        return (int) axis + (((axis >> 32) * offset) >> FRACTION_BITS);
    }

    @Override
    public int side() {
        return side;
    }
}
