package io.tailwatch.roads.osm;

import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Cuts roads at the nodes that no car passes, by giving each side a node of its own. A barrier that is the only way to
 * some roads stays open: the cars that report from there have passed it, and their positions need a road.
 */
final class Barriers {
    /** A copy of a node has its id, with the copy's number in bits that OpenStreetMap is far from using. */
    private static final int COPY_SHIFT = 52;

    /** For each node, another of its connected part. Following these leads to one node for the whole part. */
    private final int[] linkedTo;

    private final RoadGraph graph;
    private final IntPredicate isBarrier;
    private final GraphBuilder cut = new GraphBuilder();

    /** How many copies each node has. */
    private final int[] copies;

    private Barriers(RoadGraph graph, IntPredicate isBarrier) {
        this.graph = graph;
        this.isBarrier = isBarrier;
        linkedTo = IntStream.range(0, graph.nodeCount()).toArray();
        copies = new int[graph.nodeCount()];
    }

    static RoadGraph cut(RoadGraph graph, IntPredicate isBarrier) {
        return new Barriers(graph, isBarrier).cut();
    }

    private RoadGraph cut() {
        for (int node = 0; node < graph.nodeCount(); node++) {
            cut.addNode(graph.nodeId(node), graph.lat(node), graph.lon(node));
        }
        // Open roads go first, so that a barrier is passed only where they leave no way round.
        IntPredicate atBarrier = edge -> isBarrier.test(graph.from(edge)) || isBarrier.test(graph.to(edge));
        IntStream.range(0, graph.edgeCount()).filter(atBarrier.negate()).forEach(this::add);
        IntStream.range(0, graph.edgeCount()).filter(atBarrier).forEach(this::add);
        return cut.build();
    }

    private void add(int edge) {
        int from = graph.from(edge);
        int to = graph.to(edge);
        if (part(from) != part(to)) {
            linkedTo[part(from)] = part(to);
        } else if (isBarrier.test(from)) {
            from = copy(from);
        } else if (isBarrier.test(to)) {
            to = copy(to);
        }
        cut.addEdge(graph.edgeId(edge), from, to, graph.lengthDm(edge), graph.oneWay(edge));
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
