package io.tailwatch.roads.city;

import static io.tailwatch.roads.city.Cities.NONE;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The edges inside each of the {@link Cities}, without its country roads, and the <em>gates</em> through which every way to them passes. */
public final class Walls {
    /** By edge, one more than its city. */
    private final byte[] cities;

    private final long[][] gates;

    /** Takes at most 255 cities. */
    Walls(RoadGraph graph, int count, IntUnaryOperator cityOfNode) {
        cities = new byte[graph.edgeCount()];
        LongArrayList[] found = new LongArrayList[1 + count];
        Arrays.setAll(found, _ -> new LongArrayList());
        for (int edge = 0; edge < cities.length; edge++) {
            int from = 1 + cityOfNode.applyAsInt(graph.from(edge));
            int to = 1 + cityOfNode.applyAsInt(graph.to(edge));
            if (from == to) {
                cities[edge] = (byte) from;
            } else {
                found[from].add(Point.of(edge, 0));
                found[to].add(Point.of(edge, graph.lengthDm(edge)));
            }
        }
        gates = Arrays.stream(found, 1, found.length)
                .map(LongArrayList::toLongArray)
                .toArray(long[][]::new);
    }

    public int count() {
        return gates.length;
    }

    /** The city that a point is inside, or {@link Cities#NONE}. */
    public int around(long point) {
        return Byte.toUnsignedInt(cities[Point.edge(point)]) - 1;
    }

    /** The same for all of some points. */
    public int around(long[] points) {
        int city = around(points[0]);
        int differs = 0;
        for (long point : points) {
            differs |= city ^ around(point);
        }
        return differs == 0 ? city : NONE;
    }

    /** Do not change the array. */
    public long[] gates(int city) {
        return gates[city];
    }
}
