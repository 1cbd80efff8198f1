package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeAnswerTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(1000, 3);

    /** With no key ticks, every query probes every region. */
    private static final Window WINDOW = new Window(1);

    private static final int RIDERS = 200;

    @Test
    void anAnswerThatIsCutShortFinishesTheQueriesThatItGotTo() {
        Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, 2000, RIDERS, 5);
        PositionBatch batch = traffic.next(0);
        Oracle oracle = new Oracle(GRAPH, WINDOW.size());
        oracle.add(batch);
        SteppedCluster cluster = new SteppedCluster(RoadIndexes.build(GRAPH), WINDOW);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(0, 0, RegionMap.even(1, new int[] {0, 1})));
        List<Query> queries = IntStream.range(0, RIDERS)
                .mapToObj(id -> Query.of(id, traffic.riders()[id], 3))
                .toList();
        WorkQueue ownSteps = new WorkQueue();
        TickSearch search = cluster.region(0).search(new QuerySet(queries), List.of(), ownSteps, Workers.INLINE);
        ownSteps.finish(Workers.INLINE);
        ProbeBatch probes = search.takeProbes().getFirst();

        WorkQueue elsewhere = new WorkQueue();
        ProbeAnswer answer = cluster.region(1).answer(probes.request(), elsewhere);
        elsewhere.work(() -> true, () -> true);
        assertThat(answer.reply).isNotDone();
        answer.cutShort();
        search.accept(probes, answer.reply.join());
        ownSteps.finish(Workers.INLINE);

        assertThat(search.complete()).isFalse();
        assertThat(search.results())
                .hasSize(WorkQueue.runLength(0))
                .allSatisfy(result -> assertThat(result)
                        .hasToString(oracle.answer(queries.get((int) result.query()), 0)
                                .toString()));
    }
}
