package io.tailwatch.roads.osm;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.StreetLabel;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Collects the roads that have a name or a route number, and spreads labels along them. */
final class NamedWays {
    private static final double METRES_APART = 200;

    private record Way(String name, long[] nodeIds, int rank) {}

    private final List<Way> ways = new ArrayList<>();

    void add(Map<String, String> tags, long[] nodeIds) {
        String name = tags.getOrDefault("name", tags.getOrDefault("ref", ""))
                .replaceAll("\\p{Cc}", " ")
                .strip();
        if (!name.isEmpty()) {
            ways.add(new Way(name, nodeIds, CarRoads.rank(tags)));
        }
    }

    /** On the roads that the graph has kept, the greatest first. */
    List<StreetLabel> labelsOn(RoadGraph graph) {
        Long2IntOpenHashMap nodeById = new Long2IntOpenHashMap(graph.nodeCount());
        nodeById.defaultReturnValue(-1);
        for (int node = 0; node < graph.nodeCount(); node++) {
            nodeById.put(graph.nodeId(node), node);
        }
        List<StreetLabel> labels = new ArrayList<>();
        ways.sort(Comparator.comparingInt(Way::rank));
        for (Way way : ways) {
            int[] nodes = Arrays.stream(way.nodeIds())
                    .mapToInt(id -> nodeById.get(id & Long.MAX_VALUE))
                    .toArray();
            spread(way.name(), graph, nodes, labels);
        }
        return labels;
    }

    private static void spread(String name, RoadGraph graph, int[] nodes, List<StreetLabel> labels) {
        double[] lengths = new double[Math.max(0, nodes.length - 1)];
        Arrays.setAll(lengths, i -> metres(graph, nodes[i], nodes[i + 1]));
        double total = Arrays.stream(lengths).sum();
        double step = total / Math.ceil(total / METRES_APART);
        double ahead = step / 2;
        for (int i = 0; i < lengths.length; i++) {
            for (; ahead < lengths[i]; ahead += step) {
                labels.add(label(name, graph, nodes[i], nodes[i + 1], ahead / lengths[i]));
            }
            ahead -= lengths[i];
        }
    }

    /** Zero for a piece that the graph lacks. */
    private static double metres(RoadGraph graph, int from, int to) {
        return from < 0 || to < 0 ? 0 : Earth.metres(graph.lat(from), graph.lon(from), graph.lat(to), graph.lon(to));
    }

    private static StreetLabel label(String name, RoadGraph graph, int from, int to, double share) {
        double north = graph.lat(to) - graph.lat(from);
        double east = graph.lon(to) - graph.lon(from);
        double lat = graph.lat(from) + share * north;
        double radians = Math.atan2(east * Earth.metresPerDegreeEast(lat), north * Earth.METRES_PER_DEGREE);
        return new StreetLabel(
                name,
                Earth.roundDegrees(lat),
                Earth.roundDegrees(graph.lon(from) + share * east),
                Math.floorMod(Math.round(Math.toDegrees(radians)), 360));
    }
}
