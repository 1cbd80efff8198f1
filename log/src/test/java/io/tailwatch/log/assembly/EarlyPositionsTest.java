package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyPositionsTest {
    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);

    private List<Outcome> save(long tick) {
        return Town.outcomes(cluster.await(cluster.log(2).save(tick, new long[] {1}, new long[1])));
    }

    @Test
    void aServerThatWasFrozenChecksItsTimeBeforeItCallsAPositionEarly() {
        cluster.servers.get(2).clockError = -5000;
        assertThat(save(cluster.tick())).containsExactly(Outcome.ACCEPTED);
        assertThat(save(cluster.tick() + 4)).containsExactly(Outcome.EARLY);
    }

    @Test
    void aClockThatHasJustLeaptByUnderASecondMakesNoEarlyPositionTimely() {
        SimulatedLog.Server gateway = cluster.servers.get(2);
        cluster.advance(200);
        long tick = cluster.tick();
        gateway.clockError = 959;
        gateway.clockHasLeapt = true;
        var early = gateway.log.save(tick + 3, new long[] {1}, new long[1]);
        var timely = gateway.log.save(tick + 2, new long[] {1}, new long[1]);
        cluster.advance(50);
        gateway.clockError = 0;
        assertThat(Town.outcomes(cluster.await(early))).containsExactly(Outcome.EARLY);
        assertThat(Town.outcomes(cluster.await(timely))).containsExactly(Outcome.ACCEPTED);
    }

    @Test
    void aClockThatLeapsDuringTheCheckMakesNoEarlyPositionTimely() {
        SimulatedLog.Server gateway = cluster.servers.get(2);
        var outcomes = gateway.log.save(cluster.tick() + 4, new long[] {1}, new long[1]);
        gateway.clockError = 3000;
        gateway.clockHasLeapt = true;

        assertThat(Town.outcomes(cluster.await(outcomes))).containsExactly(Outcome.EARLY);
    }
}
