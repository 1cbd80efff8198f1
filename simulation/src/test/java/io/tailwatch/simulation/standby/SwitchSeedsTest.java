package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.ShardTick;
import io.tailwatch.simulation.standby.TwoClusters.Outcome;
import io.tailwatch.simulation.standby.TwoClusters.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs seeds such as {@code -Dswitches=100-199} on all cores. {@code -Dtrace} prints all that happens. */
class SwitchSeedsTest {
    private static final double FAULT_CHANCE = 0.35;

    @Test
    void noFaultAtAnyStepBreaksAPromise() {
        List<Tally> all = sweep(System.getProperty("switches", "0-29"));

        assertThat(failedIn(all)).as("failed seeds").isEmpty();
    }

    @Test
    void noneDoesWhileBothClustersReshard() {
        assertThat(failedIn(sweep(System.getProperty("switches", "0-7"), Plan::resharding)))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void withoutAFaultASwitchCostsNoResult() {
        LongStream.range(0, 10).parallel().forEach(seed -> {
            Plan plan = seed < 6 ? Plan.plain(0) : Plan.plain(0).resharding();
            Outcome outcome = TwoClusters.run(seed, plan, UnaryOperator.identity());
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

    @Test
    void theWayBackWaitsForASuccessorThatIsAway() {
        LongStream.range(0, 3)
                .parallel()
                .forEach(seed -> assertThat(TwoClusters.rolesAfterTryingTheWayBack(seed))
                        .containsExactly(Set.of(Role.FOLLOWING), Set.of(Role.OWNING)));
    }

    @Test
    void aStandbyThatGivesUpTicksSaysSo() {
        assertThat(LongStream.range(0, 4)
                        .mapToObj(TwoClusters::problemsOnGivingUpWithBrokenStreams)
                        .flatMap(List::stream))
                .isNotEmpty()
                .allMatch(problem -> problem.contains("has given up ticks"));
    }

    @Test
    void aStandbyKeepsUpThoughOneServerCannotReachTheOwner() {
        assertThat(TwoClusters.ticksBehindWithALostRoute(0)).isLessThan(10);
    }

    @Test
    void aClusterFollowsItsSuccessorOnlyAfterItsOwnLastTick() {
        assertThat(TwoClusters.earliestFollowing(0)).isPositive();
    }

    @Test
    void anOwnerThatIsAboutToHandOverDoesNotSayThatItHasSwitched() {
        assertThat(TwoClusters.orderToAnOwnerThatIsAboutToHandBack(0).exceptionNow())
                .hasMessageContaining("about to hand over");
    }

    @Test
    void aWholeStandbyHasTheTicksForATrailThoughNoSuchQueryStands() {
        assertThat(LongStream.range(0, 3)).allMatch(seed -> TwoClusters.ticksThatATrailLacksOnceWhole(seed) <= 0);
    }

    @Test
    void aCutBetweenTheSitesAtTheHandoverLosesNoTick() {
        assertThat(TwoClusters.losesTheLastTicksInACut(0, 20_000)).isFalse();
    }

    @Test
    void aStandbyWithoutRoomForTheChangesCountsAllQueriesAfresh() {
        assertThat(TwoClusters.replacementsThatANearlyFullStandbyLacks(0)).isZero();
    }

    @Test
    void aDeadStandbyCostsItsClusterOnlySecondsOfARestart() {
        assertThat(TwoClusters.refusalsWithoutTheStandby(0))
                .allSatisfy(millis -> assertThat(millis).isBetween(0L, 5000L));
    }

    public static void main(String[] arguments) {
        System.out.println("Failed: " + failedIn(sweep(System.getProperty("switches"))));
    }

    private record Tally(long seed, boolean failed, int switches, int faults, boolean gap, int dropped) {}

    private static List<Tally> sweep(String seeds) {
        return sweep(seeds, UnaryOperator.identity());
    }

    private static List<Tally> sweep(String seeds, UnaryOperator<Plan> change) {
        long[] ends = Arrays.stream(seeds.split("-")).mapToLong(Long::parseLong).toArray();
        List<Tally> all = LongStream.rangeClosed(ends[0], ends[ends.length - 1])
                .parallel()
                .mapToObj(seed -> {
                    Outcome run = TwoClusters.run(
                            seed, change.apply(Plan.drawn(seed, FAULT_CHANCE)), UnaryOperator.identity());
                    if (!run.broken().isEmpty()) {
                        System.out.println(run);
                    }
                    return new Tally(
                            seed,
                            !run.broken().isEmpty(),
                            run.switches().size(),
                            run.faults(),
                            run.gap(),
                            run.dropped());
                })
                .toList();
        System.out.printf(
                "%d switches under %d faults; %d lacked a tick, and %d limits were dropped%n",
                all.stream().mapToInt(Tally::switches).sum(),
                all.stream().mapToInt(Tally::faults).sum(),
                all.stream().filter(Tally::gap).count(),
                all.stream().mapToInt(Tally::dropped).sum());
        return all;
    }

    private static List<Long> failedIn(List<Tally> all) {
        return all.stream().filter(Tally::failed).map(Tally::seed).toList();
    }
}
