package io.tailwatch.log.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.Schedule;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.AwaitedResults;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickClockTest {
    private static final int GROUP = Groups.of(0, 0);

    @ParameterizedTest
    @CsvSource({"100, 30", "1000, 30", "5000, 6", "60000, 3"})
    void noLeaderTakesATickThatASuspensionLeavesToTheNextGeneration(int tickMillis, int ticks) {
        var schedule = new Schedule(false, tickMillis, 20);
        var clock = new TickClock(schedule, new SteppedNetwork(new SimulatedTime(1, Instant.EPOCH), 1).ends.getFirst());
        var view = new Lease(100, Generations.FIRST, Tenure.FOUNDER);
        long end = ShardLine.FIRST
                .suspending(0, 100, Lease.TICKS - TickClock.leasedTicks(schedule))
                .leaseEnd();

        assertThat(end).isEqualTo(100 + ticks);
        assertThat(clock.isLeased(view, GROUP, end)).isTrue();
        assertThat(clock.isLeased(view, GROUP, end + 1)).isFalse();
    }

    @Test
    void theManualLogAgesNoFurtherThanAResultThatIsAwaitedAndHeld() {
        var time = new SimulatedTime(1, Instant.EPOCH);
        var network = new SteppedNetwork(time, 3);
        var clock = new TickClock(Schedule.MANUAL, network.ends.getFirst());
        var gateway = new AwaitedResults(network.ends.get(1));
        var store = new AwaitedResults(network.ends.get(2));
        clock.advance(1000, 1000);
        assertThat(clock.released()).isEqualTo(1000);

        gateway.tellAwaited(64);
        time.advance(Duration.ofSeconds(1));
        assertThat(clock.released()).isEqualTo(64 + Schedule.KEPT_TICKS);

        store.tellHeld(320);
        time.advance(Duration.ofSeconds(1));
        assertThat(clock.released()).isEqualTo(320 + Schedule.KEPT_TICKS);

        gateway.tellAwaited(AwaitedResults.NONE);
        time.advance(Duration.ofSeconds(1));
        assertThat(clock.released()).isEqualTo(1000);
    }
}
