package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.cluster.SimulatedServer.Running;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Release 0.6.0 has enlisted a standby to be forced. The tests write its entries, since no order does. */
class EnlistedStandbyTest {
    private static final double FOR_GOOD = 1e8;

    private final Sites sites = new Sites(0, 3, Schedule.WALL);
    private final SimulatedCluster owner = sites.clusters.get(0);
    private final SimulatedCluster standby = sites.clusters.get(1);
    private final long bound;

    EnlistedStandbyTest() {
        sites.carryOut(standby, Wish.ONLY_FOLLOW, Stage.FOLLOWING);
        commit(standby, new Command.AllowForce("1"));
        bound = sites.tick() + Lease.TICKS + 2;
        var terms = new Enlistment(
                "1", List.of("http://1"), Sites.tenure(standby).enlistment().number(), bound, true, 0, false);
        commit(standby, new Command.Grant(terms, false));
        commit(owner, new Command.Grant(terms, true));
    }

    private void commit(SimulatedCluster cluster, Command entry) {
        sites.ended(Sites.ask(cluster, server -> server.core().control().submit(entry)))
                .join();
    }

    private void awaitTheBound() {
        sites.await("the bound", () -> sites.tick() > bound + 1);
    }

    private void forceInACut() {
        sites.cutApart(owner, standby, 50_000);
        awaitTheBound();
        commit(standby, new Command.Force(sites.tick(), 0));
        assertThat(Sites.tenure(standby).owns(sites.tick())).isTrue();
    }

    private boolean serves(SimulatedCluster cluster) {
        return sites.ended(Sites.send(cluster, sites.tick() + 1)).join();
    }

    private void assertRefused(CompletableFuture<?> order, String cause) {
        assertThat(sites.ended(order))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining(cause);
        assertThat(Sites.tenure(owner).grantedThrough()).isEqualTo(bound);
    }

    @Test
    void theOwnerServesNothingAndSaysWhyUntilItIsReleased() {
        awaitTheBound();

        assertThat(serves(owner)).isFalse();
        assertThat(sites.ended(Sites.add(owner, 1))).isCompletedExceptionally();
        assertThat(Sites.book(owner).fixedThrough()).isEqualTo(bound);
        assertThat(Sites.problems(owner)).allMatch(problem -> problem.contains("switch --release"));
        assertRefused(Sites.order(owner, Wish.SWITCH), "switch --release");
        assertRefused(Sites.order(standby, Wish.RELEASE), "with its folder");

        sites.carryOut(owner, Wish.RELEASE, Stage.RELEASED);
        sites.world.run(5000);

        assertThat(serves(owner)).isTrue();
        assertThat(Sites.problems(owner)).containsOnly("");
        sites.carryOut(standby, Wish.SWITCH, Stage.DONE);
        assertThat(serves(standby)).isTrue();
    }

    @Test
    void itHandsOverToNobodyMeanwhile() {
        assertThatThrownBy(() -> sites.carryOut(standby, Wish.SWITCH, Stage.HANDING_OVER))
                .hasMessageContaining("never came");

        assertThat(Sites.tenure(owner).limit()).isNull();
    }

    @Test
    void theOperatorsWordReleasesItFromAStandbyThatIsGone() {
        standby.servers().forEach(server -> server.stop(true));
        awaitTheBound();

        assertThat(sites.carryOut(owner, Wish.RELEASE, Stage.RELEASED).detail()).contains("Never force");
        sites.world.run(5000);
        assertThat(serves(owner)).isTrue();
    }

    @Test
    void butNotFromOneThatCanStillBeForced() {
        sites.links(owner, standby).forEach(link -> link.showsItselfForcible = true);

        assertRefused(Sites.order(owner, Wish.RELEASE), "can still be forced");
    }

    @Test
    void norWhileSomethingAnswersForIt() {
        sites.links(owner, standby).forEach(link -> link.refuses = true);

        assertRefused(Sites.order(owner, Wish.RELEASE), "stop those servers first");
    }

    @Test
    void anEarlierSilenceReleasesNoStandbyThatAnswersNow() {
        forceInACut();
        sites.world.run(sites.cutUntilMillis() - sites.world.millis() - 200.0);

        assertRefused(Sites.order(owner, Wish.RELEASE), "has taken over");
    }

    @Test
    void notEvenAtTheOneServerThatCannotReachIt() {
        forceInACut();
        sites.world.run(sites.cutUntilMillis() - sites.world.millis() - 200.0);
        sites.cut(sites.link(owner.server(0).host, standby), FOR_GOOD);
        Running asked = owner.server(0).running();

        assertRefused(
                asked.eventLoop().call(() -> asked.core().admin().advance(Wish.RELEASE.to(owner))), "has taken over");
    }

    @Test
    void anOldSiteThatHasHeardOfTheForceIsNeverReleased() {
        forceInACut();
        sites.world.run(sites.cutUntilMillis() - sites.world.millis() + 10_000.0);
        sites.cutApart(owner, standby, FOR_GOOD);
        owner.servers().forEach(server -> server.stop(true));
        owner.servers().forEach(SimulatedServer::start);
        sites.world.run(20_000);

        assertRefused(Sites.order(owner, Wish.RELEASE), "has taken over");
        assertThat(Sites.problems(owner))
                .containsOnly("this cluster has stopped after tick %d: standby 1 has taken over, so remove this cluster"
                        .formatted(bound));
    }

    @Test
    void norOneWhoseReplacementHasSinceBecomeAStandby() {
        forceInACut();
        sites.cutApart(owner, standby, 40_000);
        long limit = sites.tick() + Lease.TICKS + 2;
        commit(standby, new Command.Limit(limit, "2", List.of("http://2")));
        commit(standby, new Command.Confirm(limit, "2"));
        sites.await(standby, tenure -> tenure.role() == Role.HANDED_OVER);
        commit(standby, new Command.Follow(limit, "2"));
        assertThat(Sites.tenure(owner).enlistment().forced()).isFalse();
        sites.await("the cut's end", () -> sites.world.millis() > sites.cutUntilMillis());

        assertRefused(Sites.order(owner, Wish.RELEASE), "has taken over");
    }

    @ParameterizedTest
    @EnumSource(names = {"POWER_CUT", "EMPTY_DISK", "ROLLED_BACK_DISK"})
    void aReplacedSiteThatRestartsOutOfReachIsNoSecondOwner(Fault ofOneServer) {
        var injector = new Injector(new Crew(owner, sites.world::trace));
        forceInACut();
        sites.cutApart(owner, standby, FOR_GOOD);
        owner.servers()
                .forEach(server -> injector.inject(server.host.id == 0 ? ofOneServer : Fault.POWER_CUT, server, 5000));

        for (long end = sites.tick() + 60; sites.tick() < end; sites.world.run(300)) {
            assertThat(serves(owner)).isFalse();
        }
        assertThat(Sites.book(owner).fixedThrough()).isEqualTo(bound);
        assertThat(serves(standby)).isTrue();
    }
}
