package io.tailwatch.roads.distance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistancesTest {
    @Test
    void equalsDijkstraOnOddGraphs() {
        for (int seed = 0; seed < 300; seed++) {
            RoadGraph graph = TestGraphs.random(seed, 1 + seed % 2 * seed + seed % 11);
            assertBothTwinsExact(graph, StoredIndex.FULL_LABEL_BYTES, seed);
        }
    }

    @Test
    void equalsDijkstraBeyondTheNearTable() {
        for (int seed = 0; seed < 24; seed++) {
            assertBothTwinsExact(TestGraphs.random(seed, 2500), StoredIndex.FULL_LABEL_BYTES, seed);
        }
    }

    @Test
    void equalsDijkstraWhenFewLabelsAreFull() {
        for (int seed = 100; seed < 160; seed++) {
            assertBothTwinsExact(TestGraphs.random(seed, 900), 1L << (seed % 17), seed);
        }
    }

    @Test
    void equalsDijkstraOnACityWithMoreHubsThanTheTopOnes() {
        RoadGraph city = CityGenerator.generate(3 * Hubs.TOP, 1);
        assertBothTwinsExact(city, StoredIndex.FULL_LABEL_BYTES, 1);
        assertBothTwinsExact(city, 200_000, 2);
    }

    @Test
    void equalsDijkstraWhereEveryWayIsTied() {
        assertBothTwinsExact(TestGraphs.square(60, 0), StoredIndex.FULL_LABEL_BYTES, 1);
    }

    @Test
    void equalsDijkstraAroundOneJunctionOfManyRoads() {
        assertBothTwinsExact(TestGraphs.wheel(3000), StoredIndex.FULL_LABEL_BYTES, 1);
    }

    /** Paths stay on an edge for several ticks, which a batch looks up once. */
    @Test
    void batchesOfEveryLengthEqualSingleLookups() {
        for (int seed = 0; seed < 30; seed++) {
            RoadGraph graph = TestGraphs.random(seed, 10 + 30 * seed);
            Distances distances = RoadIndexes.build(graph).newDistances();
            SplittableRandom random = new SplittableRandom(seed);
            for (int count = 0; count < 300; count += 1 + random.nextInt(20)) {
                long[] points = lingering(graph, random, count);
                long[] others = lingering(graph, random, count);
                long[] found = new long[count];
                distances.between(points, 0, others, 0, count, found);
                long[] each = new long[count];
                distances.betweenEach(points, others, count, each);
                assertThat(each).as("seed %d", seed).isEqualTo(found);
                assertThat(found)
                        .as("seed %d", seed)
                        .isEqualTo(IntStream.range(0, count)
                                .mapToLong(i -> distances.between(points[i], others[i]))
                                .toArray());
            }
        }
    }

    private static long[] lingering(RoadGraph graph, SplittableRandom random, int count) {
        long[] points = new long[count];
        int edge = 0;
        for (int i = 0; i < count; i++) {
            edge = random.nextInt(5) == 0 ? random.nextInt(graph.edgeCount()) : edge;
            points[i] = TestGraphs.point(graph, random, edge);
        }
        return points;
    }

    private static void assertBothTwinsExact(RoadGraph graph, long fullLabelBytes, long seed) {
        MemoryStore store = new MemoryStore();
        StoredIndex.write(graph, fullLabelBytes, store);
        assertExact(new StoredIndex(graph, store.sections(), true), seed);
        assertExact(new StoredIndex(graph, store.sections(), false), seed);
    }

    static void assertExact(RoadIndex index, long seed) {
        RoadGraph graph = index.graph();
        SplittableRandom random = new SplittableRandom(seed);
        Distances distances = index.newDistances();
        long[] targets = IntStream.range(0, graph.edgeCount())
                .mapToLong(edge -> TestGraphs.point(graph, random, edge))
                .toArray();
        List<PlainDijkstra> truths = new ArrayList<>();
        long[] sources = new long[5];
        long[] found = new long[targets.length];
        for (int i = 0; i < sources.length; i++) {
            long source = TestGraphs.point(graph, random, random.nextInt(graph.edgeCount()));
            sources[i] = source;
            truths.add(new PlainDijkstra(graph, source));
            long[] expected = Arrays.stream(targets).map(truths.get(i)::to).toArray();
            distances.between(source, targets, targets.length, found);
            assertThat(found).as("one to many, seed %d", seed).isEqualTo(expected);
            Arrays.setAll(found, target -> distances.between(targets[target], source));
            assertThat(found).as("singly, seed %d", seed).isEqualTo(expected);
            long[] repeated = new long[targets.length];
            Arrays.fill(repeated, source);
            distances.nearWays(repeated, targets, targets.length, found);
            assertThat(IntStream.range(0, found.length).allMatch(target -> found[target] >= expected[target]))
                    .as("near ways, seed %d", seed)
                    .isTrue();
        }
        int[] picks = random.ints(targets.length + 1, 0, sources.length).toArray();
        long[] mixed = Arrays.stream(picks).mapToLong(pick -> sources[pick]).toArray();
        long[] expected = found.clone();
        Arrays.setAll(
                expected, i -> i < targets.length - 2 ? truths.get(picks[i + 1]).to(targets[i + 2]) : found[i]);
        distances.between(mixed, 1, targets, 2, Math.max(0, targets.length - 2), found);
        assertThat(found).as("pairwise, seed %d", seed).isEqualTo(expected);
        assertFieldExact(index, random);
    }

    private static void assertChainsHold(RoadIndex index, long[] path, long[] found, SplittableRandom random) {
        Distances distances = index.newDistances();
        ChainBounds chains = index.chains();
        for (int i = 0; i < Math.min(found.length, 10); i++) {
            int tick = random.nextInt(path.length);
            long point = TestGraphs.point(index.graph(), random, Point.edge(path[i % 3 == 0 ? 0 : tick]));
            long other = TestGraphs.point(index.graph(), random, Point.edge(found[i]));
            long distance = distances.between(point, other);
            if (chains.chainOf(point) != chains.chainOf(other)) {
                assertThat(chains.depth(point) + chains.depth(other)).isLessThanOrEqualTo(distance);
            }
        }
    }

    /** One memory serves paths that repeat, that shrink to some of their junctions, and that have nothing in common. */
    private static void assertFieldExact(RoadIndex index, SplittableRandom random) {
        Distances distances = index.newDistances();
        FieldMemory memory = new FieldMemory();
        for (int ticks : new int[] {60, 1, 200, 7}) {
            Field field = index.newField(ticks);
            long[] path = new long[ticks];
            for (int round = 0; round < 8; round++) {
                if (round % 4 == 0) {
                    System.arraycopy(lingering(index.graph(), random, ticks), 0, path, 0, ticks);
                } else if (round % 4 == 2) {
                    Arrays.fill(path, 0, ticks / 2, path[ticks / 2]);
                }
                field.centreOn(path, memory);
                long[] other = lingering(index.graph(), random, ticks);
                for (int i = 0; i < ticks && round == 0; i++) {
                    other[i] = TestGraphs.point(index.graph(), random, Point.edge(path[i]));
                }
                long[] others = Arrays.copyOf(other, 20 * ticks);
                System.arraycopy(lingering(index.graph(), random, ticks), 0, others, 19 * ticks, ticks);
                // The second path flickers between a few of the first one's last edges.
                for (int i = 0; i < ticks; i++) {
                    int edge = Point.edge(other[Math.max(0, ticks - 1 - random.nextInt(20))]);
                    others[ticks + i] = TestGraphs.point(index.graph(), random, edge);
                }
                long[] sums = new long[20];
                int[] terms = new int[others.length];
                field.fromEachTick(others, sums.length, sums, terms);
                for (int each : new int[] {0, 1, 19}) {
                    long[] expected = IntStream.range(0, ticks)
                            .mapToLong(i -> distances.between(path[i], others[each * ticks + i]))
                            .toArray();
                    assertThat(sums[each]).isEqualTo(Arrays.stream(expected).sum());
                    assertThat(Arrays.copyOfRange(terms, each * ticks, (each + 1) * ticks))
                            .isEqualTo(Arrays.stream(expected)
                                    .mapToInt(term -> Math.clamp(term, 0, Integer.MAX_VALUE))
                                    .toArray());
                }
                long[] points = round == 1 ? lingering(index.graph(), random, Field.BATCH) : other;
                long[] found = new long[points.length];
                int tick = random.nextInt(ticks);
                field.find(points, points.length);
                field.fromTick(tick, 0, points.length, found);
                assertThat(found)
                        .isEqualTo(Arrays.stream(points)
                                .map(point -> distances.between(path[tick], point))
                                .toArray());
                int count = ticks == 7 ? points.length : Math.min(3, points.length);
                assertChainsHold(index, path, points, random);
                field.fromAllTicks(count, found);
                for (int i = 0; i < count; i++) {
                    long point = points[i];
                    assertThat(found[i])
                            .isEqualTo(Arrays.stream(path)
                                    .map(own -> distances.between(point, own))
                                    .sum());
                }
            }
        }
    }
}
