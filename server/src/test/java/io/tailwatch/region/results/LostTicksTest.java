package io.tailwatch.region.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fetch that finds nothing spares other streams the ticks after it, which no server has either. */
class LostTicksTest {
    private static final long TICK = 1000;

    @ParameterizedTest
    @CsvSource({"0, 100, 1009", "0, 950, 1009", "1000, 100, 1008", "1000, 950, 1009"})
    void noTickIsLostWhileItMayStillBeSearched(long slackMillis, long afterCloseMillis, long lostThrough) {
        var schedule = new Schedule(false, 1000, 500, slackMillis);
        var time = new SimulatedTime(1, Instant.ofEpochMilli(schedule.closeMillis(TICK + 10) + afterCloseMillis));
        var server = new SteppedNetwork(time, 1).ends.getFirst();
        var _ = new ResultStore(time, server, server, ResultSpace.HEAP_ONLY);
        var collector = new ResultCollector(time.newLoop("streams"), schedule, server, server, () -> -1, _ -> {});

        var wanted = new WantedQueries(1);
        wanted.add(7);
        collector.collect(List.of(new TickResults(TICK, wanted)), () -> {});
        time.advance(Duration.ofMillis(20));

        assertThat(collector.lostThrough(TICK + 1)).isEqualTo(lostThrough);
    }
}
