package io.tailwatch.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SmallWindowRetentionTest {
    @Test
    void theLogHasThreeWindowsForEveryTickThatMayBeSearched() {
        for (int window : new int[] {1, 60, 101, 600}) {
            for (Schedule schedule : List.of(Schedule.WALL, Schedule.MANUAL)) {
                Retention retention = new Retention(new ClusterConfig(
                        1, "test", List.of(new Member(0, "127.0.0.1", 1, 2)), 1, window, schedule, "cost"));
                LongStream.rangeClosed(0, 3000).forEach(tick -> retention.observe(tick, tick));
                long searched = 3000L - (schedule.manual() ? Schedule.KEPT_TICKS : 5);

                assertThat(retention.keepFrom()).isLessThanOrEqualTo(Measure.TRAIL.oldestNeededBy(searched, window));
            }
        }
    }

    @Test
    void anArchiveHasTwoHundredTicksToComeBack() {
        Retention retention = new Retention(
                new ClusterConfig(1, "test", List.of(new Member(0, "127.0.0.1", 1, 2)), 1, 10, Schedule.WALL, "cost"));

        LongStream.rangeClosed(0, 1000).forEach(tick -> retention.observe(tick, tick));

        assertThat(retention.keepFrom()).isLessThanOrEqualTo(800);
        assertThat(Retention.ticksKept(Schedule.WALL, 10)).isGreaterThan(1000 - (int) retention.keepFrom());
    }
}
