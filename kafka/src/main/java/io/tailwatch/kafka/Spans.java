package io.tailwatch.kafka;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When a feed's rides had their queries, which the cluster forgets soon after their ends. Not thread-safe. */
final class Spans {
    private static final Duration PRUNE_PERIOD = Duration.ofMinutes(10);

    /** For each id, its queries' last times by their first. A query also ends where the next begins. */
    private final Map<Long, NavigableMap<Long, Long>> byQuery = new HashMap<>();

    private long prunedAtMillis;

    void note(Entry.Span span) {
        byQuery.computeIfAbsent(span.query(), id -> new TreeMap<>()).put(span.firstMillis(), span.lastMillis());
    }

    /** The event, with an incomplete result for each ride that the cluster has forgotten. Give it events in order. */
    FeedEvent complete(FeedEvent event, Schedule schedule) {
        long millis = event.tick() * schedule.tickMillis();
        if (millis - prunedAtMillis > PRUNE_PERIOD.toMillis()) {
            byQuery.values().removeIf(spans -> spans.lastEntry().getValue() < millis);
            prunedAtMillis = millis;
        }
        if (!event.partial()) {
            return event;
        }
        Map<Long, Result> results = new TreeMap<>();
        event.results().forEach(result -> results.put(result.query(), result));
        List<Long> started = new ArrayList<>(event.started());
        byQuery.forEach((query, spans) -> {
            Map.Entry<Long, Long> span = spans.floorEntry(millis);
            if (span != null && millis <= span.getValue() && !results.containsKey(query)) {
                results.put(query, Result.incomplete(query, event.tick()));
                if (span.getKey() == millis) {
                    started.add(query);
                }
            }
        });
        return new FeedEvent(
                event.tick(), event.deadlineMillis(), List.copyOf(results.values()), started, true, event.positions());
    }

    /**
     * Ends the spans of the rides that a whole event lacks, and returns them. The rides sink does not hear of an end over HTTP.
     */
    List<Entry.Span> endedBefore(FeedEvent event, Schedule schedule, String feed) {
        if (event.partial()) {
            return List.of();
        }
        long millis = event.tick() * schedule.tickMillis();
        long[] running =
                event.results().stream().mapToLong(Result::query).sorted().toArray();
        List<Entry.Span> ended = new ArrayList<>();
        byQuery.forEach((query, spans) -> {
            Map.Entry<Long, Long> span = spans.floorEntry(millis);
            if (span != null && millis <= span.getValue() && Arrays.binarySearch(running, query) < 0) {
                ended.add(new Entry.Span(feed, query, span.getKey(), millis - schedule.tickMillis()));
            }
        });
        ended.forEach(this::note);
        return ended;
    }
}
