package io.tailwatch.roads;

import io.tailwatch.roads.LineGrid.Line;

/** All that snapping measures of an edge, side by side. In the graph's own columns it is eight cache misses, in two steps. */
final class EdgeLines {
    /** The bits of the line's four coordinates, and then the length above the flags. */
    private static final int VALUES = 5;

    private static final int REVERSED = 1 << Byte.SIZE;

    private final long[] values;

    EdgeLines(RoadGraph graph) {
        values = new long[VALUES * graph.edgeCount()];
        for (int edge = 0, at = 0; edge < graph.edgeCount(); edge++) {
            Line line = Line.of(graph, edge);
            values[at++] = Double.doubleToRawLongBits(line.startLat());
            values[at++] = Double.doubleToRawLongBits(line.startLon());
            values[at++] = Double.doubleToRawLongBits(line.endLat());
            values[at++] = Double.doubleToRawLongBits(line.endLon());
            values[at++] = (long) graph.lengthDm(edge) << Integer.SIZE
                    | (graph.from(edge) > graph.to(edge) ? REVERSED : 0)
                    | (graph.oneWay(edge) & 0xFF);
        }
    }

    /** Brings the edge into the cache, and gives nothing of use. */
    long fetch(int edge) {
        return values[VALUES * edge] + last(edge);
    }

    Line line(int edge) {
        int at = VALUES * edge;
        return new Line(
                Double.longBitsToDouble(values[at]),
                Double.longBitsToDouble(values[at + 1]),
                Double.longBitsToDouble(values[at + 2]),
                Double.longBitsToDouble(values[at + 3]));
    }

    /** Whether the line starts where the edge ends. */
    boolean isReversed(int edge) {
        return (last(edge) & REVERSED) != 0;
    }

    int oneWay(int edge) {
        return (byte) last(edge);
    }

    int lengthDm(int edge) {
        return (int) (last(edge) >>> Integer.SIZE);
    }

    private long last(int edge) {
        return values[VALUES * edge + VALUES - 1];
    }
}
