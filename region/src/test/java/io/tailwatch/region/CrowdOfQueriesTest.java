package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrowdOfQueriesTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(4000, 3);
    private static final Window WINDOW = new Window(30);
    private static final int STANDING = 300;
    private static final int CROWD = 3 * LocalQueries.MOST_USUAL_STARTS;
    private static final long FIRST = 35;
    private static final long LAST = FIRST + LocalQuery.CROWD_TICKS + 1;

    @Test
    void aCrowdThatThereWasNoTimeForStaysBehind() {
        LocalQuery unsearched = new LocalQuery(Query.of(1, 2, 3), 0, FIRST, WINDOW.size());
        unsearched.joinCrowd();
        Watches watches = new Watches(new PredictingEngine(RoadIndexes.build(GRAPH), WINDOW));

        assertThat(unsearched.rankAt(watches, LAST, true))
                .isGreaterThan(WorkQueue.costlyRank(Long.MAX_VALUE, Long.MAX_VALUE));
    }

    @Test
    void theUsualStartsOfALargeRegionAreNoCrowd() {
        int standing = 35_000;
        int all = standing + standing / 50;
        Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, all, all, 5);
        long[] riders = traffic.riders();
        List<Query> queries = IntStream.range(0, all)
                .mapToObj(id -> Query.of(id, riders[id], 1))
                .toList();
        SteppedCluster cluster = new SteppedCluster(RoadIndexes.build(GRAPH), WINDOW);
        cluster.storeAndSeal(traffic.next(0));
        cluster.load(new RegionView(0, 0, RegionMap.even(1, new int[] {0})));
        cluster.prepare(new QuerySet(queries.subList(0, standing)), () -> true);

        WorkQueue workQueue = new WorkQueue();
        workQueue.endHigherTiers();
        TickSearch search = cluster.region(0).search(new QuerySet(queries), List.of(), workQueue, Workers.INLINE);
        workQueue.finish(Workers.INLINE);

        assertThat(search.results().size()).isEqualTo(all);
    }

    @Test
    void aCrowdWaitsForEvenTheCostliestOfThoseBeforeItAndIsExactFromItsFirstTickToItsLast() {
        Traffic traffic = new Traffic(GRAPH, Scenario.FLICKER, 6000, STANDING + CROWD, 5);
        List<Query> queries = IntStream.range(0, STANDING + CROWD)
                .mapToObj(id -> new Query(
                        id,
                        traffic.riders()[id],
                        3,
                        "a",
                        List.of(),
                        id < STANDING ? 0 : FIRST,
                        id < STANDING ? Query.FOREVER : LAST))
                .toList();
        LongFunction<QuerySet> sets = QuerySet.byTick(queries);
        SteppedCluster cluster = new SteppedCluster(RoadIndexes.build(GRAPH), WINDOW);
        Oracle oracle = new Oracle(GRAPH, WINDOW.size());

        for (long tick = 0; tick <= LAST + 1; tick++) {
            PositionBatch batch = traffic.next(tick);
            oracle.add(batch);
            cluster.storeAndSeal(batch);
            cluster.load(new RegionView(tick, WINDOW.epochOf(tick), RegionMap.even(1, new int[] {0})));
            List<Result> inOrderFound =
                    DirectSearch.of(cluster.region(0), cluster::region, sets.apply(tick), Workers.INLINE);
            cluster.prepare(sets.apply(tick + 1));

            assertThat(inOrderFound).hasSize(tick >= FIRST && tick <= LAST ? STANDING + CROWD : STANDING);
            if (tick == FIRST || tick == LAST) {
                assertThat(inOrderFound.stream()
                                .skip(STANDING + LocalQueries.usualStarts(STANDING))
                                .allMatch(result -> result.query() >= STANDING))
                        .as("the crowd comes last at tick %d", tick)
                        .isEqualTo(tick == FIRST);
            }
            if (tick == FIRST || tick >= LAST) {
                for (int i = 0; i < inOrderFound.size(); i += 150) {
                    Result result = inOrderFound.get(i);
                    assertThat(result)
                            .hasToString(oracle.answer(queries.get((int) result.query()), tick)
                                    .toString());
                }
            }
        }
    }
}
