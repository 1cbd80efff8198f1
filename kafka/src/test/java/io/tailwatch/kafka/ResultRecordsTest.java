package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class ResultRecordsTest {
    private static ResultRecords records(boolean onlyChanges, ResultRecords.Offset last) {
        return new ResultRecords(
                Records.settings(
                        ResultsSource.definition(),
                        Map.of(ResultsSource.TOPIC, "out", ResultsSource.ONLY_CHANGES, "" + onlyChanges)),
                new Names(),
                last);
    }

    private static FeedEvent event(long tick, long vehicle, Long... started) {
        return new FeedEvent(
                tick,
                1,
                List.of(new Result(1, tick, Status.EXACT, 0, new long[] {vehicle}, new long[] {tick}, new int[1])),
                List.of(started));
    }

    @Test
    void aRestartWithinATickWritesTheRestOfIt() {
        FeedEvent event = new FeedEvent(
                5,
                1,
                List.of(Result.noPath(1, 5), Result.noPath(Long.MAX_VALUE - 1, 5), Result.noPath(Long.MAX_VALUE, 5)));
        SourceRecord second = records(false, null).of(event).get(1);
        assertThat(records(false, ResultRecords.Offset.of(new HashMap<>(second.sourceOffset())))
                        .of(event))
                .extracting(SourceRecord::key)
                .containsExactly(Long.toString(Long.MAX_VALUE));
    }

    @Test
    void aChangeIsAnotherListStatusOrRide() {
        ResultRecords records = records(true, null);
        assertThat(Stream.of(
                                event(1, 8),
                                event(2, 8),
                                event(3, 9),
                                event(4, 9).late(),
                                event(5, 9),
                                event(6, 9),
                                event(7, 9, 1L))
                        .flatMap(event -> records.of(event).stream()))
                .extracting(record -> ((Struct) record.value()).getInt64("tick"))
                .containsExactly(1L, 3L, 4L, 5L, 7L);
    }
}
