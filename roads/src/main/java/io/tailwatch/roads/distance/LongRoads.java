package io.tailwatch.roads.distance;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Out along a long chain every distance to a landmark rises, so two points far out on two such roads would seem to be neighbours. But
 * any values will do as readings that change along an edge by at most its length. So on each long road some rise and the others
 * fall, in a pattern of its own.
 */
final class LongRoads {
    private static final int LONG_DM = 100_000;
    private static final int NONE = -1;

    private LongRoads() {}

    /** Takes and returns values by landmark and node. No landmark's greatest gets lower. */
    static int[][] tellApart(RoadGraph graph, Chains chains, long[][] distances) {
        int[] roadOf = new int[graph.nodeCount()];
        Arrays.setAll(roadOf, node -> roadOf(node, graph, chains));
        int[] rising = new int[chains.count()];
        for (int node = 0; node < roadOf.length; node++) {
            if (roadOf[node] != NONE && rising[roadOf[node]] == 0) {
                rising[roadOf[node]] = pattern(roadOf[node], node, distances);
            }
        }
        int[][] readings = new int[LANDMARKS][];
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            long[] own = distances[landmark];
            long[] values = new long[own.length];
            Arrays.setAll(values, node -> roadOf[node] == NONE ? -own[node] : Envelopes.UNREACHED);
            Envelopes.lower(graph, values);
            for (int node = 0; node < own.length; node++) {
                boolean falls = roadOf[node] != NONE && (rising[roadOf[node]] >> landmark & 1) == 0;
                values[node] = falls ? -values[node] : own[node];
            }
            var range = Arrays.stream(values).summaryStatistics();
            long lift = Math.max(-range.getMin(), Arrays.stream(own).max().orElse(0) - range.getMax());
            readings[landmark] = Arrays.stream(values)
                    .mapToInt(dm -> (int) Math.min(dm + lift, LandmarkTable.CAP))
                    .toArray();
        }
        return readings;
    }

    /** The long chain that has all of a node's edges. Node 0 is on none, so that some readings stay as they are. */
    private static int roadOf(int node, RoadGraph graph, Chains chains) {
        int first = graph.firstArc(node);
        int last = graph.firstArc(node + 1) - 1;
        if (node == 0 || last < first || last > first + 1) {
            return NONE;
        }
        int chain = chains.chainOf(graph.arcEdge(first));
        return chain == chains.chainOf(graph.arcEdge(last)) && chains.length(chain) > LONG_DM ? chain : NONE;
    }

    /**
     * A bit for each reading that rises. The farthest landmark's does, and the nearest's falls, which keeps lower bounds towards town
     * high.
     */
    private static int pattern(int chain, int node, long[][] distances) {
        int farthest = 0;
        int nearest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            farthest = distances[landmark][node] > distances[farthest][node] ? landmark : farthest;
            nearest = distances[landmark][node] < distances[nearest][node] ? landmark : nearest;
        }
        return (HashCommon.murmurHash3(chain) & ~(1 << nearest)) | 1 << farthest;
    }
}
