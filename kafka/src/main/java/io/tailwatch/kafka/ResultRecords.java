package io.tailwatch.kafka;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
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

    /** A record's place in its feed, whose events have their results in order of query. */
    record Offset(long tick, long query) {
        static @Nullable Offset of(@Nullable Map<String, Object> stored) {
            return stored == null
                    ? null
                    : new Offset(
                            Long.parseLong(String.valueOf(stored.get("tick"))),
                            Long.parseLong(String.valueOf(stored.get("query"))));
        }

        /** The query is text, as tools that show offsets would round it. */
        Map<String, Object> stored() {
            return Map.of("tick", tick, "query", Long.toString(query));
        }

        boolean covers(Result result) {
            return result.tick() < tick || (result.tick() == tick && result.query() <= query);
        }
    }

    private final Map<String, String> partition;
    private final String topic;
    private final boolean onlyChanges;
    private final Names names;
    private Map<Long, Result> previous = Map.of();
    private @Nullable Offset last;

    ResultRecords(Settings settings, Names names, @Nullable Offset last) {
        partition = partition(settings);
        topic = settings.getString(ResultsSource.TOPIC);
        onlyChanges = settings.getBoolean(ResultsSource.ONLY_CHANGES);
        this.names = names;
        this.last = last;
    }

    static Map<String, String> partition(Settings settings) {
        return Map.of("feed", settings.getString(Settings.FEED));
    }

    /** That of the last record, of this task or one before it. */
    @Nullable
    Offset last() {
        return last;
    }

    List<SourceRecord> of(FeedEvent event) {
        Set<Long> started = new HashSet<>(event.started());
        Map<Long, Result> current = new HashMap<>();
        List<SourceRecord> records = new ArrayList<>();
        for (Result result : event.results()) {
            // It may have been written with another status than it has now, so nothing is compared with it.
            if (last != null && last.covers(result)) {
                continue;
            }
            current.put(result.query(), result);
            boolean starts = started.contains(result.query());
            if (!onlyChanges || starts || differs(result, previous.get(result.query()))) {
                last = new Offset(result.tick(), result.query());
                String ride = names.of(result.query());
                records.add(new SourceRecord(
                        partition,
                        last.stored(),
                        topic,
                        Schema.STRING_SCHEMA,
                        ride,
                        RESULT,
                        value(ride, result, starts, event)));
            }
        }
        previous = current;
        return records;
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
