package io.tailwatch.roads;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/** Knows nodes by where they are, since tools renumber them. */
final class Places {
    private static final int NO_NODE = -1;
    private static final int SEVERAL_NODES = -2;

    private Places() {}

    /** Coordinates to seven decimals, as a number from 0 to 2^63 that rises northwards and then eastwards. */
    static long of(double lat, double lon) {
        return (Math.round(lat * 1e7) + 900_000_000) << 32 | (Math.round(lon * 1e7) + 1_800_000_000);
    }

    static long of(RoadGraph graph, int node) {
        return of(graph.lat(node), graph.lon(node));
    }

    /**
     * For each node of the earlier graph, the node that it has become, or a negative number. That is the one in its place.
     * An id counts only where places cannot tell: among several nodes in one place, and for a node that was nudged from
     * a place that is now empty to one that was.
     */
    static int[] successors(RoadGraph earlier, RoadGraph now) {
        Long2IntMap before = nodesByPlace(earlier);
        Long2IntMap after = nodesByPlace(now);
        Long2IntMap byId = new Long2IntOpenHashMap(now.nodeCount());
        IntStream.range(0, now.nodeCount()).forEach(node -> byId.put(now.nodeId(node), node));
        return IntStream.range(0, earlier.nodeCount())
                .map(old -> {
                    long place = of(earlier, old);
                    int there = after.get(place);
                    if (there >= 0 && before.get(place) >= 0) {
                        return there;
                    }
                    int named = byId.getOrDefault(earlier.nodeId(old), NO_NODE);
                    if (named == NO_NODE || of(now, named) == place) {
                        return named;
                    }
                    boolean nudged = there == NO_NODE
                            && !before.containsKey(of(now, named))
                            && Earth.metres(earlier.lat(old), earlier.lon(old), now.lat(named), now.lon(named))
                                    <= Snapper.REACH_METRES;
                    return nudged ? named : NO_NODE;
                })
                .toArray();
    }

    private static Long2IntMap nodesByPlace(RoadGraph graph) {
        Long2IntMap nodes = new Long2IntOpenHashMap(graph.nodeCount());
        nodes.defaultReturnValue(NO_NODE);
        for (int node = 0; node < graph.nodeCount(); node++) {
            nodes.mergeInt(of(graph, node), node, (_, _) -> SEVERAL_NODES);
        }
        return nodes;
    }
}
