package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/** Finds downtown and other places on any graph, by rank in road distance, so that they scale with it. */
final class Geography {
    static final double DOWNTOWN_SHARE = 0.02;

    private final RoadGraph graph;
    private final int[] downtownFirst;

    Geography(RoadGraph graph) {
        this.graph = graph;
        // The median is drawn to where streets are dense, and a few junk coordinates cannot move it.
        double lat = median(graph::lat);
        double lon = median(graph::lon);
        int centre = 0;
        for (int node = 1; node < graph.nodeCount(); node++) {
            if (squaredDegrees(graph, node, lat, lon) < squaredDegrees(graph, centre, lat, lon)) {
                centre = node;
            }
        }
        downtownFirst = new ShortestPaths(graph, centre).nearestFirst();
    }

    private double median(IntToDoubleFunction coordinate) {
        double[] values = new double[graph.nodeCount()];
        Arrays.setAll(values, coordinate);
        Arrays.sort(values);
        return values[values.length / 2];
    }

    static double squaredDegrees(RoadGraph graph, int node, double lat, double lon) {
        double north = graph.lat(node) - lat;
        double east = graph.lon(node) - lon;
        return north * north + east * east;
    }

    /** The node that has this share of all nodes nearer to downtown than itself. */
    int nodeAt(double share) {
        return downtownFirst[Math.min(downtownFirst.length - 1, (int) (share * downtownFirst.length))];
    }

    IntPredicate downtown() {
        BitSet nodes = new BitSet();
        Arrays.stream(downtownFirst, 0, (int) (DOWNTOWN_SHARE * downtownFirst.length))
                .forEach(nodes::set);
        return nodes::get;
    }

    /** The shortest ways to {@link #nodeAt} this share. */
    ShortestPaths waysTo(double share) {
        return new ShortestPaths(graph, nodeAt(share));
    }

    /** The shortest ways to the node that is farthest from the remotest one. */
    ShortestPaths waysToOtherEnd() {
        return new ShortestPaths(graph, waysTo(1).nearestFirst()[graph.nodeCount() - 1]);
    }

    /** Whether a node is among the given number nearest to the search's sources. */
    static IntPredicate nearest(ShortestPaths search, int count) {
        boolean[] near = new boolean[search.nearestFirst().length];
        Arrays.stream(search.nearestFirst()).limit(count).forEach(node -> near[node] = true);
        return node -> near[node];
    }
}
