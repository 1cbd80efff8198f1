package io.tailwatch.gateway.streams;

import java.util.OptionalLong;

/**
 * What a subscriber asked for.
 *
 * @param fromTick the first tick wanted, or empty for the next one published
 * @param keepAliveMillis the longest silence before a keep-alive is sent
 * @param seesVehicleNames whether it may be told the names of its matches
 */
public record Subscription(
        Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis, boolean seesVehicleNames) {
    /** Without the names of its matches. */
    public Subscription(Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis) {
        this(subject, format, fromTick, keepAliveMillis, false);
    }

    public Subscription from(long tick) {
        return new Subscription(subject, format, OptionalLong.of(tick), keepAliveMillis, seesVehicleNames);
    }
}
