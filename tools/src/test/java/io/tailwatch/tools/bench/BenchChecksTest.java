package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import io.tailwatch.tools.Faults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The checks must be able to fail. */
class BenchChecksTest {
    private static final int WINDOW = 3;
    private static final long FIRST = 100;
    private static final RoadGraph GRAPH = OddGraphs.random(1, 40);
    private static final Workload WORKLOAD = new Workload(
            Scenario.STEADY,
            WrongPlace.of(1),
            1,
            20,
            1,
            19,
            0,
            4,
            100,
            10,
            0,
            0,
            0,
            Workload.ANY_CITY,
            false,
            32,
            BenchPart.WHOLE,
            Measure.SAME_TICK,
            false,
            Reports.EDGES);

    private final QueryPlan plan = new QueryPlan(WORKLOAD, WORKLOAD.newTraffic(GRAPH), FIRST);
    private final Query query = plan.queries().getFirst();

    private List<String> checkerFaults(long... ticks) {
        Faults faults = new Faults();
        ResultChecker checker = new ResultChecker(plan, faults, 0);
        for (long tick : ticks) {
            checker.received(new FeedEvent(tick, 0, List.of(Result.noPath(query.id(), tick))));
        }
        assertThat(checker.close()).containsExactly(1, 1, 1, 1);
        return faults.examples();
    }

    @Test
    void aSkippedRepeatedOrMissingTickIsAFault() {
        assertThat(checkerFaults(100, 101, 102, 103)).isEmpty();
        assertThat(checkerFaults(100, 102, 103)).singleElement().asString().contains("tick 102 after tick 100");
        assertThat(checkerFaults(100, 101, 101, 102, 103))
                .singleElement()
                .asString()
                .contains("tick 101 after tick 101");
        assertThat(checkerFaults(101, 102, 103)).singleElement().asString().contains("got 101 to 103");
        assertThat(checkerFaults(100, 101, 102)).singleElement().asString().contains("got 100 to 102");
        assertThat(checkerFaults()).singleElement().asString().contains("got none");
    }

    @Test
    void aQueryThatBeganLateExplainsTheResultsThatItLacks() {
        ResultChecker checker = new ResultChecker(plan, new Faults(), 0);
        assertThat(checker.describeDue()).startsWith("4 results; 0 queries");

        checker.acknowledged(new StandingQuery(query, FIRST + 3, query.untilTick()));

        assertThat(checker.describeDue()).isEqualTo("1 results; 1 queries began later than asked, by 3 ticks in all");
    }

    @Test
    void aServerSeenDownMarksTheTicksUpToThenThatTheRunHas() {
        List<Tally> tallies = Stream.generate(Tally::new).limit(10).toList();

        assertThat(Disturbance.upTo(105, FIRST, tallies)).contains(new Disturbance(103, tallies.subList(3, 6)));
        assertThat(Disturbance.upTo(100, FIRST, tallies)).contains(new Disturbance(100, tallies.subList(0, 1)));
        assertThat(Disturbance.upTo(99, FIRST, tallies)).isEmpty();
        assertThat(Disturbance.upTo(112, FIRST, tallies)).isEmpty();
    }

    @Test
    void aTieInTheWrongOrderIsAFault() {
        Faults faults = new Faults();
        Result result = new Result(
                query.id(), FIRST, Status.EXACT, 0, new long[] {1L << 41, 1L << 40}, new long[] {5, 5}, new int[2]);
        new ResultChecker(plan, faults, 0).received(new FeedEvent(FIRST, 0, List.of(result)));
        assertThat(faults.count()).isEqualTo(1);
    }

