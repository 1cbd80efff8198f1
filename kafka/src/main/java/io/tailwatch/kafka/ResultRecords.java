package io.tailwatch.kafka;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Turns a feed's events into records. Not thread-safe. */
final class ResultRecords {
    private static final Schema MATCH = SchemaBuilder.struct()
            .name("io.tailwatch.Match")
            .field("device", Schema.STRING_SCHEMA)
            .field("score_m", Schema.FLOAT64_SCHEMA)
            .field("silent_ticks", Schema.INT32_SCHEMA)
            .field("lag_ticks", Schema.OPTIONAL_INT32_SCHEMA)
            .build();

    private static final Schema RESULT = SchemaBuilder.struct()
            .name("io.tailwatch.Result")
            .field("ride", Schema.STRING_SCHEMA)
            .field("tick", Schema.INT64_SCHEMA)
            .field("status", Schema.STRING_SCHEMA)
            .field("reason", Schema.OPTIONAL_STRING_SCHEMA)
            .field("started", Schema.BOOLEAN_SCHEMA)
            .field("rider_silent_ticks", Schema.OPTIONAL_INT32_SCHEMA)
            .field("deadline_ms", Schema.INT64_SCHEMA)
            .field("positions", Schema.OPTIONAL_INT64_SCHEMA)
            .field("matches", SchemaBuilder.array(MATCH).build())
            .build();

    private final Map<String, String> partition;
    private final String topic;
    private final boolean onlyChanges;
    private final Names names;
    private Map<Long, Result> previous = Map.of();
    private Bookmark passed;

    /** @param passed all that it covers has been written, or was no change */
    ResultRecords(Settings settings, Names names, Bookmark passed) {
        partition = partition(settings);
        topic = settings.getString(ResultsSource.TOPIC);
        onlyChanges = settings.getBoolean(ResultsSource.ONLY_CHANGES);
        this.names = names;
        this.passed = passed;
    }

    static Map<String, String> partition(Settings settings) {
        return Map.of("feed", settings.getString(Settings.FEED));
    }

    Bookmark passed() {
        return passed;
    }

    List<SourceRecord> of(FeedEvent event, Schedule schedule) {
        Set<Long> started = new HashSet<>(event.started());
        Map<Long, Result> current = recall(event);
        List<Result> due = new ArrayList<>();
        for (Result result : event.results()) {
            if (!passed.covers(result)) {
                current.put(result.query(), result);
                if (!onlyChanges || started.contains(result.query()) || differs(result, previous.get(result.query()))) {
                    due.add(result);
                }
            }
        }
        previous = current;
        if (event.tick() < passed.tick()) {
            return List.of();
        }
        String stale =
                onlyChanges && current.size() == event.results().size() ? Staleness.textOf(current.values()) : null;
        String staleBefore = event.tick() == passed.tick() ? passed.staleBefore() : passed.stale();
        passed = Bookmark.after(event.tick(), schedule, stale);
        List<SourceRecord> records = new ArrayList<>();
        for (Result result : due) {
            // The last record also stands for the results after it, which were no change.
            Bookmark place = records.size() == due.size() - 1
                    ? passed
                    : new Bookmark(event.tick(), result.query(), passed.timeMillis(), stale, staleBefore);
            String ride = names.of(result.query());
            records.add(new SourceRecord(
                    partition,
                    place.offset(),
                    topic,
                    Schema.STRING_SCHEMA,
                    ride,
                    RESULT,
                    value(ride, result, started.contains(result.query()), event)));
        }
        return records;
    }

    /** Those of an event's results that an earlier task has passed, as it saw them. */
    private Map<Long, Result> recall(FeedEvent event) {
        Map<Long, Result> seen = new HashMap<>();
        Staleness staleness = event.tick() > passed.tick()
                ? null
                : Staleness.read(
                        event.tick() == passed.tick() ? passed.stale() : passed.staleBefore(), event.results());
        if (staleness != null) {
            event.results().stream()
                    .filter(passed::covers)
                    .forEach(result -> seen.computeIfAbsent(result.query(), query -> staleness.asItWas(result)));
        }
        return seen;
    }

    private static boolean differs(Result result, @Nullable Result before) {
        return before == null
                || before.status() != result.status()
                || !Arrays.equals(before.vehicles(), result.vehicles());
    }

    private Struct value(String ride, Result result, boolean starts, FeedEvent event) {
        List<Struct> matches = IntStream.range(0, result.vehicles().length)
                .mapToObj(i -> new Struct(MATCH)
                        .put("device", names.of(result.vehicles()[i]))
                        .put("score_m", result.scoresDm()[i] / 10.0)
                        .put("silent_ticks", result.silentTicks()[i])
                        .put("lag_ticks", result.lagTicks().length == 0 ? null : result.lagTicks()[i]))
                .toList();
        Status status = result.status();
        return new Struct(RESULT)
                .put("ride", ride)
                .put("tick", result.tick())
                .put("status", status.isStale() ? "stale" : status.label())
                .put("reason", status.isStale() ? status.label() : null)
                .put("started", starts)
                .put(
                        "rider_silent_ticks",
                        result.riderSilentTicks() == Result.NOT_LIVE ? null : result.riderSilentTicks())
                .put("deadline_ms", event.deadlineMillis())
                .put("positions", event.positions() == FeedEvent.UNCOUNTED ? null : event.positions())
                .put("matches", matches);
    }
}
