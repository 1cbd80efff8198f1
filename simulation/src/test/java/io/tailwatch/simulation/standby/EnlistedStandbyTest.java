package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.cluster.SimulatedServer.Running;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EnlistedStandbyTest {
    private static final double FOR_GOOD = 1e8;

    private Sites sites;
    private SimulatedCluster owner;
    private SimulatedCluster standby;

    private void found(Schedule schedule) {
        sites = new Sites(0, 2, schedule);
        owner = sites.clusters.getFirst();
        standby = sites.clusters.getLast();
    }

    private void enlist(Schedule schedule) {
        found(schedule);
        sites.carryOut(standby, Wish.ALLOW_FORCE, Stage.ENLISTED);
    }

    @Test
    void forceLosesNoAcknowledgedChangeOfAQuery() {
        enlist(Schedule.WALL);
        assertThat(sites.ended(Sites.add(owner, 1))).isCompleted();
        sites.world.run(2000);

        assertThat(sites.ended(CompletableFuture.allOf(Sites.end(owner, 1), Sites.add(owner, 2))))
                .isCompleted();
        owner.servers().forEach(server -> server.stop(true));
        sites.carryOut(standby, Wish.FORCE, Stage.FORCED);

        assertThat(Sites.standing(standby))
                .extracting(life -> life.query().id())
                .containsExactly(2L);
    }

    @Test
    void aStandbyThatLacksAChangeFromBeforeItsEnlistmentIsNotForced() {
        found(Schedule.WALL);
        sites.await(standby, tenure -> tenure.copy() != null && tenure.copy().through() > tenure.knownFrom());
        sites.links(standby, owner).forEach(link -> link.withholdsQueries = true);
        sites.world.run(100);
        assertThat(sites.ended(Sites.add(owner, 1))).isCompleted();
        assertThat(sites.ended(Sites.order(standby, Wish.ALLOW_FORCE)).join().detail())
                .contains("the newest queries");
        owner.servers().forEach(server -> server.stop(true));
        sites.world.run(50_000);

        assertThat(sites.ended(Sites.order(standby, Wish.FORCE)))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("cannot be forced");

        owner.servers().forEach(SimulatedServer::start);
        sites.links(standby, owner).forEach(link -> link.withholdsQueries = false);
        sites.carryOut(standby, Wish.ALLOW_FORCE, Stage.ENLISTED);
        owner.servers().forEach(server -> server.stop(true));
        sites.carryOut(standby, Wish.FORCE, Stage.FORCED);
        assertThat(Sites.standing(standby)).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bug-force-undoes-a-change-that-was-shown.md",
            withExceptions = AssertionError.class)
    void forceUndoesNoChangeThatTheOwnerHasShown() {
        enlist(Schedule.WALL);
        sites.cutApart(owner, standby, FOR_GOOD);
        var _ = sites.ended(Sites.add(owner, 1));
        var shown = Sites.standing(owner);

        sites.carryOut(standby, Wish.FORCE, Stage.FORCED);

        assertThat(Sites.standing(standby)).hasSameSizeAs(shown);
    }

    @Test
    void inACutNeitherAChangeNorItsRepeatIsAcknowledged() {
        enlist(Schedule.WALL);
        sites.cutApart(owner, standby, 10_000);

        assertThat(sites.ended(Sites.add(owner, 1))).isCompletedExceptionally();
        assertThat(Sites.problems(owner)).anyMatch(problem -> problem.contains("lacks the newest queries"));
        Running server = owner.server(0).running();
        assertThat(sites.ended(server.core().whenChangesAreCopied())).isCompletedExceptionally();
        assertThat(server.core().whenChangesAreCopied()).as("the next, at once").isCompletedExceptionally();
        assertThat(sites.ended(Sites.add(owner, 1))).isCompletedExceptionally();

        sites.world.run(10_000);
        assertThat(sites.ended(Sites.add(owner, 1))).isCompleted();
        assertThat(Sites.problems(owner)).containsOnly("");
    }

    @Test
    void aServerWithoutARouteLeavesForceToTheOthersWhichSwitchInOrder() {
        enlist(Schedule.WALL);
        SimulatedServer leader = standby.server(standby.consensus.leaderOf(Groups.CONTROL));
        sites.cut(sites.link(leader.host, owner), FOR_GOOD);
        // The first server copies a shard, however few there are.
        sites.cut(sites.link(standby.server(0).host, owner), FOR_GOOD);
        long knownFrom = Sites.tenure(standby).knownFrom();
        sites.world.run(10_000);

        Running asked = leader.running();
        Switch.Report report = sites.ended(
                        asked.eventLoop().call(() -> asked.core().advance(Wish.FORCE.to(standby))))
                .join();

        assertThat(report.stage()).isEqualTo(Stage.STUCK);
        assertThat(asked.core().problems()).contains(report.detail());
        sites.carryOut(standby, Wish.FORCE, Stage.DONE);
        assertThat(Sites.tenure(standby).knownFrom()).isEqualTo(knownFrom);
    }

    @Test
    void anEarlierSilenceReleasesNoStandbyThatAnswersNow() {
        enlist(Schedule.WALL);
        sites.cutApart(owner, standby, 50_000);
        sites.carryOut(standby, Wish.FORCE, Stage.FORCED);
        sites.world.run(sites.cutUntilMillis() - sites.world.millis() - 200.0);

        assertThat(sites.ended(Sites.order(owner, Wish.RELEASE_BY_FORCE)).exceptionNow())
                .hasMessageContaining("has taken over");
    }

    @Test
    void anOldSiteThatHasHeardOfTheForceIsNeverReleased() {
        enlist(Schedule.WALL);
        sites.cutApart(owner, standby, 50_000);
        sites.carryOut(standby, Wish.FORCE, Stage.FORCED);
        sites.world.run(sites.cutUntilMillis() - sites.world.millis() + 10_000.0);
        sites.cutApart(owner, standby, FOR_GOOD);
        owner.servers().forEach(server -> server.stop(true));
        owner.servers().forEach(SimulatedServer::start);
        sites.world.run(20_000);

        assertThat(sites.ended(Sites.order(owner, Wish.RELEASE_BY_FORCE)))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("has taken over");
        assertThat(Sites.problems(owner))
                .containsOnly("this cluster has stopped after tick %d: standby 1 has taken over, so remove this cluster"
                        .formatted(Sites.tenure(owner).grantedThrough()));
    }

    @Test
    void withLongTicksALeaseIsNeverOverdueAndReachesTheHandover() {
        enlist(new Schedule(false, 10_000, 500));

        long first = sites.carryOut(standby, Wish.SWITCH, Stage.HANDING_OVER).tick();
        while (sites.tick() + Schedule.MAX_TICKS_AHEAD < first) {
            assertThat(Sites.problems(owner)).containsOnly("");
            assertThat(sites.ended(Sites.send(owner, sites.tick() + Schedule.MAX_TICKS_AHEAD)))
                    .isCompletedWithValue(true);
            sites.world.run(300);
        }

        assertThat(sites.carryOut(standby, Wish.SWITCH, Stage.DONE))
                .isEqualTo(new Switch.Report(Stage.DONE, first, ""));
    }
}
