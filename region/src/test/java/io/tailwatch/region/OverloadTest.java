package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Ride;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rider that jumps and stays makes only its own query incomplete, however little time costly work is given. */
class OverloadTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(4000, 3);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final Window WINDOW = new Window(30);
    private static final int RIDERS = 6;
    private static final int K = 3;
    private static final long TELEPORTED = 1;
    private static final long JUMP_TICK = 90;

    /** For all riders together, in a tick with no time for costly work. */
    private static final long CHEAP_LOOKUPS = 3000;

    /** With no limit it would probe them all, and each would wake its forest to find matches from afar. */
    @Test
    void aNewQueryAloneInItsRegionProbesOnlyItsNeighbours() {
        Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, 8000, 1, 5);
        Query query = Query.of(0, traffic.riders()[0], K);
        PositionBatch batch = traffic.next(0);
        int at = new LongArrayList(batch.vehicles()).indexOf(query.rider());
        long key = new PathKeys(WINDOW, ROADS.plane())
                .key(ROADS.plane().locate(GRAPH.point(batch.edgeIds()[at], batch.offsetsDm()[at])));
        RegionMap even = RegionMap.even(1, IntStream.range(0, 64).toArray());
        TreeMap<Cut, Integer> owners = new TreeMap<>();
        IntStream.range(0, 64).forEach(range -> owners.put(even.start(range), even.owners()[range]));
        owners.put(new Cut(key, query.rider()), 64);
        owners.put(new Cut(key, query.rider() + 1), even.owner(key, query.rider()));
        SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(
                0, 0, RegionMap.of(1, IntStream.rangeClosed(0, 64).toArray(), owners)));
        Oracle oracle = new Oracle(GRAPH, WINDOW.size());
        oracle.add(batch);
        assertThat(cluster.search(new QuerySet(List.of(query))).get(0L))
                .hasToString(oracle.answer(query, 0).toString());
        assertThat(cluster.probes()).isBetween(1, 9);
    }

    /**
     * There is time for all costly queries while they are warm, but for few cold ones. The tick has half as much again as a warm
     * one takes. The search after the close may take all of that, or only half as much again as a warm search.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void costlyQueriesThatHaveGoneColdComeBack(boolean searchHasItsOwnLimit) {
        Traffic traffic = new Traffic(GRAPH, Scenario.FLICKER, 20_000, 4000, 5);
        QuerySet queries = new QuerySet(traffic.rides(100).stream()
                .filter(ride -> ride.hardship() == Ride.Hardship.FLICKER)
                .map(ride -> Query.of(ride.seat(), ride.rider(), 10))
                .toList());
        SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
        RegionMap map = RegionMap.even(1, new int[] {0});
        long warmSearch = 0;
        long warmTick = 0;
        long[] missed = new long[100];
        for (long tick = 0; tick < 100; tick++) {
            cluster.storeAndSeal(traffic.next(tick));
            cluster.load(new RegionView(tick, WINDOW.epochOf(tick), map));
            long before = cluster.lookups();
            long inAll = tick < 50 ? Long.MAX_VALUE : tick < 60 ? 0 : warmTick * 3 / 2;
            long allowed = searchHasItsOwnLimit && tick >= 60 ? warmSearch * 3 / 2 : inAll;
            missed[(int) tick] = cluster.search(queries, () -> cluster.lookups() - before < allowed).values().stream()
                    .filter(result -> result.status() == Status.INCOMPLETE)
                    .count();
            warmSearch += tick >= 40 && tick < 50 ? (cluster.lookups() - before) / 10 : 0;
            cluster.load(new RegionView(tick, WINDOW.epochOf(tick + 1), map));
            cluster.prepare(queries, () -> cluster.lookups() - before >= inAll);
            warmTick += tick >= 40 && tick < 50 ? (cluster.lookups() - before) / 10 : 0;
        }
        assertThat(missed[60]).as("just after the outage").isGreaterThan(missed[59] / 3);
        assertThat(Arrays.stream(missed, 65, 100).average().orElseThrow()).isLessThan(missed[59] / 10.0);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "3, 60"})
    void onlyTheCostlyQueryIsGivenUp(int regions, int percentOfCostlyWorkDone) {
        Traffic traffic = new Traffic(GRAPH, Scenario.TELEPORTS, 8000, RIDERS, 5);
        Oracle oracle = new Oracle(GRAPH, WINDOW.size());
        SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
        RegionMap map = RegionMap.even(1, IntStream.range(0, regions).toArray());
        List<Query> queries = IntStream.range(0, RIDERS)
                .mapToObj(id -> Query.of(id, traffic.riders()[id], K))
                .toList();
        QuerySet set = new QuerySet(queries);
        SplittableRandom random = new SplittableRandom(1);
        int givenUp = 0;
        for (long tick = 0; tick < JUMP_TICK + WINDOW.size() + 10; tick++) {
            PositionBatch batch = traffic.next(tick);
            oracle.add(batch);
            cluster.storeAndSeal(batch);
            if (tick < JUMP_TICK - 5) {
                continue;
            }
            boolean split = tick >= JUMP_TICK && tick < JUMP_TICK + WINDOW.size();
            long lookupsBefore = cluster.lookups();
            cluster.load(new RegionView(tick, WINDOW.epochOf(tick), map));
            Map<Long, Result> results =
                    cluster.search(set, () -> !split || random.nextInt(100) < percentOfCostlyWorkDone);
            cluster.load(new RegionView(tick, WINDOW.epochOf(tick + 1), map));
            cluster.prepare(set, () -> split && percentOfCostlyWorkDone == 0);
            if (tick < JUMP_TICK + WINDOW.size() && percentOfCostlyWorkDone == 0) {
                assertThat(cluster.lookups() - lookupsBefore).isLessThan(CHEAP_LOOKUPS);
            }
            for (Query query : queries) {
                Result result = results.get(query.id());
                boolean excused = split && query.id() == TELEPORTED;
                if (excused && tick == JUMP_TICK && percentOfCostlyWorkDone == 0) {
                    assertThat(result)
                            .as("it ranks as costly in the very tick of its jump")
                            .hasToString(Result.incomplete(query.id(), tick).toString());
                }
                if (excused && Result.incomplete(query.id(), tick).toString().equals(String.valueOf(result))) {
                    givenUp++;
                } else {
                    assertThat(result).hasToString(oracle.answer(query, tick).toString());
                }
            }
        }
        assertThat(givenUp).isPositive();
    }
}
