package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of two regions, with costly riders, is stepped by hand through a tick. */
class OrderOfWorkTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(4000, 3);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final Window WINDOW = new Window(30);
    private static final int STANDING = 2000;
    private static final int CROWD = 6 * LocalQueries.MOST_USUAL_STARTS;
    private static final long TICK = 36;

    private final Traffic traffic = new Traffic(GRAPH, Scenario.FLICKER, 20_000, STANDING + CROWD, 5);
    private final SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
    private final Oracle oracle = new Oracle(GRAPH, WINDOW.size());
    private final List<Query> queries = IntStream.range(0, STANDING + CROWD)
            .mapToObj(id -> Query.of(id, traffic.riders()[id], 3))
            .toList();
    private final QuerySet standing = new QuerySet(queries.subList(0, STANDING));
    private final WorkQueue workQueue = new WorkQueue();

    OrderOfWorkTest() {
        for (long tick = 0; tick < TICK; tick++) {
            load(tick);
            if (tick >= WINDOW.size()) {
                cluster.search(standing);
                cluster.prepare(standing);
            }
        }
        load(TICK);
    }

    private void load(long tick) {
        PositionBatch batch = traffic.next(tick);
        oracle.add(batch);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(tick, WINDOW.epochOf(tick), RegionMap.even(1, new int[] {0, 1})));
    }

    private TickSearch begin(QuerySet wanted) {
        return cluster.region(0).search(wanted, List.of(), workQueue, Workers.INLINE);
    }

    /** How many results it still found by itself after its mean costly probe had left. */
    private double resultsAfterProbes() {
        TickSearch search = begin(standing);
        int probes = 0;
        long foundBefore = 0;
        while (workQueue.size() > 0) {
            workQueue.work(() -> true, () -> true);
            for (ProbeBatch batch : search.takeProbes()) {
                int costly = batch.merges().getFirst().costly ? batch.merges().size() : 0;
                probes += costly;
                foundBefore += (long) costly * search.results().size();
            }
        }
        assertThat(probes).isPositive();
        return search.results().size() - (double) foundBefore / probes;
    }

    @Test
    void costlyRidersThatProbeGoAheadOfCheaperOnesThatDoNotUnlessTheLastTickWasShortOfTime() {
        OrderOfWorkTest overloaded = new OrderOfWorkTest();
        overloaded.cluster.region(0).noteShortOfTime();

        assertThat(resultsAfterProbes()).isGreaterThan(1.5 * overloaded.resultsAfterProbes());
    }

    @Test
    void afterATickThatWasNotSearchedTheCheapestGoFirst() {
        OrderOfWorkTest behind = new OrderOfWorkTest();
        behind.load(TICK + 1);
        cluster.search(standing);
        load(TICK + 1);

        assertThat(resultsAfterProbes()).isGreaterThan(1.5 * behind.resultsAfterProbes());
    }

    @Test
    void onceTheHigherTiersHaveEndedTheFirstIsStillExactAndTheRestAreGivenUp() {
        TickSearch search = begin(new QuerySet(queries));
        workQueue.endHigherTiers();

        finish(search, workQueue);

        assertThat(workQueue.hasShed()).isTrue();
        assertOnlyTheCrowdLost(search);
    }

    @Test
    void aRegionThatHasEndedTheHigherTiersRepliesToTheirProbesWithoutAnswers() {
        TickSearch search = begin(new QuerySet(queries));
        WorkQueue ofOther = new WorkQueue();
        ofOther.endHigherTiers();

        finish(search, ofOther);

        assertThat(ofOther.hasShed()).isTrue();
        assertOnlyTheCrowdLost(search);
    }

    @Test
    void theOtherTeamsShareOutlastsTheHigherTiers() {
        workQueue.endHigherTiers();
        assertThat(searchAsOneOfTwoTeams().complete()).isTrue();
    }

    @Test
    void aRegionThatDropsItHasItsOwnAndIsNotShortOfTime() {
        workQueue.endSpareTiers();

        TickSearch search = searchAsOneOfTwoTeams();

        assertThat(search.hasShare()).isTrue();
        assertThat(search.results().size()).isBetween(search.size() * 2 / 5, search.size() * 3 / 5);
        assertThat(workQueue.hasShed()).isFalse();
    }

    private TickSearch searchAsOneOfTwoTeams() {
        cluster.region(0).putFirst(OwnShare.of(0, List.of(List.of(0, 1), List.of(2, 3))));
        TickSearch search = begin(standing);
        assertThat(search.hasShare()).isFalse();
        finish(search, new WorkQueue());
        return search;
    }

    private void finish(TickSearch search, WorkQueue ofOther) {
        while (search.hasWork()) {
            workQueue.finish(Workers.INLINE);
            for (ProbeBatch batch : search.takeProbes()) {
                ProbeAnswer answer = cluster.region(1).answer(batch.request(), ofOther);
                ofOther.finish(Workers.INLINE);
                assertThat(answer.reply).isDone();
                search.accept(batch, answer.reply.join());
            }
        }
    }

    private void assertOnlyTheCrowdLost(TickSearch search) {
        List<Result> found = search.results();
        assertThat(search.giveUp())
                .isNotEmpty()
                .hasSize(search.size() - found.size())
                .allMatch(result -> result.status() == Status.INCOMPLETE && result.query() >= STANDING);
        for (int i = 0; i < found.size(); i += 200) {
            Result result = found.get(i);
            assertThat(result)
                    .hasToString(oracle.answer(queries.get((int) result.query()), TICK)
                            .toString());
        }
    }
}
