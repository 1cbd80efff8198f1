package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs, in which healthy servers wait. Each has its file in the journal. */
class WaitingMajorityTest {
    private static final int SHARD = Groups.of(0, 0);
    private static final double UNTIL_CURED = 600_000;

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/pause-then-death-stops-a-majority.md",
            withExceptions = AssertionError.class)
    void twoOfThreeGoOnIfOneDiesAsAnotherWakesFromALongPause() {
        assertThat(holds(3, (crew, injector) -> {
                    int leader = crew.cluster.consensus.leaderOf(Groups.CONTROL);
                    Runnable wake = injector.inject(Fault.PAUSE, crew.cluster.server((leader + 1) % 3), UNTIL_CURED);
                    crew.world.run(12_000);
                    wake.run();
                    injector.inject(Fault.CRASH, crew.cluster.server((leader + 2) % 3), UNTIL_CURED);
                    crew.world.run(45_000);
                    return works(crew, Groups.CONTROL);
                }))
                .isTrue();
    }

    /** To the one that was cut off this looks just like a restart beside a dead server, so the others must not have gone on. */
    @Test
    void butIfThatOneWasOnlyCutOffARolledBackDiskLosesNothing() {
        assertThat(holds(3, (crew, injector) -> {
                    Runnable wake = injector.inject(Fault.PAUSE, crew.cluster.server(2), UNTIL_CURED);
                    crew.world.run(12_000);
                    int second = crew.cluster.consensus.leaderOf(SHARD);
                    Runnable rollBack = crew.cluster.consensus.snapshot(second, SHARD);
                    Runnable mend = injector.inject(Fault.ZONE_CUT, crew.cluster.server(1 - second), UNTIL_CURED);
                    wake.run();
                    crew.world.run(8000);

                    injector.inject(Fault.PAUSE, crew.cluster.server(2), UNTIL_CURED);
                    injector.inject(Fault.CRASH, crew.cluster.server(second), 100);
                    rollBack.run();
                    mend.run();
                    crew.world.run(10_000);
                    return works(crew, SHARD);
                }))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/sick-disk-then-death-stops-a-majority.md",
            withExceptions = AssertionError.class)
    void twoOfThreeGoOnIfOneDiesBeforeAnothersDiskWorksAgain() {
        assertThat(holds(3, (crew, injector) -> {
                    injector.inject(Fault.HUNG_DISK, crew.cluster.server(2), 16_000);
                    crew.world.run(15_000);
                    injector.inject(Fault.CRASH, crew.cluster.server(0), UNTIL_CURED);
                    crew.world.run(45_000);
                    return works(crew, Groups.CONTROL);
                }))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/majority-waits-after-a-power-cut.md",
            withExceptions = AssertionError.class)
    void twoOfThreeResumeAfterAPowerCut() {
        assertThat(holds(3, (crew, injector) -> {
                    cutPowerAndLeaveOneOff(crew, injector);
                    return works(crew, Groups.CONTROL);
                }))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/majority-waits-after-a-power-cut.md",
            withExceptions = AssertionError.class)
    void orIfOneHasRunThroughout() {
        assertThat(holds(3, (crew, injector) -> {
                    restartOneFollowerAsTheOtherDies(crew, injector);
                    crew.world.run(45_000);
                    return works(crew, Groups.CONTROL);
                }))
                .isTrue();
    }

    /** It comes back while the leader, which can commit nothing, has yet to step down. */
    @Test
    void theOneThatRestartedIsNotReadyMeanwhile() {
        assertThat(holds(3, (crew, injector) -> {
                    SimulatedServer restarted = restartOneFollowerAsTheOtherDies(crew, injector);
                    return crew.world.runUntil(() -> restarted.running().core().ready(), 4000);
                }))
                .isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/renewal-strands-saved-positions.md",
            withExceptions = AssertionError.class)
    void aShardsPositionsCanBeReadAfterAPowerCutThatOneOfFiveDoesNotSurvive() {
        assertThat(holds(5, (crew, injector) -> {
                    cutPowerAndLeaveOneOff(crew, injector);
                    return works(crew, SHARD);
                }))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/leases-lengthen-outages.md",
            withExceptions = AssertionError.class)
    void aShardThatReturnsAfterItsLeaseCostsNoMoreExactResults() {
        assertThat(holds(3, (crew, injector) -> {
                    injector.inject(Fault.SILENT_SHARD, 33_000);
                    crew.world.run(38_000);
                    return injector.successions().areWhole();
                }))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/leases-lengthen-outages.md",
            withExceptions = AssertionError.class)
    void shardsGoOnSavingThroughALongOutageOfTheControlGroup() {
        assertThat(holds(3, (crew, injector) -> {
                    injector.inject(Fault.SILENT_CONTROL, UNTIL_CURED);
                    crew.world.run(40_000);
                    return crew.cluster.server(0).running().core().problems().stream()
                            .noneMatch(line -> line.contains("positions are refused"));
                }))
                .isTrue();
    }

    private static void cutPowerAndLeaveOneOff(Crew crew, Injector injector) {
        int away = crew.cluster.consensus.votersOf(SHARD).getFirst();
        crew.cluster
                .servers()
                .forEach(server ->
                        injector.inject(Fault.POWER_CUT, server, server.host.id == away ? UNTIL_CURED : 1000));
        crew.world.run(60_000);
    }

    private static SimulatedServer restartOneFollowerAsTheOtherDies(Crew crew, Injector injector) {
        int leader = giveAllLeadsToOne(crew, injector);
        SimulatedServer restarted = crew.cluster.server((leader + 1) % 3);
        injector.inject(Fault.POWER_CUT, restarted, 800);
        crew.world.run(500);
        injector.inject(Fault.POWER_CUT, crew.cluster.server((leader + 2) % 3), UNTIL_CURED);
        crew.world.run(300);
        restarted.start();
        return restarted;
    }

    private static int giveAllLeadsToOne(Crew crew, Injector injector) {
        var consensus = crew.cluster.consensus;
        while (consensus.leaderOf(Groups.CONTROL) != consensus.leaderOf(SHARD)) {
            injector.inject(Fault.CRASH, crew.cluster.server(consensus.leaderOf(Groups.CONTROL)), 1000);
            crew.world.run(20_000);
        }
        return consensus.leaderOf(SHARD);
    }

    private static boolean works(Crew crew, int group) {
        return crew.cluster.consensus.workingMillis(group) > 1000;
    }

    /** What the script says. A broken promise is no {@link AssertionError}, so that it never passes for the expected failure. */
    private static boolean holds(int servers, BiPredicate<Crew, Injector> script) {
        var held = new AtomicBoolean();
        Simulation.Outcome outcome = Simulation.run(new Scenario(1, servers, 1, 12, false, 10, (crew, injector) -> {
            crew.world.run(8000);
            held.set(script.test(crew, injector));
        }));
        if (!outcome.broken().isEmpty()) {
            throw new IllegalStateException(outcome.toString());
        }
        return held.get();
    }
}
