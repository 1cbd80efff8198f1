package io.tailwatch.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One fact in the state topic, as JSON. It is its record's key, so compaction removes only exact repeats, and the order of
 * entries does not matter. One of its parts is present.
 *
 * @param device the text of a vehicle id that is hashed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Entry(
        int format,
        @Nullable String device,
        @Nullable RideMark ride,
        @Nullable Lull lull) {
    static final int FORMAT = 1;

    /**
     * A results source had nothing to write between one offset and a tick.
     *
     * @param after that of the last record that it wrote, or empty before its first
     */
    record Lull(String connector, String feed, String after, long nextTick) {}

    static Entry ofDevice(String device) {
        return new Entry(FORMAT, device, null, null);
    }

    static Entry of(RideMark ride) {
        return new Entry(FORMAT, null, ride, null);
    }

    static Entry of(Lull lull) {
        return new Entry(FORMAT, null, null, lull);
    }
}
