package io.tailwatch.gateway.map;

import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Shows a region map as a grid over the graph's bounds. Each cell stands for a path parked on one of its roads. */
public final class RegionGrid {
    public static final int NO_ROAD = -1;
    private static final int MAX_SIDE = 128;
    private static final int EDGES_PER_CELL = 8;

    private final long[][] keys;

    public RegionGrid(RoadIndex roads, Window window, Bounds bounds) {
        RoadGraph graph = roads.graph();
        PathKeys pathKeys = new PathKeys(window, roads.plane());
        int side = Math.clamp((long) Math.sqrt(graph.edgeCount() / (double) EDGES_PER_CELL), 1, MAX_SIDE);
        keys = new long[side][side];
        Stream.of(keys).forEach(row -> Arrays.fill(row, NO_ROAD));
        int left = Mercator.x(bounds.west());
        int top = Mercator.y(bounds.north());
        long width = Mercator.x(bounds.east()) - left + 1L;
        long height = Mercator.y(bounds.south()) - top + 1L;
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            int node = graph.from(edge);
            int row = (int) ((long) (Mercator.y(graph.lat(node)) - top) * side / height);
            int column = (int) ((long) (Mercator.x(graph.lon(node)) - left) * side / width);
            if (keys[row][column] == NO_ROAD) {
                keys[row][column] = pathKeys.key(roads.plane().locate(Point.of(edge, 0)));
            }
        }
    }

    /** Each cell's server or {@link #NO_ROAD}, in rows from north to south. */
    public int[][] owners(RegionMap map) {
        return Stream.of(keys)
                .map(row -> LongStream.of(row)
                        .mapToInt(key -> key == NO_ROAD ? NO_ROAD : map.owner(key, 0))
                        .toArray())
                .toArray(int[][]::new);
    }
}
