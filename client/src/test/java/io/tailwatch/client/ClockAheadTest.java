package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockAheadTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {250, 500, 1000})
    void aPhoneThatIsFiveSecondsAheadFillsEachTickHoweverOftenItReports(long periodMillis) {
        var chooser = new TickChooser(Duration.ofSeconds(6));
        SortedSet<Long> ticks = new TreeSet<>();

        for (long now = START_MILLIS; now < START_MILLIS + 30_000; now += periodMillis) {
            long tick = chooser.choose(7, now + 5000, Schedule.WALL, now);
            if (tick != TickChooser.NONE) {
                assertThat(tick).isLessThanOrEqualTo(Schedule.WALL.tickAt(now) + Schedule.MAX_TICKS_AHEAD);
                ticks.add(tick);
            }
        }

        assertThat(ticks).hasSizeGreaterThanOrEqualTo(30);
    }
}
