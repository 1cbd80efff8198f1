package io.tailwatch.kafka;

import io.tailwatch.kafka.ResultChanges.Verdict;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.ArrayList;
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

/** Turns a feed's events into records. Each tick is written whole, or lies in a gap that has a record. Not thread-safe. */
final class ResultRecords {
    private static final Schema MATCH = SchemaBuilder.struct()
            .name("io.tailwatch.Match")
            .field("device", Schema.STRING_SCHEMA)
            .field("score_m", Schema.FLOAT64_SCHEMA)
            .field("silent_ticks", Schema.INT32_SCHEMA)
            .field("lag_ticks", Schema.OPTIONAL_INT32_SCHEMA)
            .build();

    /** Fields that came after 0.6.0 are optional, so that a schema registry takes this as compatible. */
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
            .field("resumed", Schema.OPTIONAL_BOOLEAN_SCHEMA)
            .field("from_tick", Schema.OPTIONAL_INT64_SCHEMA)
            .build();

    /** The ride of a gap's record. No id is empty. */
    private static final String NO_RIDE = "";

    private record Due(Result result, boolean starts, boolean isResumed) {}

    private final Map<String, String> partition;
    private final String topic;
    private final Schedule schedule;
    private final Map<Long, String> oldNames;
    private final @Nullable ResultChanges changes;
    private Bookmark passed;
    private boolean hasRead;

    /**
     * @param passed all that it covers has been written, or was no change
     * @param lastPastTick no earlier task can have seen a later one
     * @param oldNames for ids that reached the cluster without their names
     */
    ResultRecords(
            Settings settings, Schedule schedule, Bookmark passed, long lastPastTick, Map<Long, String> oldNames) {
        partition = partition(settings);
        topic = settings.getString(ResultsSource.TOPIC);
        changes = settings.getBoolean(ResultsSource.ONLY_CHANGES) ? new ResultChanges(lastPastTick) : null;
        this.schedule = schedule;
        this.passed = passed;
        this.oldNames = oldNames;
    }

    static Map<String, String> partition(Settings settings) {
        return Map.of("feed", settings.getString(Settings.FEED));
    }

    Schedule schedule() {
        return schedule;
    }

    Bookmark passed() {
        return passed;
    }

    /** The first change needs the tick before it. */
    long firstTickToRead() {
        return passed.nextTick() - (changes == null || hasRead ? 0 : 1);
    }

    List<SourceRecord> of(FeedEvent event) {
        hasRead = true;
        Set<Long> started = new HashSet<>(event.started());
        List<Due> due = new ArrayList<>();
        boolean lacksResults = event.partial();
        for (Result result : event.results()) {
            boolean starts = started.contains(result.query());
            Verdict verdict = changes == null ? Verdict.CHANGED : changes.judge(result, starts);
            if (!passed.covers(result)) {
                lacksResults |= verdict == Verdict.UNKNOWN;
                if (verdict == Verdict.CHANGED || verdict == Verdict.RESUMED) {
                    due.add(new Due(result, starts, verdict == Verdict.RESUMED));
                }
            }
        }
        if (changes != null) {
            changes.endTick();
        }
        return event.tick() < passed.nextTick() ? List.of() : write(event, due, lacksResults);
    }

    private List<SourceRecord> write(FeedEvent event, List<Due> due, boolean lacksResults) {
        List<SourceRecord> records = new ArrayList<>();
        Long gapMillis = passed.gapMillis();
        if (lacksResults && gapMillis == null) {
            gapMillis = event.tick() * schedule.tickMillis();
        } else if (!lacksResults && gapMillis != null && event.tick() > passed.tick()) {
            records.add(gap(schedule.tickAt(gapMillis), event.tick() - 1));
            gapMillis = null;
        }
        passed = Bookmark.after(event.tick(), schedule, gapMillis);
        for (int i = 0; i < due.size(); i++) {
            // The last record also stands for the results after it, which were no change.
            Bookmark place = i == due.size() - 1
                    ? passed
                    : new Bookmark(event.tick(), due.get(i).result.query(), passed.timeMillis(), gapMillis);
            records.add(record(place, value(due.get(i), event)));
        }
        return records;
    }

    private SourceRecord gap(long fromTick, long lastTick) {
        return record(
                Bookmark.after(lastTick, schedule, null),
                new Struct(RESULT)
                        .put("ride", NO_RIDE)
                        .put("tick", lastTick)
                        .put("status", "stale")
                        .put("reason", "gap")
                        .put("started", false)
                        .put("deadline_ms", schedule.deadlineMillis(lastTick))
                        .put("matches", List.of())
                        .put("from_tick", fromTick));
    }

    private SourceRecord record(Bookmark place, Struct value) {
        return new SourceRecord(
                partition, place.offset(), topic, Schema.STRING_SCHEMA, value.getString("ride"), RESULT, value);
    }

    private Struct value(Due due, FeedEvent event) {
        Result result = due.result;
        List<Struct> matches = IntStream.range(0, result.vehicles().length)
                .mapToObj(i -> new Struct(MATCH)
                        .put(
                                "device",
                                shown(result.vehicles()[i], result.names().vehicle(i)))
                        .put("score_m", result.scoresDm()[i] / 10.0)
                        .put("silent_ticks", result.silentTicks()[i])
                        .put("lag_ticks", result.lagTicks().length == 0 ? null : result.lagTicks()[i]))
                .toList();
        Status status = result.status();
        return new Struct(RESULT)
                .put("ride", shown(result.query(), result.names().query()))
                .put("tick", result.tick())
                .put("status", status.isStale() ? "stale" : status.label())
                .put("reason", status.isStale() ? status.label() : null)
                .put("started", due.starts)
                .put(
                        "rider_silent_ticks",
                        result.riderSilentTicks() == Result.NOT_LIVE ? null : result.riderSilentTicks())
                .put("deadline_ms", event.deadlineMillis())
                .put("positions", event.positions() == FeedEvent.UNCOUNTED ? null : event.positions())
                .put("matches", matches)
                .put("resumed", due.isResumed ? true : null);
    }

    private String shown(long number, @Nullable String name) {
        return Names.shown(number, name == null ? oldNames.get(number) : name);
    }
}
