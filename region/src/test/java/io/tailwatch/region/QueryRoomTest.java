package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Measure;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryRoomTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(1000, 3);

    /** With no key ticks, every query probes every region. */
    private static final Window WINDOW = new Window(1);

    private static final int RIDERS = 200;
    private static final int K = 3;

    private final Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, 2000, RIDERS, 5);
    private final Oracle oracle = new Oracle(GRAPH, WINDOW.size());
    private final SteppedCluster cluster = new SteppedCluster(RoadIndexes.build(GRAPH), WINDOW);
    private final List<Query> queries = IntStream.range(0, RIDERS)
            .mapToObj(id -> Query.of(id, traffic.riders()[id], K))
            .toList();
    private long tick = -1;

    private void load(int... servers) {
        PositionBatch batch = traffic.next(++tick);
        oracle.add(batch);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(tick, WINDOW.epochOf(tick), RegionMap.even(1, servers)));
    }

    private TickSearch search(List<Query> wanted) {
        WorkQueue steps = new WorkQueue();
        TickSearch search = cluster.region(0).search(new QuerySet(wanted), List.of(), steps, Workers.INLINE);
        steps.finish(Workers.INLINE);
        return search;
    }

    private void assertExact(Collection<Result> results, int count) {
        assertThat(results)
                .hasSize(count)
                .allSatisfy(result -> assertThat(result)
                        .hasToString(oracle.answer(queries.get((int) result.query()), tick)
                                .toString()));
    }

    @Test
    void probesBeyondTheRoomForWatchesAreAnsweredAndLeaveNothing() {
        int guests = 10;
        var room = new QueryRoom(4L * guests * PredictingEngine.EMPTY_WATCH_BYTES, 1 << 30);
        for (int i = 0; i < 4; i++) {
            load(0, 1, 2);
            IntStream.range(0, 3).forEach(server -> cluster.region(server).keepWithin(room));
            cluster.prepare(new QuerySet(List.of()));
            assertExact(cluster.search(new QuerySet(queries)).values(), RIDERS);
        }
        // Without the limit each of the three has one for every query.
        assertThat(IntStream.range(0, 3)
                        .map(server -> cluster.region(server).watchCount())
                        .sum())
                .isLessThanOrEqualTo(2 * RIDERS + 3 * guests);
    }

    @Test
    void aRegionThatLacksRoomForAQueryDoesNotSayThatItsRiderIsAbsent() {
        load(0);
        cluster.region(0).keepWithin(new QueryRoom(1 << 20, 150 * QueryRoom.ownBytes(WINDOW.size(), K)));
        for (int i = 0; i < 2; i++) {
            TickSearch crowded = search(queries);
            assertExact(crowded.results(), 150);
            assertThat(crowded.isWhole()).isFalse();
            load(0);
        }

        for (List<Query> fitting : List.of(queries.subList(50, 200), queries.subList(0, 150))) {
            TickSearch whole = search(fitting);
            assertExact(whole.results(), 150);
            assertThat(whole.isWhole()).isTrue();
            load(0);
        }
    }

    @Test
    void probesWaitForAnswersOnlyFromTheirOwnRegionAndKind() {
        List<ProbeBatch> sent = new ArrayList<>();
        ProbeBatch first = batch(1, 0);
        ProbeWindows windows = new ProbeWindows(4 * 2L * first.bytes(), 3, sent::add);
        List<ProbeBatch> costly = List.of(batch(1, 9), batch(1, 9), batch(1, 9), batch(1, 9));
        ProbeBatch elsewhere = batch(2, 9);

        costly.forEach(windows::add);
        windows.add(first);
        windows.add(elsewhere);
        assertThat(sent).containsExactly(costly.get(0), costly.get(1), first, elsewhere);

        sent.clear();
        windows.answered(first);
        windows.answered(costly.get(1));
        assertThat(sent).containsExactly(costly.get(2));
    }

    private static ProbeBatch batch(int server, long extraNanos) {
        var probe = new Probe(1, 0, extraNanos, Measure.SAME_TICK, K, new long[] {1}, 100, new long[] {0});
        return new ProbeBatch(server, List.of(new PendingMerge(0, probe, new int[] {server})));
    }
}
