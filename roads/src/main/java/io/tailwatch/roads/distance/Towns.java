package io.tailwatch.roads.distance;

import static io.tailwatch.roads.distance.Envelopes.UNREACHED;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Gives each town landmarks of its own. The ways from a country's landmarks enter a town by one or two motorways, so inside it they
 * give one or two readings over and over, which tell few of its points apart. Where a reading repeats an earlier one, it becomes the
 * distance from a node on another side of that town, plus a constant.
 *
 * <p>The last step is always {@link Envelopes#lower}, so the result changes along an edge by at most its length, whatever was chosen.
 */
final class Towns {
    /** So many pairs of nodes decide whether the new readings are better. */
    private static final int PAIRS = 4096;

    /** Lower bounds between towns get lower, so those within must rise by this factor. They do not in the districts of one city. */
    private static final double LEAST_GAIN = 1.025;

    /** In each round a town gives way to its neighbours. After the last, one may have another's reading in part of it. */
    private static final int MOST_ROUNDS = 5;

    private final RoadGraph graph;

    /** The nodes of each. */
    private final List<int[]> towns;

    private Towns(RoadGraph graph, Cities cities) {
        this.graph = graph;
        towns = IntStream.range(0, cities.count())
                .mapToObj(city -> IntStream.range(0, graph.nodeCount())
                        .filter(node -> cities.ofNode(node) == city)
                        .toArray())
                .toList();
    }

    /** Takes and returns values by landmark and node. The first landmark's stay as they are, and others may fall below 0. */
    static long[][] localise(RoadGraph graph, int[][] distances) {
        long[][] readings = Arrays.stream(distances).map(Towns::widen).toArray(long[][]::new);
        Cities cities = new Cities(graph);
        if (cities.count() == 1) {
            return readings;
        }
        Towns towns = new Towns(graph, cities);
        long[][] local = towns.propose(distances);
        return towns.sumOfLowerBounds(local) > LEAST_GAIN * towns.sumOfLowerBounds(readings) ? local : readings;
    }

    /** Between nodes of one town, which are the same in every call. */
    private long sumOfLowerBounds(long[][] readings) {
        SplittableRandom random = new SplittableRandom(1);
        long sum = 0;
        for (int[] town : towns) {
            for (long pairs = 1 + (long) PAIRS * town.length / graph.nodeCount(); pairs > 0; pairs--) {
                int one = town[random.nextInt(town.length)];
                int other = town[random.nextInt(town.length)];
                sum += Arrays.stream(readings)
                        .mapToLong(own -> Math.abs(own[one] - own[other]))
                        .max()
                        .orElseThrow();
            }
        }
        return sum;
    }

    private long[][] propose(int[][] distances) {
        long[][] shapes = new long[LANDMARKS][];
        long[] toNearest = unreached();
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            long[] shape = shape(distances[landmark], toNearest);
            shapes[landmark] = shape;
            for (int[] town : towns) {
                long atEntry = shape[least(town, node -> shape[node])];
                Arrays.stream(town).forEach(node -> toNearest[node] = Math.min(toNearest[node], shape[node] - atEntry));
            }
        }
        return IntStream.range(0, LANDMARKS)
                .parallel()
                .mapToObj(landmark -> join(shapes[landmark], distances[landmark]))
                .toArray(long[][]::new);
    }

    /** What a reading should be in each town, but for a constant. */
    private long[] shape(int[] distances, long[] toNearest) {
        List<int[]> changed = new ArrayList<>();
        long[] own = unreached();
        for (int[] town : towns) {
            int farthest = least(town, node -> -toNearest[node]);
            if (toNearest[least(town, node -> distances[node])] < toNearest[farthest] / 3) {
                own[farthest] = 0;
                changed.add(town);
            }
        }
        Envelopes.lower(graph, own);
        long[] shape = widen(distances);
        changed.stream().flatMapToInt(Arrays::stream).forEach(node -> shape[node] = own[node]);
        return shape;
    }

    /** Sets each town's shape as high as fits under the distances, so that towns stay nearly as far apart. */
    private long[] join(long[] shape, int[] distances) {
        long[] values = widen(distances);
        for (int round = 0; round < MOST_ROUNDS && fitUnder(shape, values); round++) {
            Envelopes.lower(graph, values);
        }
        return values;
    }

    /** Says whether any value fell. */
    private boolean fitUnder(long[] shape, long[] values) {
        boolean fell = false;
        for (int[] town : towns) {
            int tightest = least(town, node -> values[node] - shape[node]);
            long constant = values[tightest] - shape[tightest];
            for (int node : town) {
                fell |= shape[node] + constant < values[node];
                values[node] = shape[node] + constant;
            }
        }
        return fell;
    }

    private static long[] widen(int[] values) {
        return Arrays.stream(values).asLongStream().toArray();
    }

    private long[] unreached() {
        long[] values = new long[graph.nodeCount()];
        Arrays.fill(values, UNREACHED);
        return values;
    }

    private static int least(int[] nodes, IntToLongFunction value) {
        return Arrays.stream(nodes)
                .reduce((one, other) -> value.applyAsLong(other) < value.applyAsLong(one) ? other : one)
                .orElseThrow();
    }
}
