package io.tailwatch.log.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.assembly.SimulatedLog;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LullTest {
    @Test
    void aSenderOfOnePositionAfterAnotherSavesThirtyInATick() {
        var cluster = new SimulatedLog(1, 3, 3, Schedule.WALL);
        cluster.advance(2000);
        long tick = cluster.tick();
        for (long vehicle = 0; vehicle < 30; vehicle++) {
            assertThat(cluster.await(cluster.log(0).save(tick, new long[] {vehicle}, new long[] {Point.of(1, 0)})))
                    .containsExactly(Outcome.ACCEPTED.code());
        }
    }

    @Test
    void aBusyGatewayKeepsToItsRounds() {
        Lull lull = new Lull();
        assertThat(IntStream.range(0, 2000).filter(millis -> lull.letsThrough(1, millis)))
                .hasSize(Lull.MOST_A_SECOND);
        assertThat(lull.letsThrough(5000, 5000)).isFalse();
        assertThat(lull.letsThrough(1, 6000)).isFalse();
        assertThat(lull.letsThrough(1, 7000)).isTrue();
    }
}