    @Test
    void aWrongOrMissingNameIsAFault() {
        Workload workload = new Workload(
                Scenario.STEADY,
                WrongPlace.of(1),
                1,
                20,
                1,
                19,
                0,
                4,
                100,
                10,
                0,
                0,
                0,
                Workload.ANY_CITY,
                false,
                32,
                BenchPart.WHOLE,
                Measure.SAME_TICK,
                true,
                Reports.EDGES);
        QueryPlan named = new QueryPlan(workload, workload.newTraffic(GRAPH), FIRST);
        Query asked = named.queries().getFirst();
        String ride = asked.names().query();
        String rider = asked.names().rider();
        assertThat(workload.newTraffic(GRAPH).next(FIRST).names()).contains(rider);
        ToLongBiFunction<Status, ResultNames> faultsOf = (status, names) -> {
            Faults faults = new Faults();
            Result result =
                    new Result(asked.id(), FIRST, status, 0, new long[] {Names.number("van")}, new long[1], new int[1]);
            new ResultChecker(named, faults, 0).received(new FeedEvent(FIRST, 0, List.of(result.named(names))));
            return faults.count();
        };
        String[] van = {"van"};

        assertThat(faultsOf.applyAsLong(Status.EXACT, new ResultNames(ride, rider, van)))
                .isZero();
        assertThat(faultsOf.applyAsLong(Status.INCOMPLETE, new ResultNames(ride, rider, new String[0])))
                .isZero();
        assertThat(List.of(
                        new ResultNames(ride, rider, new String[0]),
                        new ResultNames(ride, rider, new String[] {"bus"}),
                        new ResultNames(ride, null, van),
                        new ResultNames(rider, rider, van)))
                .allMatch(names -> faultsOf.applyAsLong(Status.EXACT, names) == 1);
    }

    /** Plays a cluster that never stores half of each tick's positions, and tells the client so or does not. */
    private long sampleFaults(Outcome reported, Outcome whenResent) {
        PartTraffic traffic = WORKLOAD.newTraffic(GRAPH);
        Oracle cluster = new Oracle(GRAPH, WINDOW);
        SentPositions sent = new SentPositions(BenchPart.WHOLE);
        Samples samples = new Samples(plan, WORKLOAD.samples(), 1);
        for (long tick = FIRST; tick <= plan.lastTick(); tick++) {
            PositionBatch batch = traffic.next(tick);
            int last = batch.size() / 2;
            byte[] codes = new byte[batch.size() - last];
            Arrays.fill(codes, reported.code());
            sent.generated(batch);
            sent.settled(batch.slice(last, batch.size()), last, new Receipt(tick, codes));
            if (reported == Outcome.UNKNOWN) {
                Arrays.fill(codes, whenResent.code());
                sent.resent(IntStream.range(last, batch.size()).toArray(), new Receipt(tick, codes));
            }
            cluster.add(batch.slice(0, last));
            samples.received(new FeedEvent(tick, 0, List.of(cluster.answer(query, tick))));
        }
        Faults faults = new Faults();
        List<Result> chosen = samples.choose(tick -> !sent.isInDoubt(FIRST, tick), List.of());
        assertThat(chosen).hasSize(4);
        new SampleCheck(plan, GRAPH, WINDOW, faults).run(chosen, WORKLOAD.newTraffic(GRAPH)::next, sent::accepted);
        return faults.count();
    }

    @Test
    void theOracleSeesExactlyTheAcceptedPositions() {
        assertThat(sampleFaults(Outcome.LATE, Outcome.LATE)).isZero();
        assertThat(sampleFaults(Outcome.ACCEPTED, Outcome.ACCEPTED)).isEqualTo(4);
    }

    @Test
    void anUnknownOutcomeCountsAsWhatSendingAgainShowed() {
        assertThat(sampleFaults(Outcome.UNKNOWN, Outcome.LATE)).isZero();
        assertThat(sampleFaults(Outcome.UNKNOWN, Outcome.ACCEPTED)).isEqualTo(4);
    }

