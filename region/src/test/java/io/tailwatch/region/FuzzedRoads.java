package io.tailwatch.region;

import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.OddGraphs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A graph, its index, and distances by Dijkstra that owe nothing to the index. */
final class FuzzedRoads {
    static final List<String> KINDS = List.of(
            "grid", "city", "odd", "towns", "line", "country-roads", "long-blocks", "wide", "towns", "vast", "odd");

    final RoadGraph graph;
    final RoadIndex index;
    private final int[] from;
    private final int[] to;
    private final int[] lengths;
    private final long[][] rows;

    FuzzedRoads(String kind, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        graph = switch (kind) {
            case "grid" -> towns(1, 24, 1000, random);
            case "long-blocks" -> towns(1, 20, random.nextInt(3000, 30_000), random);
            case "line" -> line(random.nextInt(2, 200), 1 << random.nextInt(6, 16), 0, random);
            case "wide" -> line(random.nextInt(20, 200), 1500, 1 << random.nextInt(20, 26), random);
            case "vast" -> line(random.nextInt(3, 40), 1 << random.nextInt(22, 31), 0, random);
            case "city" -> CityGenerator.generate(random.nextInt(300, 1500), seed);
            case "odd" -> OddGraphs.random(seed, random.nextInt(20, 700));
            case "towns" -> towns(random.nextInt(2, 6), 12, 0, random);
            default -> CountryRoads.around(CityGenerator.generate(400, seed), random.nextInt(2, 12), seed);
        };
        index = RoadIndexes.build(graph);
        from = IntStream.range(0, graph.edgeCount()).map(graph::from).toArray();
        to = IntStream.range(0, graph.edgeCount()).map(graph::to).toArray();
        lengths = IntStream.range(0, graph.edgeCount()).map(graph::lengthDm).toArray();
        rows = new long[graph.nodeCount()][];
    }

    /** Square towns, joined by a few long roads. Blocks of 0 have any length. */
    private static RoadGraph towns(int count, int side, int blockDm, SplittableRandom random) {
        GraphBuilder builder = new GraphBuilder();
        double step = Math.max(blockDm, 1000) / 1.112e6;
        int edges = 0;
        for (int town = 0; town < count; town++) {
            double lat = 0.2 * town;
            double lon = random.nextDouble(0.4);
            for (int at = 0; at < side * side; at++) {
                int node = builder.addNode(
                        (long) town * side * side + at, lat + Math.floorDiv(at, side) * step, lon + (at % side) * step);
                for (int other : new int[] {at % side > 0 ? node - 1 : -1, at >= side ? node - side : -1}) {
                    if (other >= 0) {
                        builder.addEdge(edges++, other, node, blockDm > 0 ? blockDm : random.nextInt(1000, 1600));
                    }
                }
            }
            for (int road = town == 0 ? 0 : random.nextInt(1, 4); road > 0; road--) {
                int one = random.nextInt(town * side * side);
                int other = town * side * side + random.nextInt(side * side);
                builder.addEdge(
                        edges++, one, other, (int) (builder.straightMetres(one, other) * random.nextDouble(10, 14)));
            }
        }
        return builder.build();
    }

    /** One road with side roads, perhaps a ring, on which every lower bound is tight. Its last edge may be very long. */
    private static RoadGraph line(int count, int blockDm, int lastDm, SplittableRandom random) {
        GraphBuilder builder = new GraphBuilder();
        double lon = -170;
        int edges = 0;
        for (int at = 0, last = builder.addNode(0, 0, lon); at < count; at++) {
            int length = at == count - 1 && lastDm > 0 ? lastDm : random.nextInt(blockDm / 2, blockDm);
            lon = Math.min(179, lon + length / 1.11195e6);
            int node = builder.addNode(2L * at + 1, 0, lon);
            builder.addEdge(edges++, last, node, length);
            if (random.nextBoolean()) {
                builder.addEdge(edges++, node, builder.addNode(2L * at + 2, 0.0001, lon), 112);
            }
            if (at == count - 2 && random.nextInt(4) == 0) {
                builder.addEdge(edges++, node, 0, blockDm);
            }
            last = node;
        }
        return builder.build();
    }

    long between(long one, long other) {
        int a = Point.edge(one);
        int b = Point.edge(other);
        long x = Point.offset(one);
        long y = Point.offset(other);
        long[] first = row(from[a]);
        long[] last = row(to[a]);
        long least = Math.min(
                x + Math.min(first[from[b]] + y, first[to[b]] + lengths[b] - y),
                lengths[a] - x + Math.min(last[from[b]] + y, last[to[b]] + lengths[b] - y));
        return a == b ? Math.min(least, Math.abs(x - y)) : least;
    }

    private long[] row(int source) {
        if (rows[source] == null) {
            long[] row = new long[rows.length];
            rows[source] = row;
            Arrays.fill(row, -1);
            PriorityQueue<long[]> queue = new PriorityQueue<>(Comparator.comparingLong(entry -> entry[0]));
            for (long[] next = {0, source}; next != null; next = queue.poll()) {
                int node = (int) next[1];
                if (row[node] < 0) {
                    row[node] = next[0];
                    for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                        queue.add(new long[] {next[0] + lengths[graph.arcEdge(arc)], graph.arcHead(arc)});
                    }
                }
            }
        }
        return rows[source];
    }

    long anywhere(SplittableRandom random) {
        int edge = random.nextInt(lengths.length);
        int ends = random.nextInt(8);
        return Point.of(edge, ends == 0 ? 0 : ends == 1 ? lengths[edge] : (int) random.nextLong(lengths[edge] + 1L));
    }

    /** A point at most so far away. The sign is the direction along the first edge, and the heading takes it along the last. */
    long drive(long point, long dm, SplittableRandom random, int[] heading) {
        int edge = Point.edge(point);
        long at = Point.offset(point) + dm;
        for (int turns = 0; (at < 0 || at > lengths[edge]) && turns < 20; turns++) {
            int node = at < 0 ? from[edge] : to[edge];
            long rest = at < 0 ? -at : at - lengths[edge];
            edge = graph.arcEdge(random.nextInt(graph.firstArc(node), graph.firstArc(node + 1)));
            heading[0] = from[edge] == node ? 1 : -1;
            at = heading[0] > 0 ? rest : lengths[edge] - rest;
        }
        return Point.of(edge, Math.clamp(at, 0, lengths[edge]));
    }
}
