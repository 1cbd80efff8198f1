package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any number of regions, under maps that keep changing and servers that die in mid-handoff, equal the oracle. */
class RegionTest {
    private static final int VEHICLES = 160;
    private static final int RIDERS = 12;

    static Stream<Arguments> cases() {
        int[] windows = {1, 2, 7, 12, 14, 20, 30, 60, 60};
        int[] regions = {1, 2, 5, 9};
        return IntStream.range(0, 4 * Scenario.values().length)
                .mapToObj(seed -> Arguments.of(
                        seed,
                        List.of(Scenario.values()).get(seed / 4),
                        windows[seed % windows.length],
                        regions[seed % regions.length]));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void equalsTheOracle(int seed, Scenario scenario, int windowSize, int regionCount) {
        compare(seed, scenario, windowSize, regionCount, 2, UnaryOperator.identity());
    }

    /** An id passes from one measure to the other, too. */
    @ParameterizedTest
    @MethodSource("cases")
    void trailQueriesEqualTheOracle(int seed, Scenario scenario, int windowSize, int regionCount) {
        SplittableRandom random = new SplittableRandom(seed);
        compare(
                seed,
                scenario,
                windowSize,
                regionCount,
                4,
                query -> random.nextInt(4) == 0 ? query : query.by(Measure.TRAIL));
    }

    private static void compare(
            int seed, Scenario scenario, int windowSize, int regionCount, long windows, UnaryOperator<Query> measured) {
        SplittableRandom random = new SplittableRandom(seed);
        RoadGraph graph = seed % 3 == 0 ? OddGraphs.random(seed, 80) : CityGenerator.generate(1000, seed);
        RoadIndex roads = RoadIndexes.build(graph);
        Window window = new Window(windowSize);
        Traffic traffic = new Traffic(graph, scenario, VEHICLES, RIDERS, seed);
        Oracle oracle = new Oracle(graph, windowSize);
        SteppedCluster cluster = new SteppedCluster(roads, window);
        int[] servers = IntStream.range(0, regionCount).toArray();
        RegionMap map = RegionMap.even(1, servers);
        List<Query> queries = List.of();
        QuerySet set = QuerySet.EMPTY;
        RegionView planned = null;
        long start = seed % 2 == 0 ? 0 : 1_800_000_003L;
        for (long tick = start; tick < start + windows * windowSize + 25; tick++) {
            PositionBatch batch = withSilences(traffic.next(tick), windowSize);
            oracle.add(batch);
            cluster.storeAndSeal(batch);
            if (tick > start && (tick - start + seed) % 23 < seed % 12) {
                // The regions fall behind, and take several ticks in their next load.
                continue;
            }
            if (planned != null && planned.tick() <= tick) {
                map = planned.map();
                planned = null;
            }
            cluster.load(new RegionView(tick, window.epochOf(tick), map));
            assertExact(cluster.search(set), queries, oracle, tick);
            if (planned == null || random.nextInt(8) == 0) {
                long later = tick + random.nextInt(1, window.fetchTicks() + 1);
                RegionMap next =
                        random.nextBoolean() ? map : cutAtVehicles(2 * tick + 2, servers, batch, roads, window, random);
                planned = new RegionView(later, window.epochOf(later), next);
            }
            if (random.nextInt(6) > 0) {
                cluster.fetch(planned);
            }
            if (regionCount > 1 && random.nextInt(8) == 0) {
                int dead = random.nextInt(regionCount);
                cluster.kill(dead);
                planned = null;
                map = cutAtVehicles(
                        2 * tick + 3,
                        Arrays.stream(servers).filter(server -> server != dead).toArray(),
                        batch,
                        roads,
                        window,
                        random);
                cluster.load(new RegionView(tick, window.epochOf(tick), map));
                assertExact(cluster.search(set), queries, oracle, tick);
            }
            if (tick == start || random.nextInt(12) == 0) {
                queries = changed(queries, traffic.riders(), batch, measured, random);
                set = new QuerySet(queries);
            }
            if (random.nextInt(6) > 0) {
                cluster.prepare(set);
            }
        }
        assertThat(cluster.probes() > 0).isEqualTo(regionCount > 1);
    }

    /** Its slot and its query stay, but a new trip fills the whole path, key ticks included, with its first point. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRiderOnANewTripProbesRoundItsNewCentre(int eighth) {
        RoadGraph graph = CityGenerator.generate(1000, 1);
        RoadIndex roads = RoadIndexes.build(graph);
        Window window = new Window(60);
        PathKeys keys = new PathKeys(window, roads.plane());
        long[] byKey = IntStream.range(0, graph.edgeCount())
                .mapToObj(edge -> graph.point(graph.edgeId(edge), 0))
                .sorted(Comparator.comparingLong(point -> keyOfParked(point, keys)))
                .mapToLong(Long::longValue)
                .toArray();
        long oldPlace = byKey[eighth * byKey.length / 8];
        long newPlace = byKey[byKey.length / 2];
        // The rider comes back to region 0, beside a vehicle that the border leaves to region 1.
        long rider = 1;
        RegionMap map = RegionMap.of(
                1, new int[] {0, 1}, new TreeMap<>(Map.of(Cut.FIRST, 0, new Cut(keyOfParked(newPlace, keys), 3), 1)));
        long nextDoor = Arrays.stream(byKey)
                .filter(point -> keyOfParked(point, keys) < keyOfParked(newPlace, keys))
                .reduce(oldPlace, (_, later) -> later);
        List<Query> queries = List.of(Query.of(0, rider, 1));
        QuerySet set = new QuerySet(queries);
        Oracle oracle = new Oracle(graph, window.size());
        SteppedCluster cluster = new SteppedCluster(roads, window);
        for (long tick = 0; tick < 70; tick++) {
            Map<Long, Long> points = new TreeMap<>(Map.of(0L, oldPlace, 2L, nextDoor, 3L, newPlace));
            if (tick <= 3 || tick >= 65) {
                points.put(rider, tick <= 3 ? oldPlace : newPlace);
            }
            PositionBatch batch = new PositionBatch(
                    tick,
                    points.keySet().stream().mapToLong(Long::longValue).toArray(),
                    points.values().stream()
                            .mapToInt(point -> graph.edgeId(Point.edge(point)))
                            .toArray(),
                    points.values().stream().mapToInt(Point::offset).toArray());
            oracle.add(batch);
            cluster.storeAndSeal(batch);
            // One load takes the region from the old trip's last ticks to the new trip.
            if (tick < 63 || tick > 65) {
                cluster.load(new RegionView(tick, window.epochOf(tick), map));
                assertExact(cluster.search(set), queries, oracle, tick);
            }
        }
    }

    private static long keyOfParked(long point, PathKeys keys) {
        long[] parked = new long[keys.window().size()];
        Arrays.fill(parked, point);
        return keys.key(keys.centre(parked, 0, 0));
    }

    private static void assertExact(Map<Long, Result> results, List<Query> queries, Oracle oracle, long tick) {
        assertThat(queries.stream().map(Query::id).toList()).containsAll(results.keySet());
        for (Query query : queries) {
            assertThat(results.getOrDefault(query.id(), Result.noPath(query.id(), tick)))
                    .hasToString(oracle.answer(query, tick).toString());
        }
    }

    /** A third of the vehicles, riders too, fall silent for about a window at a time, so trips end and restart. */
    private static PositionBatch withSilences(PositionBatch batch, int window) {
        int[] kept = IntStream.range(0, batch.size())
                .filter(i -> {
                    long vehicle = batch.vehicles()[i];
                    return vehicle % 3 != 0
                            || Math.floorMod(batch.tick() + vehicle, window + 8) >= window - 2 + vehicle % 5;
                })
                .toArray();
        return new PositionBatch(
                batch.tick(),
                Arrays.stream(kept).mapToLong(i -> batch.vehicles()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.edgeIds()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.offsetsDm()[i]).toArray());
    }

    /** Replaces about half of the queries, under the same ids. */
    private static List<Query> changed(
            List<Query> old,
            long[] riders,
            PositionBatch batch,
            UnaryOperator<Query> measured,
            SplittableRandom random) {
        List<Query> queries = new ArrayList<>();
        for (int id = 0; id <= riders.length; id++) {
            int k = new int[] {1, 3, 10, 100}[random.nextInt(4)];
            List<Long> exclude = List.of(batch.vehicles()[random.nextInt(batch.size())]);
            Query fresh = new Query(
                    id, riders[random.nextInt(riders.length)], k, "feed", exclude, Query.AT_ONCE, Query.FOREVER);
            queries.add(old.isEmpty() || random.nextBoolean() ? measured.apply(fresh) : old.get(id));
        }
        return queries;
    }

    /** Cuts where vehicles are, so that borders run through the traffic and through parked crowds. */
    private static RegionMap cutAtVehicles(
            long number, int[] servers, PositionBatch batch, RoadIndex roads, Window window, SplittableRandom random) {
        PathKeys keys = new PathKeys(window, roads.plane());
        NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>(Map.of(Cut.FIRST, servers[0]));
        long[] parked = new long[window.size()];
        for (int range = 1; range < 3 * servers.length; range++) {
            int i = random.nextInt(batch.size());
            Arrays.fill(parked, roads.graph().point(batch.edgeIds()[i], batch.offsetsDm()[i]));
            long key = keys.key(keys.centre(parked, batch.tick(), window.epochOf(batch.tick())));
            ownerFrom.put(new Cut(key, batch.vehicles()[i]), servers[range % servers.length]);
        }
        return RegionMap.of(number, servers, ownerFrom);
    }
}
