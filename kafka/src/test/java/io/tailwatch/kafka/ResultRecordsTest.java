package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class ResultRecordsTest {
    private static final Bookmark START = Bookmark.after(0, Schedule.WALL, null);

    private static ResultRecords records(boolean onlyChanges, Bookmark last) {
        return records(onlyChanges, last, 0);
    }

    private static ResultRecords records(boolean onlyChanges, Bookmark last, long lastPastTick) {
        return new ResultRecords(
                Records.settings(
                        ResultsSource.definition(),
                        Map.of(ResultsSource.TOPIC, "out", ResultsSource.ONLY_CHANGES, "" + onlyChanges)),
                Schedule.WALL,
                last,
                lastPastTick,
                Map.of());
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
        SourceRecord second = records(false, START).of(event).get(1);
        assertThat(records(false, Objects.requireNonNull(Bookmark.of(second.sourceOffset())))
                        .of(event))
                .extracting(SourceRecord::key)
                .containsExactly(Long.toString(Long.MAX_VALUE));
    }

    private static Struct value(SourceRecord record) {
        return (Struct) record.value();
    }

    private static Bookmark placeOf(SourceRecord record) {
        return Objects.requireNonNull(Bookmark.of(record.sourceOffset()));
    }

    private static List<SourceRecord> read(ResultRecords records, List<FeedEvent> events) {
        long first = records.firstTickToRead();
        return events.stream()
                .filter(event -> event.tick() >= first)
                .flatMap(event -> records.of(event).stream())
                .toList();
    }

    /** What a consumer knows of a ride. */
    private static String said(Struct value) {
        return value.get("status") + " " + value.get("reason") + devices(value);
    }

    private static List<String> devices(Struct value) {
        return value.<Struct>getArray("matches").stream()
                .map(match -> match.getString("device"))
                .toList();
    }

    @Test
    void aRestartWritesNoFalseChangeAndHidesNoTrueOne() {
        SplittableRandom random = new SplittableRandom(1);
        List<FeedEvent> events = new ArrayList<>();
        for (long tick = 1; tick <= 40; tick++) {
            List<Result> results = new ArrayList<>();
            for (int query = 0; query < 5; query++) {
                Result usual = new Result(
                        query, tick, Status.EXACT, 0, new long[] {(tick + query) / 9}, new long[1], new int[1]);
                results.add(
                        switch (random.nextInt(30)) {
                            case 0 -> usual.late();
                            case 1 -> Result.incomplete(query, tick);
                            default -> query == 0 ? Result.noPath(query, tick) : usual;
                        });
            }
            events.add(new FeedEvent(tick, 1, results));
        }
        List<SourceRecord> all = read(records(true, START), events);
        for (int written = 1; written <= all.size(); written++) {
            Bookmark place = placeOf(all.get(written - 1));
            for (long restart = place.tick(); restart < 40; restart += 3) {
                checkRestart(all.subList(0, written), place, restart, events);
            }
        }
    }

    /** The cluster keeps the last ten ticks' matches. */
    private static void checkRestart(List<SourceRecord> before, Bookmark place, long restart, List<FeedEvent> events) {
        List<FeedEvent> again = events.stream()
                .map(event -> event.tick() > restart - 10
                        ? event
                        : new FeedEvent(
                                event.tick(),
                                1,
                                event.results().stream()
                                        .map(result -> Result.incomplete(result.query(), result.tick()))
                                        .toList()))
                .map(event -> event.tick() > restart ? event : event.late())
                .toList();
        Map<String, Struct> known = new HashMap<>();
        before.forEach(record -> known.put(value(record).getString("ride"), value(record)));
        List<Struct> after = read(records(true, place, restart), again).stream()
                .map(ResultRecordsTest::value)
                .toList();
        for (FeedEvent event : events.subList((int) place.nextTick() - 1, events.size())) {
            long tick = event.tick();
            for (Struct value : after) {
                if (value.getInt64("tick") == tick && !value.getString("ride").isEmpty()) {
                    Struct last = known.put(value.getString("ride"), value);
                    if (value.get("resumed") == null) {
                        Function<Struct, Object> what =
                                tick > restart ? ResultRecordsTest::said : ResultRecordsTest::devices;
                        assertThat(what.apply(value)).isNotEqualTo(what.apply(Objects.requireNonNull(last)));
                    }
                }
            }
            boolean isInAGap = after.stream()
                    .anyMatch(value -> value.get("from_tick") != null
                            && value.getInt64("from_tick") <= tick
                            && tick <= value.getInt64("tick"));
            for (SourceRecord truth : records(false, START).of(event)) {
                Struct shown = Objects.requireNonNull(known.getOrDefault(truth.key(), value(truth)));
                if (tick > restart) {
                    assertThat(said(shown)).isEqualTo(said(value(truth)));
                } else if (!isInAGap) {
                    assertThat(devices(shown)).isEqualTo(devices(value(truth)));
                }
            }
        }
    }

    @Test
    void ticksThatMayLackARideHaveOneGapRecordAlsoThroughARestart() {
        List<FeedEvent> events = LongStream.rangeClosed(1, 5)
                .mapToObj(tick ->
                        new FeedEvent(tick, 1, List.of(Result.incomplete(1, tick)), List.of(), tick == 2 || tick == 3))
                .toList();
        List<SourceRecord> all = read(records(false, START), events);
        assertThat(all).extracting(SourceRecord::key).containsExactly("1", "1", "1", "", "1", "1");
        assertThat(Stream.of("status", "reason", "from_tick", "tick").map(value(all.get(3))::get))
                .containsExactly("stale", "gap", 2L, 3L);
        for (int i = 0; i < all.size(); i++) {
            assertThat(read(records(false, placeOf(all.get(i))), events)).isEqualTo(all.subList(i + 1, all.size()));
        }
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
                        .flatMap(event -> records.of(event).stream()))
                .extracting(record -> ((Struct) record.value()).getInt64("tick"))
                .containsExactly(1L, 3L, 4L, 5L, 7L);
    }
}
