package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

class SecondStandbyTest {
    @Test
    void aStrandedStandbyIsNotSaidToFollowWhileItsCopiesAreFresh() {
        var sites = new Sites(0, 3, Schedule.WALL);
        SimulatedCluster second = sites.clusters.get(2);
        sites.await(second, tenure -> tenure.copy() != null && tenure.copy().through() > tenure.knownFrom());
        sites.carryOut(sites.clusters.get(1), Wish.SWITCH, Stage.DONE);
        sites.await(
                "the handover",
                () -> Sites.problems(second).stream().allMatch(problem -> problem.contains("stranded")));
        second.servers().forEach(server -> server.stop(true));
        second.servers().forEach(SimulatedServer::start);

        for (int i = 0; i < 100; i++, sites.world.run(100)) {
            var report = sites.ended(Sites.order(second, Wish.ONLY_FOLLOW));
            assertThat(report.isCompletedExceptionally() ? null : report.join().stage())
                    .isNotEqualTo(Stage.FOLLOWING);
        }

        assertThat(sites.carryOut(second, Wish.ONLY_FOLLOW, Stage.STUCK).detail())
                .contains("stranded");
    }

    @Test
    void itTakesNothingFromItsClusterWhileThatIsAStandbyItself() {
        var sites = new Sites(0, 3, Schedule.WALL);
        SimulatedCluster founder = sites.clusters.get(0);
        SimulatedCluster successor = sites.clusters.get(1);
        SimulatedCluster second = sites.clusters.get(2);
        long first = sites.carryOut(successor, Wish.SWITCH, Stage.DONE).tick();
        sites.carryOut(founder, Wish.ONLY_FOLLOW, Stage.FOLLOWING);

        assertThat(sites.ended(Sites.add(successor, 1))).isCompleted();
        sites.world.run(10_000);

        assertThat(Sites.standing(founder)).hasSize(1);
        assertThat(Sites.tenure(second).copy().through()).isLessThan(first);
        assertThat(Sites.problems(second)).allMatch(problem -> problem.contains("itself a standby"));

        sites.carryOut(founder, Wish.SWITCH, Stage.DONE);
        sites.carryOut(second, Wish.SWITCH, Stage.DONE);
        assertThat(Sites.standing(second)).isEqualTo(Sites.standing(successor));
    }
}
