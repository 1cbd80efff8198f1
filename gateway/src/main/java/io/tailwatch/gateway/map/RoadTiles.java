package io.tailwatch.gateway.map;

import io.tailwatch.roads.RoadGraph;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Cuts a graph's roads into map tiles. A tile is one scan of the edges, so no index is built for the rare viewer. */
public final class RoadTiles {
    public static final int MAX_ZOOM = 20;

    private static final int FINEST_SIDE_BITS = Mercator.BITS - MAX_ZOOM;
    private static final int COARSEST_SIDE_BITS = 5;
    private static final int MAX_LINES = 160_000;

    /** Straight lines, each as x1, y1, x2, y2, in a tile that is {@code side} units wide. Ends may lie outside it. */
    public record Tile(int side, int[] lines) {}

    private record Line(int x1, int y1, int x2, int y2) {}

    private final RoadGraph graph;
    private final int[] xs;
    private final int[] ys;

    public RoadTiles(RoadGraph graph) {
        this.graph = graph;
        xs = IntStream.range(0, graph.nodeCount())
                .map(node -> Mercator.x(graph.lon(node)))
                .toArray();
        ys = IntStream.range(0, graph.nodeCount())
                .map(node -> Mercator.y(graph.lat(node)))
                .toArray();
    }

    /** Where roads are too many to tell apart, their ends are snapped to ever coarser grids until few lines differ. */
    public Tile tile(int zoom, int column, int row) {
        int tileBits = Mercator.BITS - zoom;
        int left = column << tileBits;
        int top = row << tileBits;
        int[] edges = IntStream.range(0, graph.edgeCount())
                .filter(edge -> overlaps(xs, edge, left, 1 << tileBits) && overlaps(ys, edge, top, 1 << tileBits))
                .toArray();
        for (int sideBits = FINEST_SIDE_BITS; ; sideBits--) {
            int shift = tileBits - sideBits;
            Set<Line> lines = new HashSet<>();
            for (int i = 0; i < edges.length && lines.size() <= MAX_LINES; i++) {
                int from = graph.from(edges[i]);
                int to = graph.to(edges[i]);
                Line line = new Line(
                        (xs[from] - left) >> shift,
                        (ys[from] - top) >> shift,
                        (xs[to] - left) >> shift,
                        (ys[to] - top) >> shift);
                if (line.x1 != line.x2 || line.y1 != line.y2) {
                    lines.add(line);
                }
            }
            if (lines.size() <= MAX_LINES || sideBits == COARSEST_SIDE_BITS) {
                return new Tile(
                        1 << sideBits,
                        lines.stream()
                                .flatMapToInt(line -> IntStream.of(line.x1, line.y1, line.x2, line.y2))
                                .toArray());
            }
        }
    }

    private boolean overlaps(int[] coordinates, int edge, int start, int length) {
        int from = coordinates[graph.from(edge)];
        int to = coordinates[graph.to(edge)];
        return Math.max(from, to) >= start && Math.min(from, to) - start <= length;
    }
}
