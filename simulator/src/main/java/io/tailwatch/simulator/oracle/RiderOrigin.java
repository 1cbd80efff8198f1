package io.tailwatch.simulator.oracle;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.function.Function;

/** One of a rider's positions, with the distances from both ends of its edge to every node. */
public final class RiderOrigin {
    private final RoadGraph graph;
    private final int edge;
    private final long offset;
    private final long rest;
    private final long[] viaFrom;
    private final long[] viaTo;

    /** The search gives a node's distance to every node. */
    public RiderOrigin(RoadGraph graph, long point, Function<Integer, long[]> search) {
        this.graph = graph;
        edge = Point.edge(point);
        offset = Point.offset(point);
        rest = graph.lengthDm(edge) - offset;
        viaFrom = search.apply(graph.from(edge));
        viaTo = search.apply(graph.to(edge));
    }

    public long distanceTo(long point) {
        int otherEdge = Point.edge(point);
        long otherOffset = Point.offset(point);
        long round = Math.min(
                toNode(graph.from(otherEdge)) + otherOffset,
                toNode(graph.to(otherEdge)) + graph.lengthDm(otherEdge) - otherOffset);
        return otherEdge == edge ? Math.min(round, Math.abs(offset - otherOffset)) : round;
    }

    private long toNode(int node) {
        return Math.min(offset + viaFrom[node], rest + viaTo[node]);
    }
}
