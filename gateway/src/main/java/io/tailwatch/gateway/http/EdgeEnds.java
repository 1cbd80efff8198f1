package io.tailwatch.gateway.http;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds an edge and its length by id. Checking a position is all cache misses: the graph's hash table and length column
 * take three in a row, where a table by id takes one. Most graphs number their edges densely; other ids use the graph.
 */
final class EdgeEnds {
    private final RoadGraph graph;
    private final long[] byId;

    EdgeEnds(RoadGraph graph) {
        this.graph = graph;
        int maxDenseId = IntStream.range(0, graph.edgeCount())
                .map(graph::edgeId)
                .filter(id -> id / 2 <= graph.edgeCount())
                .max()
                .orElse(-1);
        byId = new long[maxDenseId + 1];
        Arrays.setAll(byId, this::lookUp);
    }

    /** The {@link Point} at the edge's far end, or {@link Point#NONE} if there is no such edge. */
    long of(long edgeId) {
        return edgeId < byId.length ? byId[(int) edgeId] : lookUp(edgeId);
    }

    private long lookUp(long edgeId) {
        int edge = edgeId > Integer.MAX_VALUE ? -1 : graph.edgeIndex((int) edgeId);
        return edge < 0 ? Point.NONE : Point.of(edge, graph.lengthDm(edge));
    }
}
