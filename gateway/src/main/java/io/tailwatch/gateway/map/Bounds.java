package io.tailwatch.gateway.map;

import io.tailwatch.roads.RoadGraph;
import java.util.stream.IntStream;

/** The extent of a graph, in degrees. */
public record Bounds(double south, double west, double north, double east) {
    public static Bounds of(RoadGraph graph) {
        var lats = IntStream.range(0, graph.nodeCount()).mapToDouble(graph::lat).summaryStatistics();
        var lons = IntStream.range(0, graph.nodeCount()).mapToDouble(graph::lon).summaryStatistics();
        return new Bounds(lats.getMin(), lons.getMin(), lats.getMax(), lons.getMax());
    }
}
