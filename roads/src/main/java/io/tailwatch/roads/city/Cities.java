package io.tailwatch.roads.city;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The cities of any connected graph: connected streets where junctions are dense, with whatever can be
 * reached only through them. A graph with fewer than two is one city. The city with the most such streets comes first.
 */
public final class Cities {
    /** The city of a node on the roads between cities. */
    public static final int NONE = -1;

    /** Cells are about a kilometre each way in middle latitudes. */
    private static final double ROWS_PER_DEGREE = 100;

    private static final double COLUMNS_PER_DEGREE = 80;
    private static final long ROW = 1L << 32;
    private static final int JUNCTIONS_IN_A_DENSE_CELL = 12;
    private static final int LONGEST_STREET_DM = 50_000;
    private static final int FEWEST_NODES = 30;

    /** So there are at most 250. */
    private static final double LEAST_SHARE = 0.004;

    /** Land that stretches further than this is outside the {@link Walls}. */
    private static final int OUTLYING_METRES = 10_000;

    private final RoadGraph graph;
    private final int[] cityOf;
    private final int[] sizes;
    private final int[] centres;
    private final Walls walls;

    public Cities(RoadGraph graph) {
        this.graph = graph;
        cityOf = new int[graph.nodeCount()];
        LongSet builtUp = builtUpCells();
        List<int[]> cores = parts(node -> builtUp.contains(cellOf(node)), LONGEST_STREET_DM).stream()
                .filter(core -> core.length >= Math.max(FEWEST_NODES, LEAST_SHARE * cityOf.length))
                .sorted(Comparator.comparingInt(core -> -core.length))
                .toList();
        if (cores.isEmpty()) {
            cores = List.of(IntStream.range(0, cityOf.length).toArray());
        }
        Arrays.fill(cityOf, NONE);
        for (int city = 0; city < cores.size(); city++) {
            assign(cores.get(city), city);
        }
        List<int[]> lands = parts(node -> cityOf[node] == NONE, Integer.MAX_VALUE);
        lands.forEach(land -> assign(land, onlyCityBeside(land)));
        BitSet outlying = new BitSet();
        lands.stream().filter(this::isOutlying).flatMapToInt(Arrays::stream).forEach(outlying::set);
        walls = new Walls(graph, cores.size(), node -> outlying.get(node) ? NONE : cityOf[node]);
        centres = cores.stream().mapToInt(this::middleOf).toArray();
        sizes = new int[centres.length];
        Arrays.stream(cityOf).filter(city -> city != NONE).forEach(city -> sizes[city]++);
    }

    /** The dense cells and those round them, which takes in parks and ragged edges. */
    private LongSet builtUpCells() {
        Long2IntOpenHashMap junctions = new Long2IntOpenHashMap();
        LongSet builtUp = new LongOpenHashSet();
        for (int node = 0; node < graph.nodeCount(); node++) {
            boolean isJunction = graph.firstArc(node + 1) - graph.firstArc(node) > 2;
            if (isJunction && junctions.addTo(cellOf(node), 1) + 1 == JUNCTIONS_IN_A_DENSE_CELL) {
                for (int i = 0; i < 9; i++) {
                    builtUp.add(cellOf(node) + (i / 3 - 1) * ROW + (i % 3 - 1));
                }
            }
        }
        return builtUp;
    }

    private long cellOf(int node) {
        return (long) Math.floor(graph.lat(node) * ROWS_PER_DEGREE) * ROW
                + (long) Math.floor(graph.lon(node) * COLUMNS_PER_DEGREE);
    }

    /** The sets of these nodes that edges of at most this length connect. */
    private List<int[]> parts(IntPredicate within, int longestDm) {
        List<int[]> parts = new ArrayList<>();
        boolean[] seen = new boolean[graph.nodeCount()];
        for (int start = 0; start < seen.length; start++) {
            if (seen[start] || !within.test(start)) {
                continue;
            }
            seen[start] = true;
            IntArrayList part = IntArrayList.of(start);
            for (int i = 0; i < part.size(); i++) {
                int node = part.getInt(i);
                for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                    int head = graph.arcHead(arc);
                    if (!seen[head] && graph.lengthDm(graph.arcEdge(arc)) <= longestDm && within.test(head)) {
                        seen[head] = true;
                        part.add(head);
                    }
                }
            }
            parts.add(part.toIntArray());
        }
        return parts;
    }

    private void assign(int[] nodes, int city) {
        Arrays.stream(nodes).forEach(node -> cityOf[node] = city);
    }

    private int onlyCityBeside(int[] land) {
        int[] beside = Arrays.stream(land)
                .flatMap(node -> IntStream.range(graph.firstArc(node), graph.firstArc(node + 1)))
                .map(arc -> cityOf[graph.arcHead(arc)])
                .filter(city -> city != NONE)
                .distinct()
                .toArray();
        return beside.length == 1 ? beside[0] : NONE;
    }

    private boolean isOutlying(int[] land) {
        double lat = graph.lat(land[0]);
        double lon = graph.lon(land[0]);
        return Arrays.stream(land)
                .anyMatch(node -> Earth.metres(lat, lon, graph.lat(node), graph.lon(node)) > OUTLYING_METRES);
    }

    private int middleOf(int[] nodes) {
        double lat = Arrays.stream(nodes).mapToDouble(graph::lat).average().orElseThrow();
        double lon = Arrays.stream(nodes).mapToDouble(graph::lon).average().orElseThrow();
        int middle = nodes[0];
        double least = Double.MAX_VALUE;
        for (int node : nodes) {
            double metres = Earth.metres(lat, lon, graph.lat(node), graph.lon(node));
            if (metres < least) {
                least = metres;
                middle = node;
            }
        }
        return middle;
    }

    public int count() {
        return sizes.length;
    }

    /** From 0, or {@link #NONE}. */
    public int ofNode(int node) {
        return cityOf[node];
    }

    /** The city that holds both ends of the edge with this index, or {@link #NONE}. */
    public int ofEdge(int edge) {
        int city = cityOf[graph.from(edge)];
        return city == cityOf[graph.to(edge)] ? city : NONE;
    }

    public Walls walls() {
        return walls;
    }

    /** In nodes. */
    public int size(int city) {
        return sizes[city];
    }

    /** A node. */
    public int centre(int city) {
        return centres[city];
    }
}
