package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.Command;
import io.tailwatch.control.MapPlan;
import io.tailwatch.transport.Drain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five servers. Work is in percent of what one can do, and each team's servers share all of it. */
class TeamRuleTest {
    private static final List<List<Integer>> ONE = List.of(List.of(0, 1, 2, 3, 4));
    private static final List<List<Integer>> TWO = List.of(List.of(0, 1, 2), List.of(3, 4));

    private SteeredCluster cluster = new SteeredCluster(5);
    private final List<Integer> counts = new ArrayList<>();
    private boolean hasWork = true;

    /** Servers that are up, and do not yet keep up. */
    private final Set<Integer> cold = new HashSet<>();

    private List<List<Integer>> teams() {
        return cluster.clusterState().teams().serversAt(cluster.closedTick());
    }

    private void run(int ticks, IntSupplier work) {
        for (int tick = 0; tick < ticks; tick++) {
            int all = work.getAsInt();
            for (List<Integer> team : teams()) {
                var load = new RegionLoad(Math.min(100, all / team.size()), hasWork);
                team.forEach(server -> load.announce(cluster.network.ends.get(server)));
                if (all < 100 * team.size()
                        && team.stream().noneMatch(cluster.network.stalled::contains)
                        && team.stream().noneMatch(cold::contains)) {
                    long closed = cluster.closedTick();
                    byte[] news = new Searched(closed, closed, Searched.STEADY_TICKS).encode();
                    team.forEach(server -> cluster.network.ends.get(server).announce(Searched.SUBJECT, news));
                }
            }
            cluster.advance(1000);
            if (counts.isEmpty() || counts.getLast() != teams().size()) {
                counts.add(teams().size());
            }
        }
    }

    private void assertOneTeamFor(TeamLimit limit) {
        assertThat(teams()).isEqualTo(ONE);
        assertThat(cluster.steering.teamLimit()).isEqualTo(limit);
    }

