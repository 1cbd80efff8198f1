package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;

/** Dijkstra's algorithm over a whole graph, from the nearest of some source nodes. */
public final class ShortestPaths {
    /** The edge that leads on from a source. */
    public static final int NO_EDGE = -1;

    private final long[] distancesDm;
    private final int[] homewardEdges;
    private final int[] nearestFirst;

    public ShortestPaths(RoadGraph graph, int... sources) {
        this(graph, sources, Long.MAX_VALUE);
    }

    /** Goes no further than the horizon, and gives that as the distance of all the nodes beyond. */
    public ShortestPaths(RoadGraph graph, int[] sources, long horizonDm) {
        distancesDm = new long[graph.nodeCount()];
        homewardEdges = new int[graph.nodeCount()];
        nearestFirst = new int[graph.nodeCount()];
        Arrays.fill(distancesDm, horizonDm);
        Arrays.fill(homewardEdges, NO_EDGE);
        Heap heap = new Heap();
        for (int source : Arrays.stream(sources).distinct().toArray()) {
            distancesDm[source] = 0;
            heap.push(0, source);
        }
        int settled = 0;
        while (heap.size > 0) {
            long distance = heap.keys[0];
            int node = heap.pop();
            if (distance > distancesDm[node]) {
                continue;
            }
            nearestFirst[settled++] = node;
            for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                int head = graph.arcHead(arc);
                long through = distance + graph.lengthDm(graph.arcEdge(arc));
                if (through < distancesDm[head]) {
                    distancesDm[head] = through;
                    homewardEdges[head] = graph.arcEdge(arc);
                    heap.push(through, head);
                }
            }
        }
        if (horizonDm == Long.MAX_VALUE && settled < graph.nodeCount()) {
            throw new IllegalArgumentException("the graph is not connected");
        }
    }

    /** By node, the distance to the nearest source. */
    public long[] distancesDm() {
        return distancesDm;
    }

    /** By node, the first edge of a shortest way to the nearest source. */
    public int[] homewardEdges() {
        return homewardEdges;
    }

    /** All nodes, each after every node on its way to a source. */
    public int[] nearestFirst() {
        return nearestFirst;
    }

    /** A binary heap of nodes by distance. A node that gets nearer is pushed again. */
    private static final class Heap {
        long[] keys = new long[64];
        int[] nodes = new int[64];
        int size;

        void push(long key, int node) {
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
                nodes = Arrays.copyOf(nodes, 2 * size);
            }
            int at = size++;
            while (at > 0 && keys[(at - 1) / 2] > key) {
                at = fill(at, (at - 1) / 2);
            }
            keys[at] = key;
            nodes[at] = node;
        }

        int pop() {
            int top = nodes[0];
            size--;
            int at = 0;
            while (2 * at + 1 < size) {
                int child = keys[2 * at + 2] < keys[2 * at + 1] ? 2 * at + 2 : 2 * at + 1;
                if (keys[child] >= keys[size]) {
                    break;
                }
                at = fill(at, child);
            }
            fill(at, size);
            return top;
        }

        /** Moves an entry into the hole, and returns the new hole. */
        private int fill(int hole, int from) {
            keys[hole] = keys[from];
            nodes[hole] = nodes[from];
            return from;
        }
    }
}