    @Test
    void samplesComeFromEveryKindOfRiderAndFromAFaultAndItsAftermath() {
        Workload workload = new Workload(
                Scenario.WILD_POINTS,
                WrongPlace.of(1),
                1,
                200,
                100,
                10,
                0,
                300,
                100,
                10,
                0,
                0,
                0,
                Workload.ANY_CITY,
                false,
                12,
                BenchPart.WHOLE,
                Measure.SAME_TICK,
                false,
                Reports.EDGES);
        QueryPlan wide = new QueryPlan(workload, workload.newTraffic(GRAPH), FIRST);
        Samples samples = new Samples(wide, workload.samples(), 1);
        List<Tally> tallies = Stream.generate(Tally::new).limit(300).toList();
        for (long tick = FIRST; tick <= wide.lastTick(); tick++) {
            List<Result> results = new ArrayList<>();
            for (Query asked : wide.queries()) {
                boolean lost = tick == 170 || (tick == 171 && asked.id() % 50 > 0);
                results.add(lost ? Result.incomplete(asked.id(), tick) : Result.noPath(asked.id(), tick));
            }
            samples.received(new FeedEvent(tick, 0, results));
            tallies.get((int) (tick - FIRST)).received(results, 0);
            tallies.get((int) (tick - FIRST)).due = results.size();
        }

        List<Disturbance> disturbances = Disturbance.among(FIRST, tallies);
        List<Result> chosen = samples.choose(_ -> true, disturbances);

        assertThat(disturbances).containsExactly(new Disturbance(170, tallies.subList(70, 72)));
        assertThat(chosen).hasSize(12).noneMatch(result -> result.status() == Status.INCOMPLETE);
        assertThat(chosen).map(Result::tick).contains(FIRST, 171L, 172L, 173L, wide.lastTick());
        assertThat(Samples.describe(chosen, wide, disturbances))
                .contains("6 in or just after", "ordinary", "wild-points");
    }

    @Test
    void aSurgeStandsForTheMiddleThirdAndIsCountedApart() {
        Workload workload = new Workload(
                Scenario.WILD_POINTS,
                WrongPlace.of(1),
                1,
                200,
                100,
                10,
                2,
                9,
                100,
                10,
                0,
                0,
                40,
                Workload.ANY_CITY,
                false,
                0,
                BenchPart.WHOLE,
                Measure.SAME_TICK,
                false,
                Reports.EDGES);
        QueryPlan surging = new QueryPlan(workload, workload.newTraffic(GRAPH), FIRST);
        Surge surge = new Surge(surging);
        List<Query> own = surging.queries().stream()
                .filter(asked -> surging.isOfSurge(asked.id()))
                .toList();
        assertThat(own).hasSize(40).allMatch(asked -> asked.fromTick() == 105 && asked.untilTick() == 107);

        surge.received(new FeedEvent(
                105,
                0,
                surging.queries().stream()
                        .map(asked -> own.indexOf(asked) >= 10
                                ? Result.incomplete(asked.id(), 105)
                                : Result.noPath(asked.id(), 105))
                        .toList()));

        assertThat(surge.describe(List.of(new Disturbance(105, Collections.nCopies(5, new Tally())))))
                .isEqualTo(
                        "on time in ticks 5 to 7: ordinary riders 100.0000%, costly riders 100.0000%, the surge 25.0000%; then 2 more disturbed");
    }

    @Test
    void theClockKeepsToTheQuickestExchangeUntilALaterOneRulesItOut() {
        AtomicLong nanos = new AtomicLong(2_000_000);
        ClusterClock clock = new ClusterClock(nanos::get);
        clock.learn(0, 5001);
        assertThat(clock.millis()).isEqualTo(5002);

        nanos.set(100_000_000);
        clock.learn(20_000_000, 5021);
        assertThat(clock.millis()).isEqualTo(5100);

        nanos.set(200_000_000);
        clock.learn(190_000_000, 5325);
        assertThat(clock.millis()).isEqualTo(5330);
    }
}
