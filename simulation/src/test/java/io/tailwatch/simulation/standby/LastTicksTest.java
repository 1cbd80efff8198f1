package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A successor has taken over, and has yet to copy tick T - 1. */
class LastTicksTest {
    private final Sites sites = new Sites(0, 2, Schedule.WALL);
    private final SimulatedCluster old = sites.clusters.getFirst();
    private final SimulatedCluster successor = sites.clusters.getLast();
    private final long first =
            sites.carryOut(successor, Wish.SWITCH, Stage.HANDING_OVER).tick();

    private void cutAtTheHandover(double millis) {
        sites.await(successor, Tenure::awaitsLastTicks);
        sites.cutApart(old, successor, millis);
    }

    @Test
    void itWaitsThroughALongCutAndSaysForWhat() {
        cutAtTheHandover(300_000);
        sites.world.run(290_000);

        String cause = "to %d of cluster 0".formatted(first - 1);
        assertThat(Sites.problems(successor)).allMatch(problem -> problem.contains(cause));
        assertThat(sites.carryOut(successor, Wish.SWITCH, Stage.STUCK).detail()).contains(cause, "restore");
        sites.carryOut(successor, Wish.SWITCH, Stage.DONE);
        assertThat(Sites.tenure(successor).knownFrom()).isLessThan(first - 5);
        sites.world.run(1000);
        assertThat(sites.ended(Sites.send(successor, sites.tick() + 1))).isCompletedWithValue(true);
    }

    @Test
    void itHoldsOnlySoManyTicksOpenMeanwhile() {
        cutAtTheHandover(60_000);

        sites.world.run(14_000);
        assertThat(sites.ended(Sites.send(successor, sites.tick() + 1))).isCompletedWithValue(true);
        sites.world.run(10_000);
        assertThat(sites.ended(Sites.send(successor, sites.tick() + 1))).isCompletedWithValue(false);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/standby/successor-lacks-earlier-ticks.md",
            withExceptions = AssertionError.class)
    void oneOfTheTwoTakesPositionsThroughALongCut() {
        cutAtTheHandover(60_000);
        sites.world.run(30_000);

        assertThat(sites.clusters)
                .anyMatch(cluster ->
                        sites.ended(Sites.send(cluster, sites.tick() + 1)).join());
    }

    @Test
    void itWaitsForAShardThatIsAway() {
        long back = sites.schedule.closeMillis(first) + 40_000;
        sites.links(successor, old)
                .forEach(link -> link.plantedBug = read -> read.tick() == first - 1 && sites.world.millis() < back
                        ? new ShardTick(read.tick(), ShardTick.Mark.AWAY, List.of())
                        : read);

        sites.carryOut(successor, Wish.SWITCH, Stage.DONE);

        assertThat(Sites.tenure(successor).knownFrom()).isLessThan(first - 5);
    }

    @Test
    void noOrderEndsTheWaitForAClusterThatIsGone() {
        sites.await(successor, Tenure::awaitsLastTicks);
        old.servers().forEach(server -> server.stop(true));
        sites.world.run(60_000);

        for (Wish wish : Wish.values()) {
            var _ = sites.ended(Sites.order(successor, wish));
        }

        assertThat(Sites.tenure(successor).awaitsLastTicks()).isTrue();
        assertThat(sites.carryOut(successor, Wish.SWITCH, Stage.STUCK).detail()).contains("restore");
    }
}
