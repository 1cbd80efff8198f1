package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import io.tailwatch.tools.Faults;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No part sees all vehicles, yet together they must catch whatever one oracle would. */
class SplitRunTest {
    private static final int PARTS = 3;
    private static final int WINDOW = 3;
    private static final long FIRST = 100;
    private static final RoadGraph GRAPH = OddGraphs.random(1, 40);

    private static Workload workload(int index) {
        return new Workload(
                Scenario.STEADY,
                WrongPlace.of(1),
                1,
                400,
                10,
                10,
                0,
                4,
                100,
                10,
                0,
                0,
                0,
                Workload.ANY_CITY,
                false,
                64,
                new BenchPart(index, PARTS, 1),
                Measure.SAME_TICK,
                false,
                Reports.EDGES);
    }

    /** The faults that one part finds in a cluster which does this to the last part's positions. */
    private static long faults(int index, UnaryOperator<PositionBatch> damage) {
        List<PartTraffic> parts = IntStream.range(0, PARTS)
                .mapToObj(i -> workload(i).newTraffic(GRAPH))
                .toList();
        QueryPlan plan = new QueryPlan(workload(index), parts.get(index), FIRST);
        Oracle cluster = new Oracle(GRAPH, WINDOW);
        SentPositions sent = new SentPositions(workload(index).part());
        Samples samples = new Samples(plan, 64, 1);
        for (long tick = FIRST; tick <= plan.lastTick(); tick++) {
            for (int i = 0; i < PARTS; i++) {
                PositionBatch batch = parts.get(i).next(tick);
                if (i == index) {
                    sent.generated(batch);
                }
                cluster.add(i == PARTS - 1 ? damage.apply(batch) : batch);
            }
            for (Query query : plan.queries()) {
                samples.received(new FeedEvent(tick, 0, List.of(cluster.answer(query, tick))));
            }
        }
        Faults faults = new Faults();
        List<Result> chosen = samples.choose(_ -> true, List.of());
        assertThat(chosen).hasSize(64);
        new SampleCheck(plan, GRAPH, WINDOW, faults)
                .run(chosen, workload(index).newTraffic(GRAPH)::next, sent::accepted);
        return faults.count();
    }

    @Test
    void rightAnswersPassInEveryPart() {
        IntStream.range(0, PARTS)
                .forEach(index -> assertThat(faults(index, batch -> batch)).isZero());
    }

    @Test
    void aPartFindsItsOwnVehiclesMissingOrMisplaced() {
        assertThat(faults(PARTS - 1, batch -> batch.slice(0, 0))).isPositive();
        assertThat(faults(
                        PARTS - 1,
                        batch -> new PositionBatch(
                                batch.tick(), batch.vehicles(), batch.edgeIds(), new int[batch.size()])))
                .isPositive();
    }

    @Test
    void aPartThatMissedATickLearnsWhatTheOthersSavedOfItsSharedRiders() throws InterruptedException {
        BenchPart part = workload(0).part();
        PositionBatch batch = workload(0).newTraffic(GRAPH).next(FIRST);
        SentPositions sent = new SentPositions(part);
        Resender resender = new Resender(
                again -> CompletableFuture.completedFuture(new Receipt(FIRST, new byte[again.size()])),
                new Schedule(false, 1000, 500),
                InstantSource.system(),
                sent);
        sent.generated(batch);

        resender.settled(batch, 0, PositionLoad.refused(batch));
        assertThat(sent.isInDoubt(FIRST, FIRST)).isTrue();
        ExecutorService thread = Executors.newSingleThreadExecutor();
        var _ = thread.submit(() -> {
            resender.work();
            return null;
        });
        resender.awaitAll(Duration.ofMinutes(1));
        thread.shutdownNow();

        assertThat(sent.isInDoubt(FIRST, FIRST)).isFalse();
        assertThat(sent.accepted(batch).vehicles())
                .containsExactly(Arrays.copyOf(batch.vehicles(), part.sharedRiders()));
    }

    @Test
    void partsThatSawAFaultDifferentlyCheckTheSameResultsOfItsTicksAndOfTheRest() {
        List<Tally> tallies = Stream.generate(Tally::new).limit(2).toList();
        List<Result> first = chosen(0, new Disturbance(150, tallies));
        List<Result> second = chosen(1, new Disturbance(151, tallies));

        assertThat(first.subList(0, 32)).isEqualTo(second.subList(0, 32));
        assertThat(first.subList(32, 64))
                .filteredOn(result -> result.tick() > 150)
                .hasSize(24)
                .isSubsetOf(second);
    }

    private static List<Result> chosen(int index, Disturbance seen) {
        QueryPlan plan = new QueryPlan(workload(index), workload(index).newTraffic(GRAPH), FIRST);
        Samples samples = new Samples(plan, 64, 1);
        for (long tick = FIRST; tick < FIRST + 100; tick++) {
            for (Query query : plan.queries()) {
                samples.received(new FeedEvent(tick, 0, List.of(Result.noPath(query.id(), tick))));
            }
        }
        return samples.choose(_ -> true, List.of(seen));
    }

    @Test
    void partsShareOnlyTheSharedQueries() {
        assertThat(IntStream.range(0, PARTS)
                        .mapToObj(i -> new QueryPlan(workload(i), workload(i).newTraffic(GRAPH), FIRST))
                        .flatMap(plan -> plan.queries().stream())
                        .distinct()
                        .map(Query::id))
                .hasSize(10 + workload(0).part().sharedRiders())
                .doesNotHaveDuplicates();
    }

    @Test
    void severalFleetsAddUpToThePartAndHoldItsRiders() {
        PartTraffic traffic = new PartTraffic(GRAPH, workload(0), 50);
        long[] vehicles = traffic.next(FIRST).vehicles();

        assertThat(vehicles).hasSize(134 + workload(0).part().sharedRiders()).doesNotHaveDuplicates();
        assertThat(traffic.ownRides(1))
                .hasSize(4)
                .allSatisfy(ride -> assertThat(vehicles).contains(ride.rider()));
    }

    @Test
    void aPartOutOfRangeOrWithoutAStartIsRefused() {
        assertThatThrownBy(() -> BenchPart.parse("4/3", 1L)).isInstanceOf(BadInputException.class);
        assertThatThrownBy(() -> BenchPart.parse("1/3", null)).isInstanceOf(BadInputException.class);
    }
}
