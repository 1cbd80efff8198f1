package io.tailwatch.roads;

import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The connected parts of a graph. */
public final class Components {
    private final RoadGraph graph;
    private final int[] partOf;
    private int count;
    private int largest;
    private int largestSize;

    public Components(RoadGraph graph) {
        this.graph = graph;
        partOf = new int[graph.nodeCount()];
        int[] queue = new int[graph.nodeCount()];
        for (int start = 0; start < partOf.length; start++) {
            if (partOf[start] == 0) {
                int size = flood(graph, start, ++count, queue);
                if (size > largestSize) {
                    largestSize = size;
                    largest = count;
                }
            }
        }
    }

    private int flood(RoadGraph graph, int start, int part, int[] queue) {
        partOf[start] = part;
        queue[0] = start;
        int size = 1;
        for (int i = 0; i < size; i++) {
            for (int arc = graph.firstArc(queue[i]); arc < graph.firstArc(queue[i] + 1); arc++) {
                int head = graph.arcHead(arc);
                if (partOf[head] == 0) {
                    partOf[head] = part;
                    queue[size++] = head;
                }
            }
        }
        return size;
    }

    public int count() {
        return count;
    }

    /** The number of nodes in the part that has the most. */
    public int largestSize() {
        return largestSize;
    }

    public boolean inLargest(int node) {
        return partOf[node] == largest;
    }

    /** The nodes of the largest part or, given a place, of the part whose roads come nearest to it. */
    public IntPredicate keep(@Nullable Fix around) {
        if (around == null) {
            return this::inLargest;
        }
        int nearest = IntStream.range(0, graph.edgeCount())
                .boxed()
                .min(Comparator.comparingDouble(edge -> metresTo(edge, around)))
                .orElseThrow();
        return node -> partOf[node] == partOf[graph.from(nearest)];
    }

    /** To the straight line between the edge's nodes, on a flat map that is centred on the place. */
    private double metresTo(int edge, Fix place) {
        int from = graph.from(edge);
        int to = graph.to(edge);
        double east = Earth.metresPerDegreeEast(place.lat());
        double x = Math.IEEEremainder(graph.lon(from) - place.lon(), 360) * east;
        double y = (graph.lat(from) - place.lat()) * Earth.METRES_PER_DEGREE;
        double alongX = Math.IEEEremainder(graph.lon(to) - graph.lon(from), 360) * east;
        double alongY = (graph.lat(to) - graph.lat(from)) * Earth.METRES_PER_DEGREE;
        double squaredLength = alongX * alongX + alongY * alongY;
        double share = squaredLength == 0 ? 0 : Math.clamp(-(x * alongX + y * alongY) / squaredLength, 0, 1);
        return Math.hypot(x + share * alongX, y + share * alongY);
    }
}
