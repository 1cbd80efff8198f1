package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.AsOf;
import io.tailwatch.model.Sequence;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RideRecordTest {
    private static final long MILLIS = 1_800_000_000_000L;
    private static final int LONGEST_TOPIC = 249;

    private static RideRecord read(String topic, int partition, long offset) {
        String end = "{\"ride\":1,\"event\":\"end\"}";
        var record = new SinkRecord(topic, partition, null, "", null, end, offset, MILLIS, TimestampType.CREATE_TIME);
        return Objects.requireNonNull(
                new RideRecord.Reader(Records.settings(RidesSink.definition(), Map.of())).read(record));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 999_999, 999_999_999, 99_999_999_999L})
    void recordsWithNoTimeKeepTheirPartitionsOrderAtAnyOffset(long offset) {
        RideRecord first = read("rides", 0, offset);

        assertThat(first.asOf()).isEqualTo(AsOf.of(Instant.ofEpochMilli(MILLIS)));
        assertThat(Sequence.follows(read("rides", 0, offset + 1).sequence(), first.sequence()))
                .isTrue();
        assertThat(Sequence.areComparable(read("rides", 1, offset).sequence(), first.sequence()))
                .isFalse();
        assertThat(Sequence.areComparable(read("others", 0, offset).sequence(), first.sequence()))
                .isFalse();
    }

    @Test
    void aTopicMayHaveTheLongestNameThatKafkaAllows() {
        assertThat(read("t".repeat(LONGEST_TOPIC), 99_999, 0).ends()).isTrue();
    }
}
