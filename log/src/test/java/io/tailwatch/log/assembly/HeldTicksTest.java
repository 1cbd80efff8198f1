package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A successor's shard, whose clock is held until the tick before its first is copied. */
class HeldTicksTest {
    private static final long NOW = SimulatedLog.FIRST_TICK;

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);

    @Test
    void aShardThatRanWhileItsFirstTicksWereHeldHasNotLeaptOverThem() {
        assertThat(leaptAfterAHoldFrom(NOW + 2)).containsOnly(false);
    }

    @Test
    void oneWhoseLeaderCameLaterHas() {
        assertThat(leaptAfterAHoldFrom(NOW - 5)).containsOnly(true);
    }

    private List<Boolean> leaptAfterAHoldFrom(long first) {
        Tenure held = Tenure.standbyOf("old", List.of())
                .copying("old", first - 2, 0, true, null)
                .succeeding(first);
        grant(held);
        cluster.advance(9000);
        grant(held.copying("old", first - 1, 0, true, null));
        return LongStream.range(first, first + 5)
                .mapToObj(
                        tick -> cluster.await(cluster.log(2).readTick(0, tick)).leapt())
                .toList();
    }

    private void grant(Tenure tenure) {
        cluster.servers.forEach(server -> server.clock.grant(new Lease(NOW, Generations.FIRST, tenure)));
    }
}
