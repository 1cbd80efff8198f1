package io.tailwatch.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import org.jspecify.annotations.Nullable;

/**
 * One fact in the state topic, as JSON. It is its record's key, so compaction removes only exact repeats. One of its parts
 * is present. A reader passes over the parts and fields that it does not know, so adding one needs no new format.
 *
 * @param device the text of a vehicle id that is hashed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Entry(
        int format,
        @Nullable String device,
        @Nullable RideMark ride,
        @Nullable Lull lull,
        @Nullable Reset reset,
        @Nullable Span span) {
    static final int FORMAT = 1;

    /**
     * A results source had nothing to write between one offset and a tick.
     *
     * @param after that of the last record that it wrote, or empty before its first
     * @param timeMillis of the {@link Bookmark} just before the next tick, as is {@code stale}
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Lull(
            String connector,
            String feed,
            String after,
            long nextTick,
            @Nullable Long timeMillis,
            @Nullable String stale) {
        Bookmark end() {
            return new Bookmark(nextTick - 1, Long.MAX_VALUE, timeMillis, stale, null);
        }
    }

    /**
     * Voids a source's lulls so far, as when its offsets were reset or altered.
     *
     * @param after if present, only the lulls that follow this offset
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Reset(String connector, @Nullable String after) {
        Reset(String connector) {
            this(connector, null);
        }
    }

    /** When a ride's query's first and last ticks begin. A later span with the same first tick corrects it. */
    record Span(String feed, long query, long firstMillis, long lastMillis) {
        static Span of(StandingQuery standing, Schedule schedule) {
            long tickMillis = schedule.tickMillis();
            return new Span(
                    standing.query().feed(),
                    standing.query().id(),
                    standing.firstTick() * tickMillis,
                    Math.min(standing.lastTick(), Long.MAX_VALUE / tickMillis) * tickMillis);
        }
    }

    static Entry ofDevice(String device) {
        return new Entry(FORMAT, device, null, null, null, null);
    }

    static Entry of(RideMark ride) {
        return new Entry(FORMAT, null, ride, null, null, null);
    }

    static Entry of(Lull lull) {
        return new Entry(FORMAT, null, null, lull, null, null);
    }

    static Entry of(Reset reset) {
        return new Entry(FORMAT, null, null, null, reset, null);
    }

    static Entry of(Span span) {
        return new Entry(FORMAT, null, null, null, null, span);
    }
}
