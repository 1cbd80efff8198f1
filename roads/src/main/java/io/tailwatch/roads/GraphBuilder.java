package io.tailwatch.roads;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Collects nodes and edges in any order, and numbers them so that neighbours on the map are neighbours in memory. */
public final class GraphBuilder {
    private final LongArrayList nodeIds = new LongArrayList();
    private final DoubleArrayList lats = new DoubleArrayList();
    private final DoubleArrayList lons = new DoubleArrayList();
    private final IntArrayList edgeIds = new IntArrayList();
    private final IntArrayList froms = new IntArrayList();
    private final IntArrayList tos = new IntArrayList();
    private final IntArrayList lengthsDm = new IntArrayList();
    private final IntArrayList oneWays = new IntArrayList();

    /** Returns the number by which {@link #addEdge} names this node. */
    public int addNode(long id, double lat, double lon) {
        nodeIds.add(id);
        lats.add(lat);
        lons.add(lon);
        return nodeIds.size() - 1;
    }

    public void addEdge(int id, int from, int to, int lengthDm) {
        addEdge(id, from, to, lengthDm, RoadGraph.TWO_WAY);
    }

    /** See {@link RoadGraph#oneWay}. */
    public void addEdge(int id, int from, int to, int lengthDm, int oneWay) {
        oneWays.add(oneWay);
        edgeIds.add(id);
        froms.add(from);
        tos.add(to);
        lengthsDm.add(lengthDm);
    }

    /** The great-circle distance between two added nodes. */
    public double straightMetres(int from, int to) {
        return Earth.metres(lats.getDouble(from), lons.getDouble(from), lats.getDouble(to), lons.getDouble(to));
    }

    double metresTo(int node, Fix place) {
        return Earth.metres(lats.getDouble(node), lons.getDouble(node), place.lat(), place.lon());
    }

    /** The kept nodes, with their ids, and the edges between them, with new ids counted from 0. */
    public static RoadGraph subgraph(RoadGraph graph, IntPredicate kept) {
        return part(graph, kept).build();
    }

    /** The same, still open for more. Nodes are added in the graph's order. */
    public static GraphBuilder part(RoadGraph graph, IntPredicate kept) {
        return part(graph, kept, false);
    }

    /** The graph of these nodes, whose edges keep their ids. */
    public static RoadGraph only(RoadGraph graph, IntPredicate kept) {
        return part(graph, kept, true).build();
    }

    private static GraphBuilder part(RoadGraph graph, IntPredicate kept, boolean keepsIds) {
        GraphBuilder part = new GraphBuilder();
        int[] added = new int[graph.nodeCount()];
        Arrays.setAll(
                added,
                node -> kept.test(node) ? part.addNode(graph.nodeId(node), graph.lat(node), graph.lon(node)) : -1);
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            int from = added[graph.from(edge)];
            int to = added[graph.to(edge)];
            if (from >= 0 && to >= 0) {
                part.addEdge(
                        keepsIds ? graph.edgeId(edge) : part.edgeCount(),
                        from,
                        to,
                        graph.lengthDm(edge),
                        graph.oneWay(edge));
            }
        }
        return part;
    }

    public int nodeCount() {
        return nodeIds.size();
    }

    public int edgeCount() {
        return edgeIds.size();
    }

    /**
     * The graph, with nodes along a Hilbert curve and edges in the order of their lower node. Ties keep the order in
     * which they were added, so a graph that is written out and read back keeps its numbering.
     */
    public RoadGraph build() {
        int[] nodeOrder = curveOrder();
        int nodeCount = nodeOrder.length;
        var nodes = new RoadGraph.Nodes(new long[nodeCount], new double[nodeCount], new double[nodeCount]);
        int[] indexOf = new int[nodeCount];
        for (int node = 0; node < nodeCount; node++) {
            int added = nodeOrder[node];
            indexOf[added] = node;
            nodes.ids()[node] = nodeIds.getLong(added);
            nodes.lats()[node] = lats.getDouble(added);
            nodes.lons()[node] = lons.getDouble(added);
        }
        int count = edgeCount();
        int[] edgeOrder = orderBy(count, added -> Math.min(indexOf[froms.getInt(added)], indexOf[tos.getInt(added)]));
        var edges =
                new RoadGraph.Edges(new int[count], new int[count], new int[count], new int[count], new byte[count]);
        for (int edge = 0; edge < count; edge++) {
            int added = edgeOrder[edge];
            edges.ids()[edge] = edgeIds.getInt(added);
            edges.from()[edge] = indexOf[froms.getInt(added)];
            edges.to()[edge] = indexOf[tos.getInt(added)];
            edges.lengthsDm()[edge] = lengthsDm.getInt(added);
            edges.oneWay()[edge] = (byte) oneWays.getInt(added);
        }
        return new RoadGraph(nodes, edges);
    }

    private int[] curveOrder() {
        var lat = lats.doubleStream().summaryStatistics();
        var lon = lons.doubleStream().summaryStatistics();
        double span = Math.max(1e-9, Math.max(lat.getMax() - lat.getMin(), lon.getMax() - lon.getMin()));
        double scale = ((1 << Hilbert.BITS) - 1) / span;
        return orderBy(
                nodeCount(),
                added -> Hilbert.key((int) ((lons.getDouble(added) - lon.getMin()) * scale), (int)
                        ((lats.getDouble(added) - lat.getMin()) * scale)));
    }

    /** The numbers below count, sorted by a key of at most 32 bits and then by themselves. */
    private static int[] orderBy(int count, IntToLongFunction key) {
        long[] keyed = new long[count];
        Arrays.parallelSetAll(keyed, i -> key.applyAsLong(i) << 31 | i);
        Arrays.parallelSort(keyed);
        return Arrays.stream(keyed).mapToInt(k -> (int) k & Integer.MAX_VALUE).toArray();
    }
}
