package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.model.ShardTick;
import io.tailwatch.simulation.standby.TwoClusters.Cut;
import io.tailwatch.simulation.standby.TwoClusters.Disks;
import io.tailwatch.simulation.standby.TwoClusters.Outcome;
import io.tailwatch.simulation.standby.TwoClusters.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs seeds such as {@code -Dswitches=100-199} on all cores. {@code -Dtrace} prints all that happens. */
class SwitchSeedsTest {
    private static final double FAULT_CHANCE = 0.35;

    @Test
    void noFaultAtAnyStepBreaksAPromise() {
        assertThat(sweep(System.getProperty("switches", "0-29")))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void withoutAFaultASwitchCostsNoResult() {
        LongStream.range(0, 6).parallel().forEach(seed -> {
            Outcome outcome = TwoClusters.run(seed, Plan.plain(0), UnaryOperator.identity());
            assertThat(outcome.broken()).withFailMessage(outcome::toString).isEmpty();
            assertThat(outcome.gap()).isFalse();
            assertThat(outcome.dropped()).isZero();
            long from = outcome.switches().getFirst() - 25;
            assertThat(outcome.history().stream()
                            .filter(event -> event instanceof Event.Received received && received.id() >= from)
                            .map(event -> ((Event.Received) event).data()))
                    .isNotEmpty()
                    .noneMatch(data -> data.contains("incomplete"));
        });
    }

    @Test
    void copiesThatAreLostUnnoticedAreCaught() {
        Outcome outcome = TwoClusters.run(
                0,
                Plan.plain(0),
                read -> read.tick() % 2 == 0 ? new ShardTick(read.tick(), read.mark(), List.of()) : read);

        assertThat(outcome.broken()).containsAnyOf(Rule.WRONG_RESULT, Rule.LOST_POSITION);
    }

    @Test
    void aClockThatLeapsSendsNoEmptyEventEarlyInSeed499() {
        Outcome outcome = TwoClusters.run(499, Plan.plain(FAULT_CHANCE), UnaryOperator.identity());

        assertThat(outcome.broken()).withFailMessage(outcome::toString).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ALL_UNAWARE")
    void aSiteThatRestartsAsksItsStandbyBeforeItServes(Disks disks) {
        LongStream.range(0, 6).parallel().forEach(seed -> assertOneOwner(seed, Cut.FROM_THE_SUCCESSOR, disks));
    }

    @Test
    @ExpectedToFail(
            value = "A site cannot tell a successor that it cannot reach from a standby that has died",
            withExceptions = AssertionError.class)
    void aSiteThatIsCutOffFromItsSuccessorIsNoSecondOwner() {
        assertOneOwner(0, Cut.BOTH_WAYS, Disks.INTACT);
    }

    @Test
    @ExpectedToFail(
            value = "A site whose disks have all lost the standby does not ask it, and so must be told",
            withExceptions = AssertionError.class)
    void aSiteThatHasLostEveryListAndCannotBeToldIsNoSecondOwner() {
        assertOneOwner(0, Cut.FROM_THE_SUCCESSOR, Disks.ALL_UNAWARE);
    }

    @Test
    void aStandbyHasNothingToTakeOverUntilMostServersHaveItOnDisk() {
        LongStream.range(0, 3).parallel().forEach(seed -> {
            assertThat(TwoClusters.firstCopyWithFullDisks(seed, servers -> (servers + 1) / 2))
                    .isBetween(20_000L, 30_000L);
            assertThat(TwoClusters.firstCopyWithFullDisks(seed, servers -> (servers - 1) / 2))
                    .isLessThan(20_000L);
        });
    }

    @Test
    void aSuccessorThatRestartsAsksItsPredecessorThoughThatNeverFollowed() {
        assertThat(LongStream.range(0, 3)).allMatch(TwoClusters::successorYieldsToItsPredecessor);
    }

    private static void assertOneOwner(long seed, Cut cut, Disks disks) {
        Outcome outcome = TwoClusters.run(seed, Plan.siteReturns(cut, disks), UnaryOperator.identity());

        assertThat(outcome.broken()).withFailMessage(outcome::toString).isEmpty();
        assertThat(outcome.forced()).isTrue();
    }

    @Test
    void aDeadStandbyCostsItsClusterOnlySecondsOfARestart() {
        assertThat(TwoClusters.refusalsWithoutTheStandby(0))
                .isNotEmpty()
                .allSatisfy(millis -> assertThat(millis).isBetween(0L, 5000L));
    }

    @Test
    void aServerThatRestartsWithAnOldListStopsNoOther() {
        assertThat(TwoClusters.doubtersOfAnOldList(0)).containsExactly(0);
    }

    public static void main(String[] arguments) {
        System.out.println("Failed: " + sweep(System.getProperty("switches")));
    }

    private static List<Long> sweep(String seeds) {
        long[] ends = Arrays.stream(seeds.split("-")).mapToLong(Long::parseLong).toArray();
        record Tally(long seed, boolean failed, int switches, int faults, boolean gap, int dropped, boolean forced) {}
        List<Tally> all = LongStream.rangeClosed(ends[0], ends[ends.length - 1])
                .parallel()
                .mapToObj(seed -> {
                    Outcome run = TwoClusters.run(seed, Plan.drawn(seed, FAULT_CHANCE), UnaryOperator.identity());
                    if (!run.broken().isEmpty()) {
                        System.out.println(run);
                    }
                    return new Tally(
                            seed,
                            !run.broken().isEmpty(),
                            run.switches().size(),
                            run.faults(),
                            run.gap(),
                            run.dropped(),
                            run.forced());
                })
                .toList();
        System.out.printf(
                "%d switches under %d faults; %d were forced, %d lacked a tick, and %d limits were dropped%n",
                all.stream().mapToInt(Tally::switches).sum(),
                all.stream().mapToInt(Tally::faults).sum(),
                all.stream().filter(Tally::forced).count(),
                all.stream().filter(Tally::gap).count(),
                all.stream().mapToInt(Tally::dropped).sum());
        return all.stream().filter(Tally::failed).map(Tally::seed).toList();
    }
}
