package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The standby's map lacks a road on which nobody has been so far. */
class MissingRoadsTest {
    private final Sites sites = new Sites(0, 2, Schedule.WALL);
    private final SimulatedCluster old = sites.clusters.getFirst();
    private final SimulatedCluster successor = sites.clusters.getLast();

    MissingRoadsTest() {
        sites.links(successor, old).forEach(link -> link.showsAnExtraEdge = true);
    }

    @Test
    void aSwitchIsRefusedBeforeItNamesATick() {
        assertThatThrownBy(() -> sites.carryOut(successor, Wish.SWITCH, Stage.HANDING_OVER))
                .hasMessageContaining("never came");

        assertThat(sites.ended(Sites.order(successor, Wish.SWITCH)).exceptionNow())
                .hasMessageContainingAll("lacks 1 of the edges", "edge " + SimulatedOther.EXTRA_EDGE, "--drop-off-map");
        assertThat(Sites.tenure(old)).isEqualTo(Tenure.FOUNDER);
    }

    @Test
    void soIsOneFromAReleaseThatListsNoEdges() {
        sites.links(successor, old).forEach(link -> link.listsNoEdges = true);
        assertThatThrownBy(() -> sites.carryOut(successor, Wish.SWITCH, Stage.HANDING_OVER))
                .hasMessageContaining("never came");

        assertThat(sites.ended(Sites.order(successor, Wish.SWITCH)).exceptionNow())
                .hasMessageContainingAll("does not list its edges", "--drop-off-map");
        assertThat(Sites.tenure(old)).isEqualTo(Tenure.FOUNDER);
    }

    @Test
    void aPositionOffItsMapInTheLastTickCostsNoResults() {
        long first =
                sites.carryOut(successor, Wish.DROP_OFF_MAP, Stage.HANDING_OVER).tick();
        var offMap = new PositionBatch.Builder(first - 1);
        offMap.add(1, SimulatedOther.EXTRA_EDGE, 0);
        var last = new ShardTick(first - 1, ShardTick.Mark.WHOLE, List.of(offMap.build()));
        sites.links(successor, old).forEach(link -> link.plantedBug = read -> read.tick() == last.tick() ? last : read);

        sites.await("the handover", () -> sites.tick() > first + 5);

        assertThat(Sites.tenure(successor).vouchesFor(first - 2, first)).isTrue();
    }
}
