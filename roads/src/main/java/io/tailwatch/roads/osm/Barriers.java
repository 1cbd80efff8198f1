package io.tailwatch.roads.osm;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Cuts roads at the nodes that no car passes, by giving each side a node of its own. A barrier that is the only way to
 * some roads stays open: the cars that report from there have passed it, and their positions need a road. One that is
 * drawn on a junction is meant for the side roads, so the main road runs through it.
 */
final class Barriers {
    /** A copy of a node has its id, with the copy's number in bits that OpenStreetMap is far from using. */
    private static final int COPY_SHIFT = 52;

    /** For each node, another of its connected part. Following these leads to one node for the whole part. */
    private final int[] linkedTo;

    private final RoadGraph graph;
    private final IntPredicate isBarrier;
    private final IntUnaryOperator rankOfId;
    private final GraphBuilder cut = new GraphBuilder();

    /** How many copies each node has. */
    private final int[] copies;

    private Barriers(RoadGraph graph, IntPredicate isBarrier, IntUnaryOperator rankOfId) {
        this.rankOfId = rankOfId;
        this.graph = graph;
        this.isBarrier = isBarrier;
        linkedTo = IntStream.range(0, graph.nodeCount()).toArray();
        copies = new int[graph.nodeCount()];
    }

    /** @param rankOfId for each edge's id, a number that is lower for greater roads */
    static RoadGraph cut(RoadGraph graph, IntPredicate isBarrier, IntUnaryOperator rankOfId) {
        return new Barriers(graph, isBarrier, rankOfId).cut();
    }

    private RoadGraph cut() {
        for (int node = 0; node < graph.nodeCount(); node++) {
            cut.addNode(graph.nodeId(node), graph.lat(node), graph.lon(node));
        }
        // Open roads go first, so that a barrier is passed only where they leave no way round.
        IntPredicate atBarrier = edge -> stops(graph.from(edge), edge) || stops(graph.to(edge), edge);
        IntStream.range(0, graph.edgeCount()).filter(atBarrier.negate()).forEach(this::add);
        // The edges' own order depends on the whole extract, and so would which barrier stays open.
        IntStream.range(0, graph.edgeCount())
                .filter(atBarrier)
                .boxed()
                .sorted(Comparator.comparingDouble(
                                (Integer edge) -> graph.lat(graph.from(edge)) + graph.lat(graph.to(edge)))
                        .thenComparingDouble(edge -> graph.lon(graph.from(edge)) + graph.lon(graph.to(edge))))
                .forEach(this::add);
        return cut.build();
    }

    private void add(int edge) {
        int from = graph.from(edge);
        int to = graph.to(edge);
        if (part(from) != part(to)) {
            linkedTo[part(from)] = part(to);
        } else if (stops(from, edge)) {
            from = copy(from);
        } else if (stops(to, edge)) {
            to = copy(to);
        }
        cut.addEdge(graph.edgeId(edge), from, to, graph.lengthDm(edge), graph.oneWay(edge));
    }

    private boolean stops(int node, int edge) {
        return isBarrier.test(node) && !mainRoadAt(node).contains(edge);
    }

    /** At a junction, the two edges of the greatest roads, and among equals the straightest. */
    private List<Integer> mainRoadAt(int node) {
        int first = graph.firstArc(node);
        int end = graph.firstArc(node + 1);
        if (IntStream.range(first, end).map(graph::arcHead).distinct().count() <= 2) {
            return List.of();
        }
        record Arcs(int one, int other) {}
        return IntStream.range(first, end)
                .boxed()
                .flatMap(one -> IntStream.range(one + 1, end).mapToObj(other -> new Arcs(one, other)))
                .min(Comparator.comparingInt((Arcs arcs) -> rank(arcs.one) + rank(arcs.other))
                        .thenComparingDouble(arcs -> Math.cos(direction(node, arcs.one) - direction(node, arcs.other))))
                .map(arcs -> List.of(graph.arcEdge(arcs.one), graph.arcEdge(arcs.other)))
                .orElseThrow();
    }

    private int rank(int arc) {
        return rankOfId.applyAsInt(graph.edgeId(graph.arcEdge(arc)));
    }

    private double direction(int node, int arc) {
        int head = graph.arcHead(arc);
        return Math.atan2(
                (graph.lon(head) - graph.lon(node)) * Earth.metresPerDegreeEast(graph.lat(node)),
                (graph.lat(head) - graph.lat(node)) * Earth.METRES_PER_DEGREE);
    }

    private int copy(int node) {
        return cut.addNode(
                graph.nodeId(node) ^ ((long) ++copies[node] << COPY_SHIFT), graph.lat(node), graph.lon(node));
    }

    private int part(int node) {
        int at = node;
        while (linkedTo[at] != at) {
            linkedTo[at] = linkedTo[linkedTo[at]];
            at = linkedTo[at];
        }
        return at;
    }
}
