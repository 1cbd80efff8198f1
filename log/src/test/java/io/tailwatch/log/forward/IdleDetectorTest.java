package io.tailwatch.log.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.assembly.SimulatedLog;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleDetectorTest {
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
        IdleDetector idleDetector = new IdleDetector();
        assertThat(IntStream.range(0, 2000).filter(millis -> idleDetector.letsThrough(1, millis)))
                .hasSize(IdleDetector.MOST_A_SECOND);
        assertThat(idleDetector.letsThrough(5000, 5000)).isFalse();
        assertThat(idleDetector.letsThrough(1, 6000)).isFalse();
        assertThat(idleDetector.letsThrough(1, 7000)).isTrue();
    }
}
