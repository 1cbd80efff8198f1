package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.kafka.ReplayBacklog.Kind;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogSkipperTest {
    private static final TopicPartition PARTITION = StubWorker.partition(0);
    private static final Duration TICK = Duration.ofSeconds(1);

    private final OutcomeTally tally =
            new OutcomeTally(Records.settings(PositionsSink.definition(), Map.of()), letter -> {});
    private long next;
    private final ReplayBacklog replayBacklog = new ReplayBacklog((partition, offset) -> next = offset, tally);
    private final Ends ends = new Ends();
    private long timelySurplus;
    private final BacklogSkipper skipper = new BacklogSkipper(ends, replayBacklog, () -> timelySurplus);

    BacklogSkipperTest() {
        ends.watch(List.of(PARTITION));
    }

    @AfterEach
    void close() {
        tally.close();
    }

    /** Ten thousand records are written each second, and each is of use for three. */
    private Kind readAt(int second, long timestamp) {
        ends.note(Map.of(PARTITION, 10_000L * second), second * TICK.toNanos());
        SinkRecord record =
                new SinkRecord("topic", 0, null, null, null, "{}", next++, timestamp, TimestampType.CREATE_TIME);
        Kind kind = replayBacklog.pass(record, 1000L * second);
        if (kind == Kind.NEW) {
            skipper.skipIfBehind(record, second * TICK.toNanos(), TICK.multipliedBy(3), TICK);
        }
        return kind;
    }

    private void pause(int from, int to) {
        IntStream.range(from, to)
                .forEach(second -> ends.note(Map.of(PARTITION, 10_000L * second), second * TICK.toNanos()));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void onlyWhatWasWrittenBeforeTheOpenTicksIsPassedOverWhateverItsTimestamp(long timestamp) {
        pause(0, 3);
        readAt(3, timestamp);
        assertThat(next).isEqualTo(1);

        pause(4, 60);
        readAt(60, timestamp);
        assertThat(List.of(readAt(60, timestamp), readAt(60, timestamp))).containsExactly(Kind.PASSED_OVER, Kind.NEW);
        assertThat(next).isEqualTo(570_001);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(2);
    }

    @Test
    void aTaskThatFallsBehindAgainGoesToTheEndButNotInALaterOutage() {
        pause(0, 10);
        readAt(10, 0);
        readAt(11, 0);
        readAt(11, 0);
        assertThat(next).isEqualTo(109_999);

        pause(12, 60);
        readAt(60, 0);
        readAt(60, 0);
        assertThat(next).isEqualTo(569_999);
    }

    @Test
    void aTaskThatReadsMostOfEachTickPassesOverNothingOfUse() {
        for (int second = 1; second < 60; second++) {
            for (int read = 0; read < 9000; read++) {
                long oldestOfUse = Math.max(next + 1, 10_000L * (second - 3));
                readAt(second, 0);
                assertThat(next).isLessThanOrEqualTo(oldestOfUse);
            }
        }
    }

    /** Positions take a second to reach Kafka, so those at the edge of use are late already. */
    @ParameterizedTest
    @ValueSource(ints = {9000, 9800})
    void aTaskThatReadsMostOfEachTickTooLateGoesToTheEnd(int perSecond) {
        int lastSaving = 0;
        for (int second = 1; second < 200; second++) {
            for (int read = 0; read < perSecond && next < 10_000L * second; read++) {
                boolean isLate = next < 10_000L * (second - 2);
                timelySurplus += isLate ? -1 : 1;
                lastSaving = isLate ? lastSaving : second;
                readAt(second, 0);
            }
            assertThat(second - lastSaving).isLessThan(30);
        }
    }

    @Test
    void aTaskThatKeepsFallingBehindGoesBackOnlyOnceItKeepsUp() {
        pause(0, 10);
        readAt(10, 0);
        readAt(11, 0);
        readAt(11, 0);
        long present = next;
        steerAt(12);
        assertThat(next).isEqualTo(present);

        steerAt(16);
        assertThat(next).isEqualTo(replayBacklog.firstOwed(PARTITION));
    }

    private void steerAt(int second) {
        replayBacklog.steer(
                new Schedule(false, 1000, 0), 1000L * second, 0, skipper.leavesSpareTime(second * TICK.toNanos()));
    }

    @Test
    void eachRecordThatWasPassedOverIsReadOnceLater() {
        pause(0, 4);
        readAt(4, 0);
        int paid = 0;
        while (replayBacklog.firstOwed(PARTITION) != OffsetSet.NONE) {
            paid += readAt(4, 0) == Kind.PASSED_OVER ? 1 : 0;
            steerAt(4);
        }
        assertThat(paid).isEqualTo(9999);
    }

    @Test
    void theEndsOfATopicThatWasMadeAnewAreForgotten() {
        pause(0, 10);
        ends.note(Map.of(PARTITION, 5L), 10 * TICK.toNanos());
        assertThat(ends.at(PARTITION, 9 * TICK.toNanos())).isZero();
    }
}
