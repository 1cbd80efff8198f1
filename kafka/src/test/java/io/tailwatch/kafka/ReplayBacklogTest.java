package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.kafka.ReplayBacklog.Kind;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplayBacklogTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final Schedule SCHEDULE = new Schedule(false, 1000, 0);

    private final OutcomeTally tally =
            new OutcomeTally(Records.settings(PositionsSink.definition(), Map.of()), letter -> {});
    private long next;
    private final ReplayBacklog replayBacklog = new ReplayBacklog((partition, offset) -> next = offset, tally);

    @AfterEach
    void close() {
        tally.close();
    }

    private static SinkRecord at(long offset) {
        return new SinkRecord("topic", 0, null, null, null, "{}", offset);
    }

    private Kind read(long millis) {
        return replayBacklog.pass(at(next++), millis);
    }

    private void readTenAndOwe(long... offsets) {
        while (next < 10) {
            read(0);
        }
        for (long offset : offsets) {
            replayBacklog.owe(at(offset));
        }
    }

    @Test
    void eachRecordIsNewOnceAndEachDebtIsPaidOnceAndNeverNearAClose() {
        SplittableRandom random = new SplittableRandom(1);
        TreeSet<Long> owed = new TreeSet<>();
        long fresh = 0;
        int paid = 0;
        for (long millis = 0; millis < 200_000; millis += 10) {
            for (int i = random.nextInt(40); i > 0; i--) {
                long offset = next;
                Kind kind = read(millis);
                assertThat(offset).isLessThanOrEqualTo(fresh);
                assertThat(kind).isEqualTo(offset == fresh ? Kind.NEW : owed.remove(offset) ? Kind.OWED : Kind.SEEN);
                assertThat(offset >= fresh - 1 || millis % 1000 < 500).isTrue();
                fresh += kind == Kind.NEW ? 1 : 0;
                paid += kind == Kind.OWED ? 1 : 0;
                if (kind != Kind.SEEN && millis < 20_000 && random.nextInt(3) == 0) {
                    replayBacklog.owe(at(offset));
                    owed.add(offset);
                }
            }
            assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(owed.isEmpty() ? OffsetSet.NONE : owed.first());
            replayBacklog.steer(SCHEDULE, millis, millis < 15_000 ? Shipments.MOST_SET_ASIDE : 0, true);
        }
        assertThat(paid).isGreaterThan(10_000);
        assertThat(owed).isEmpty();
        assertThat(tally.of("skipped")).isZero();
    }

    @Test
    void aTripNeedsRoomAndWaitsForItsFirstRecord() {
        readTenAndOwe(2, 5);
        replayBacklog.steer(SCHEDULE, 1000, Shipments.MOST_SET_ASIDE, true);
        assertThat(next).isEqualTo(10);
        replayBacklog.steer(SCHEDULE, 2000, 0, true);
        replayBacklog.steer(SCHEDULE, 2500, 0, true);
        assertThat(read(2500)).isEqualTo(Kind.OWED);
        replayBacklog.steer(SCHEDULE, 2500, Shipments.MOST_SET_ASIDE, true);
        assertThat(List.of(read(2500), read(2500))).containsExactly(Kind.SEEN, Kind.NEW);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(5);
    }

    @Test
    void oneBeginsNowAndThenHoweverManyAreHeld() {
        readTenAndOwe(2, 3);
        for (long millis = 1000; millis <= 5000; millis += 1000) {
            assertThat(next).isEqualTo(10);
            replayBacklog.steer(SCHEDULE, millis, Shipments.MOST_SET_ASIDE, true);
        }
        assertThat(read(5000)).isEqualTo(Kind.OWED);
        replayBacklog.steer(SCHEDULE, 5100, Shipments.MOST_SET_ASIDE, true);
        assertThat(read(5100)).isEqualTo(Kind.OWED);
    }

    @Test
    void aRecordThatKafkaHasDroppedIsCountedAndHoldsNothingBack() {
        readTenAndOwe(2, 3, 5);
        replayBacklog.steer(SCHEDULE, 1000, 0, true);
        next = 5;
        assertThat(read(1000)).isEqualTo(Kind.OWED);
        assertThat(tally.of("skipped")).isEqualTo(2);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(OffsetSet.NONE);
    }

    @Test
    void whatAResetToTheEndPassesOverIsOwed() {
        readTenAndOwe(2);
        replayBacklog.steer(SCHEDULE, 1000, 0, true);
        next = 12;
        assertThat(read(1000)).isEqualTo(Kind.NEW);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(10);

        replayBacklog.steer(SCHEDULE, 1000, 0, true);
        replayBacklog.steer(SCHEDULE, 2000, 0, true);
        assertThat(List.of(read(2000), read(2000))).containsOnly(Kind.PASSED_OVER);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(OffsetSet.NONE);
    }

    @Test
    void aSkipAddsToWhatIsOwed() {
        readTenAndOwe(2);
        replayBacklog.skipTo(PARTITION, 5000);
        replayBacklog.steer(SCHEDULE, 1000, 0, true);
        assertThat(read(1000)).isEqualTo(Kind.OWED);
        replayBacklog.steer(SCHEDULE, 1300, 0, true);
        assertThat(List.of(read(1300), read(1300))).containsExactly(Kind.PASSED_OVER, Kind.NEW);
        assertThat(next).isEqualTo(5001);
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(10);
    }

    @Test
    void whatComesAgainUnaskedIsNew() {
        readTenAndOwe(2);
        next = 4;
        assertThat(List.of(read(0), read(0))).containsOnly(Kind.NEW);

        replayBacklog.forget(List.of(PARTITION));
        replayBacklog.owe(at(3));
        assertThat(replayBacklog.firstOwed(PARTITION)).isEqualTo(OffsetSet.NONE);
    }

    @Test
    void itsMemoryIsBoundedAndItForgetsNoDebt() {
        next = 200_000_000;
        read(0);
        for (long offset = 0; offset < next; offset += 5000) {
            replayBacklog.owe(at(offset));
        }
        replayBacklog.steer(SCHEDULE, 1000, 0, true);
        assertThat(replayBacklog.bytes()).isLessThan(16 << 20);
        for (long offset = 0; offset <= 200_000_000; offset += 5000) {
            assertThat(replayBacklog.firstOwed(PARTITION)).isLessThanOrEqualTo(offset);
            assertThat(replayBacklog.pass(at(offset), 1000)).isEqualTo(Kind.OWED);
        }
    }
}
