package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class ResultRecordsTest {
    private static final Bookmark START = Bookmark.after(0, Schedule.WALL, null);

    private static ResultRecords records(boolean onlyChanges, Bookmark last) {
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
        SourceRecord second = records(false, START).of(event, Schedule.WALL).get(1);
        assertThat(records(false, Objects.requireNonNull(Bookmark.of(second.sourceOffset())))
                        .of(event, Schedule.WALL))
                .extracting(SourceRecord::key)
                .containsExactly(Long.toString(Long.MAX_VALUE));
    }

    @Test
    void aRestartAfterAnyRecordWritesTheSameChangesThoughThePastNowReadsAsLate() {
        SplittableRandom random = new SplittableRandom(1);
        List<FeedEvent> events = new ArrayList<>();
        for (long tick = 1; tick <= 40; tick++) {
            List<Result> results = new ArrayList<>();
            for (int query = 0; query < 5; query++) {
                Result usual = new Result(query, tick, Status.EXACT, 0, new long[] {tick / 9}, new long[1], new int[1]);
                results.add(
                        switch (random.nextInt(12)) {
                            case 0 -> usual.late();
                            case 1 -> Result.incomplete(query, tick);
                            default -> query == 0 ? Result.noPath(query, tick) : usual;
                        });
            }
            FeedEvent event = new FeedEvent(tick, 1, results);
            events.add(tick % 10 > 7 ? event.late() : event);
        }
        List<SourceRecord> all = changesAfter(START, events);
        for (int i = 0; i < all.size(); i++) {
            assertThat(changesAfter(
                            Objects.requireNonNull(Bookmark.of(all.get(i).sourceOffset())), events))
                    .isEqualTo(all.subList(i + 1, all.size()));
        }
    }

    private static List<SourceRecord> changesAfter(Bookmark place, List<FeedEvent> events) {
        ResultRecords records = records(true, place);
        return events.stream()
                .filter(event -> event.tick() >= place.firstTickToRead())
                .map(event -> new FeedEvent(
                        event.tick(),
                        1,
                        event.results().stream()
                                .map(result -> place.covers(result) ? result.late() : result)
                                .toList()))
                .flatMap(event -> records.of(event, Schedule.WALL).stream())
                .toList();
    }

    @Test
    void aChangeIsAnotherListStatusOrRide() {
        ResultRecords records = records(true, START);
        assertThat(Stream.of(
                                event(1, 8),
                                event(2, 8),
                                event(3, 9),
                                event(4, 9).late(),
                                event(5, 9),
                                event(6, 9),
                                event(7, 9, 1L))
                        .flatMap(event -> records.of(event, Schedule.WALL).stream()))
                .extracting(record -> ((Struct) record.value()).getInt64("tick"))
                .containsExactly(1L, 3L, 4L, 5L, 7L);
    }

    @Test
    void theStalenessOfAWholeCityFitsInAnOffset() {
        SplittableRandom random = new SplittableRandom(1);
        List<Result> results = random.longs(50_000, 0, Long.MAX_VALUE)
                .mapToObj(query -> switch (random.nextInt(3)) {
                    case 0 -> Result.noPath(query, 5);
                    case 1 -> Result.noPath(query, 5).late();
                    default -> Result.incomplete(query, 5);
                })
                .toList();
        String text = Staleness.textOf(results);
        assertThat(text).hasSizeLessThan(20_000);
        Staleness read = Objects.requireNonNull(Staleness.read(text, results));
        assertThat(results)
                .allMatch(
                        was -> Objects.requireNonNull(read.asItWas(was.late())).status() == was.status());
        assertThat(Staleness.read(text, results.subList(1, results.size()))).isNull();
    }
}