    private void form() {
        run(40, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
    }

    @BeforeEach
    void fillTheWindows() {
        run(60, () -> 130);
    }

    @Test
    void aNewLoadFormsNoTeamThatItWouldOutgrowAsItsWindowsFill() {
        cluster = new SteeredCluster(5);
        run(30, () -> 80);
        run(15, () -> 105);
        run(40, () -> 160);
        assertThat(cluster.clusterState().teams().nextNumber()).isEqualTo(2);
    }

    @Test
    void aLightOneNeedNotWait() {
        cluster = new SteeredCluster(5);
        run(40, () -> 50);
        assertThat(teams()).isEqualTo(TWO);
    }

    @Test
    void theRestOfATeamThatHasNoTimeForItsLostServersPathsMergesInsteadOfLoadingThem() {
        form();
        cold.add(3);
        run(6, () -> 180);
        cluster.proposed.clear();
        cluster.network.stalled.add(2);
        run(4, () -> 180);
        assertThat(teams()).containsExactly(List.of(0, 1, 3, 4));
        assertThat(cluster.proposed).noneMatch(command -> command instanceof Command.Plan plan && plan.recovery());
    }

    @Test
    void aBusyClusterStaysOneTeam() {
        run(100, () -> 130);
        assertOneTeamFor(TeamLimit.TIME);
    }

    @Test
    void aClusterWithNoTrafficStaysOneTeamSinceAnyMayCome() {
        hasWork = false;
        run(60, () -> 1);
        assertOneTeamFor(TeamLimit.IDLE);
    }

    @Test
    void aMomentWithNoQueriesDoesNotUndoASplit() {
        int ticks = 0;
        for (; cluster.clusterState().teams().staying().getFirst().servers().size() == 5; ticks++) {
            run(1, () -> 100);
        }
        assertThat(cluster.clusterState().teams().staying()).hasSize(1);
        hasWork = false;
        run(3, () -> 100);
        hasWork = true;
        run(28 - ticks, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileATeamIsFoundedTheOtherIsBalancedOnlyIfOverloaded(boolean overloaded) {
        while (cluster.clusterState().teams().staying().size() < 2) {
            run(1, () -> 100);
        }
        cluster.progress = server -> new Progress(cluster.closedTick() + 1, 1, overloaded && server == 0);
        assertThat(balancesTheFirstTeamWithin(12)).isEqualTo(overloaded);
        assertThat(balancesTheFirstTeamWithin(12)).isTrue();
    }

    private boolean balancesTheFirstTeamWithin(int ticks) {
        MapPlan before = cluster.clusterState().teams().staying().getFirst().latest();
        for (int tick = 0; tick < ticks; tick++) {
            cluster.reportCosts(server -> server == 0 ? 600 : 100);
            run(1, () -> 100);
        }
        return !cluster.clusterState().teams().staying().getFirst().latest().equals(before);
    }

    @Test
    void teamsNeedTwiceTheirMemoryToFormAndMergeBeforeItIsShort() {
        cluster.roomShare = 1.2;
        run(60, () -> 50);
        assertOneTeamFor(TeamLimit.MEMORY);
        cluster.roomShare = 1.3;
        form();
        cluster.roomShare = 0.8;
        run(70, () -> 50);
        assertThat(teams()).isEqualTo(TWO);
        // A team of two needs 0.625.
        cluster.roomShare = 0.75;
        run(5, () -> 50);
        assertOneTeamFor(TeamLimit.MEMORY);
    }

    @Test
    void teamsMergeWithinSixTicksOnceNoneHasTimeForItsShare() {
        form();
        cluster.progress = _ -> new Progress(cluster.closedTick() + 1, 1, true);
        // The least that is too much for the larger team as well.
        run(6, () -> 300);
        assertOneTeamFor(TeamLimit.TIME);
    }

    @Test
    void teamsThatHaveTimeOnlyForTheirSharesOutlastASurge() {
        form();
        run(40, () -> 400);
        run(40, () -> 100);
        assertThat(counts).containsExactly(1, 2);
    }

    @Test
    void aThirdTeamNeedsMoreTimeToSpare() {
        cluster = new SteeredCluster(6);
        run(60, () -> 300);
        run(100, () -> 100);
        assertThat(teams()).hasSize(2);
        run(40, () -> 60);
        assertThat(teams()).hasSize(3);
    }

    @Test
    void aWeakTeamIsBorneForAMinute() {
        form();
        run(60, () -> 180);
        assertThat(teams()).isEqualTo(TWO);
        run(6, () -> 180);
        assertOneTeamFor(TeamLimit.TIME);
    }

    @Test
    void aLoadThatWaversRoundTheLimitFormsTeamsOnce() {
        SplittableRandom random = new SplittableRandom(1);
        run(600, () -> random.nextInt(60, 155));
        assertThat(counts).containsExactly(1, 2);
    }

    @Test
    void aTeamEndsIfWhatIsLeftOfItCannotHoldThePaths() {
        form();
        cluster.roomShare = 1;
        cluster.network.stalled.add(4);
        run(TeamWaits.LONGEST_TICKS + 12, () -> 100);
        assertThat(cluster.proposed).anyMatch(Command.EndTeam.class::isInstance);
        assertThat(teams()).containsExactly(List.of(0, 1, 2, 3));
    }

    @Test
    void aTeamThatHasTimeWithoutALostServerSoonSharesOutItsRegion() {
        form();
        cluster.network.stalled.add(2);
        run(2, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
        run(1, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1), List.of(3, 4));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void aRestartMovesNothingWhileTheOtherTeamKeepsUp(int server) {
        form();
        long maps = cluster.clusterState().teams().nextNumber();
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(server));
        run(3, () -> 100);
        cluster.network.stalled.add(server);
        run(15, () -> 100);
        cluster.network.stalled.remove(server);
        Drain.NONE.announce(cluster.network.ends.get(server));
        cold.add(server);
        run(10, () -> 100);
        cold.clear();
        run(70, () -> 100);
        assertThat(cluster.clusterState().teams().nextNumber()).isEqualTo(maps);
    }

    @Test
    void aWaitOutlastsMissedTicksButEndsWhenTheOtherTeamIsOverloaded() {
        form();
        cluster.network.stalled.add(4);
        run(10, () -> 100);
        cold.add(0);
        run(4, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
        cold.clear();
        cluster.progress = server -> new Progress(cluster.closedTick() + 1, 1, server == 0);
        run(2, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1, 2), List.of(3));
    }

    @Test
    void noTeamWaitsForALostServerWhileTheOtherIsStillCatchingUp() {
        form();
        cold.add(0);
        run(6, () -> 100);
        cluster.network.stalled.add(4);
        run(1, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1, 2), List.of(3));
    }

    @Test
    void aStoppingServersRegionMovesIfNoCoverComesInTime() {
        form();
        cold.add(4);
        run(5, () -> 100);
        long maps = cluster.clusterState().teams().nextNumber();
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(2));
        run(TeamWaits.TICKS_FOR_COVER - 1, () -> 100);
        assertThat(cluster.clusterState().teams().nextNumber()).isEqualTo(maps);
        run(9, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1), List.of(3, 4));
    }

    @Test
    void aHotSpotThatOverloadsOneRegionOfEachTeamDoesNotMergeThemInHaste() {
        form();
        cold.addAll(List.of(0, 3));
        cluster.progress = server -> new Progress(cluster.closedTick() + 1, 1, cold.contains(server));
        run(40, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
    }

    @Test
    void aLostServerIsAwaitedWhileTheOtherTeamKeepsUpAndTheTeamsAreThenEvened() {
        form();
        cluster.network.stalled.add(4);
        run(TeamWaits.LONGEST_TICKS, () -> 100);
        assertThat(teams()).isEqualTo(TWO);
        run(4, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1, 2), List.of(3));
        run(16, () -> 100);
        assertThat(teams()).containsExactly(List.of(0, 1), List.of(2, 3));
    }
}
