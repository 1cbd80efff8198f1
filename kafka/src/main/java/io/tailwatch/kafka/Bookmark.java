package io.tailwatch.kafka;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * How far a source has dealt with its feed, whose events have their results in order of query. It is a record's offset.
 *
 * @param timeMillis when the tick began, which tells how long it was. 0.5.0 stored none.
 * @param gapMillis when the first tick began of a gap whose record is yet to be written
 */
record Bookmark(
        long tick,
        long query,
        @Nullable Long timeMillis,
        @Nullable Long gapMillis) {
    /** 0.5.0's offsets have no number, and 0.6.0's have 2. */
    private static final int FORMAT = 3;

    /** With no time stored, a tick that would be further off is taken for one of another length. */
    private static final Duration FURTHEST = Duration.ofDays(365);

    static @Nullable Bookmark of(@Nullable Map<String, ?> offset) {
        if (offset == null) {
            return null;
        }
        if (formatOf(offset) > FORMAT) {
            throw new ConnectException("the source's offset is a later release's: " + offset);
        }
        return new Bookmark(
                number(offset, "tick"),
                number(offset, "query"),
                offset.containsKey("time_ms") ? number(offset, "time_ms") : null,
                offset.containsKey("gap_ms") ? number(offset, "gap_ms") : null);
    }

    /** Whether its source kept names in a state topic. */
    static boolean isOld(@Nullable Map<String, ?> offset) {
        return offset != null && formatOf(offset) < FORMAT;
    }

    private static long formatOf(Map<String, ?> offset) {
        return offset.containsKey("format") ? number(offset, "format") : 1;
    }

    private static long number(Map<String, ?> offset, String name) {
        try {
            return Long.parseLong(String.valueOf(offset.get(name)));
        } catch (NumberFormatException e) {
            throw new ConnectException("the source's offset needs a whole number as its " + name + ": " + offset, e);
        }
    }

    /** After all of a tick. */
    static Bookmark after(long tick, Schedule schedule, @Nullable Long gapMillis) {
        return new Bookmark(tick, Long.MAX_VALUE, tick * schedule.tickMillis(), gapMillis);
    }

    /** The query is text, as tools that show offsets would round it. */
    Map<String, Object> offset() {
        Map<String, Object> offset =
                new HashMap<>(Map.of("format", FORMAT, "tick", tick, "query", Long.toString(query)));
        offset.computeIfAbsent("time_ms", name -> timeMillis);
        offset.computeIfAbsent("gap_ms", name -> gapMillis);
        return offset;
    }

    boolean covers(Result result) {
        return result.tick() < tick || (result.tick() == tick && result.query() <= query);
    }

    /** The first of which something is left to write. */
    long nextTick() {
        return query == Long.MAX_VALUE ? tick + 1 : tick;
    }

    /** The same place in a cluster whose ticks may have another length, as after a restore. */
    Bookmark in(Schedule schedule, long nowMillis) {
        double ifAlike = (double) tick * schedule.tickMillis();
        double millis = timeMillis != null
                ? timeMillis
                : Math.abs(nowMillis - ifAlike) < FURTHEST.toMillis() ? ifAlike : nowMillis;
        long tickMillis = Math.round(millis / Math.max(1, tick));
        return tickMillis == schedule.tickMillis()
                ? new Bookmark(tick, query, tick * tickMillis, gapMillis)
                : after(schedule.tickAt(Math.min(tick * tickMillis, nowMillis)) - 1, schedule, gapMillis);
    }
}
