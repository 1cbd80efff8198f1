package io.tailwatch.kafka;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * How far a source has dealt with its feed, whose events have their results in order of query.
 *
 * @param timeMillis when the tick began, which tells how long it was. 0.5.0 stored none.
 * @param stale the tick's {@link Staleness}, if only changes are written
 * @param staleBefore that of the tick before, with which the rest of this one is compared
 */
record Bookmark(
        long tick,
        long query,
        @Nullable Long timeMillis,
        @Nullable String stale,
        @Nullable String staleBefore) {
    /** 0.5.0's offsets have no number. */
    private static final int FORMAT = 2;

    /** With no time stored, a tick that would be further off is taken for one of another length. */
    private static final Duration FURTHEST = Duration.ofDays(365);

    static @Nullable Bookmark of(@Nullable Map<String, ?> offset) {
        if (offset == null) {
            return null;
        }
        if (offset.containsKey("format") && number(offset, "format") > FORMAT) {
            throw new ConnectException("the source's offset is a later release's: " + offset);
        }
        return new Bookmark(
                number(offset, "tick"),
                number(offset, "query"),
                offset.containsKey("time_ms") ? number(offset, "time_ms") : null,
                Objects.toString(offset.get("stale"), null),
                Objects.toString(offset.get("stale_before"), null));
    }

    private static long number(Map<String, ?> offset, String name) {
        try {
            return Long.parseLong(String.valueOf(offset.get(name)));
        } catch (NumberFormatException e) {
            throw new ConnectException("the source's offset needs a whole number as its " + name + ": " + offset, e);
        }
    }

    /** After all of a tick. */
    static Bookmark after(long tick, Schedule schedule, @Nullable String stale) {
        return new Bookmark(tick, Long.MAX_VALUE, tick * schedule.tickMillis(), stale, null);
    }

    /** The query is text, as tools that show offsets would round it. */
    Map<String, Object> offset() {
        Map<String, Object> offset =
                new HashMap<>(Map.of("format", FORMAT, "tick", tick, "query", Long.toString(query)));
        offset.computeIfAbsent("time_ms", name -> timeMillis);
        offset.computeIfAbsent("stale", name -> stale);
        offset.computeIfAbsent("stale_before", name -> staleBefore);
        return offset;
    }

    /** As an {@link Entry.Lull} names it. */
    String name() {
        return tick + "/" + query;
    }

    boolean covers(Result result) {
        return result.tick() < tick || (result.tick() == tick && result.query() <= query);
    }

    /** The first that is to be written, or compared with. */
    long firstTickToRead() {
        if (query == Long.MAX_VALUE) {
            return stale == null ? tick + 1 : tick;
        }
        return staleBefore == null ? tick : tick - 1;
    }

    /** The same place in a cluster whose ticks may have another length, as after a restore. */
    Bookmark in(Schedule schedule, long nowMillis) {
        double ifAlike = (double) tick * schedule.tickMillis();
        double millis = timeMillis != null
                ? timeMillis
                : Math.abs(nowMillis - ifAlike) < FURTHEST.toMillis() ? ifAlike : nowMillis;
        long tickMillis = Math.round(millis / Math.max(1, tick));
        return tickMillis == schedule.tickMillis()
                ? new Bookmark(tick, query, tick * tickMillis, stale, staleBefore)
                : after(schedule.tickAt(Math.min(tick * tickMillis, nowMillis)) - 1, schedule, null);
    }
}
