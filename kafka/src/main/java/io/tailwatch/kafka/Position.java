package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch.Fix;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of the positions topic, read.
 *
 * @param name null if the device is a plain number
 * @param coordinates null if it has only an edge and an offset
 */
record Position(
        SinkRecord record,
        @Nullable String name,
        long vehicle,
        long millis,
        @Nullable Fix coordinates,
        int edge,
        int offsetDm) {
    String id() {
        return name == null ? Long.toString(vehicle) : name;
    }

    /** What it means if a server calls this invalid. */
    String whyInvalid() {
        return name == null ? whyOffTheMap() : whyOffTheMap() + ", or another device's name has the same hash";
    }

    private String whyOffTheMap() {
        if (coordinates == null) {
            return "the graph has no such edge and offset";
        }
        return coordinates.onEdge() == null
                ? "no road is within 50 m"
                : "the graph has no such edge and offset within 50 m of its coordinates";
    }
}
