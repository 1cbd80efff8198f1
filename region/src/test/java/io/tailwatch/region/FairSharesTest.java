package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.roads.city.CountryGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairSharesTest {
    private static final RoadGraph GRAPH = CountryGenerator.generate(6000, 1);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final Cities CITIES = new Cities(GRAPH);
    private static final Window WINDOW = new Window(12);
    private static final RegionMap MAP = RegionMap.even(1, new int[] {0});
    private static final int RIDERS = 300;

    private final Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, 12_000, RIDERS, 5);
    private final SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
    private final Oracle oracle = new Oracle(GRAPH, WINDOW.size());
    private final Map<Long, Integer> cityOf = new HashMap<>();
    private final List<Query> usual = IntStream.range(0, RIDERS)
            .mapToObj(id -> Query.of(id, traffic.riders()[id], 10))
            .toList();

    FairSharesTest() {
        PositionBatch batch = load(0);
        for (int i = 0; i < batch.size(); i++) {
            cityOf.put(batch.vehicles()[i], CITIES.ofEdge(GRAPH.edgeIndex(batch.edgeIds()[i])));
        }
    }

    private PositionBatch load(long tick) {
        PositionBatch batch = traffic.next(tick);
        oracle.add(batch);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(tick, WINDOW.epochOf(tick), MAP));
        return batch;
    }

    /** All are new, so that none is ahead for being warm. The time ends once every query that has to be served is. */
    private Map<Long, Result> searchUntilServed(List<Query> all, Predicate<Query> mustBeServed) {
        QuerySet set = new QuerySet(all);
        cluster.prepare(set, () -> true);
        load(1);
        Set<Long> awaited = all.stream().filter(mustBeServed).map(Query::id).collect(Collectors.toSet());
        WorkQueue workQueue = new WorkQueue();
        TickSearch search = cluster.region(0).search(set, List.of(), workQueue, Workers.INLINE);
        Map<Long, Result> results = new HashMap<>();
        while (!results.keySet().containsAll(awaited) && workQueue.size() > 0) {
            workQueue.work(() -> true, () -> true);
            search.results().forEach(result -> results.put(result.query(), result));
        }
        assertThat(results.keySet()).containsAll(awaited);
        return results;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aCitysSurgeWaitsForEveryQueryOfTheOthers(int troubled) {
        cluster.region(0).shareBy(new FairShares(CITIES, here -> here));
        List<Query> ofCity =
                usual.stream().filter(query -> isIn(query, troubled)).toList();
        List<Query> all = new ArrayList<>(usual);
        for (int i = 0; i < 2 * RIDERS; i++) {
            all.add(Query.of(all.size(), ofCity.get(i % ofCity.size()).rider(), 1 + i % 30));
        }

        Map<Long, Result> results = searchUntilServed(all, query -> !isIn(query, troubled));

        assertThat(results).hasSize(RIDERS - ofCity.size());
        results.values().stream()
                .limit(20)
                .forEach(result -> assertThat(result)
                        .hasToString(
                                oracle.answer(all.get((int) result.query()), 1).toString()));
    }

    @Test
    void aCityThatAsksTooMuchElsewhereWaitsHereToo() {
        cluster.region(0).shareBy(new FairShares(CITIES, here -> times(here, 1, 50)));

        assertThat(searchUntilServed(usual, query -> !isIn(query, 1)).keySet())
                .noneMatch(id -> isIn(usual.get(id.intValue()), 1));
    }

    @Test
    void aCityAtItsPeakDoesNotWaitForOneInFarWorseTrouble() {
        cluster.region(0).shareBy(new FairShares(CITIES, here -> times(times(here, 1, 50), 0, 4)));

        assertThat(searchUntilServed(usual, query -> isIn(query, 0)).keySet())
                .noneMatch(id -> isIn(usual.get(id.intValue()), 1));
    }

    private static long[] times(long[] demands, int city, int factor) {
        long[] raised = demands.clone();
        raised[city] *= factor;
        return raised;
    }

    private boolean isIn(Query query, int city) {
        return cityOf.getOrDefault(query.rider(), Cities.NONE) == city;
    }
}
