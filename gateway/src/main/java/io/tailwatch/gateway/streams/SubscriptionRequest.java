package io.tailwatch.gateway.streams;

import java.util.OptionalLong;

/**
 * What a subscriber asked for.
 *
 * @param fromTick the first tick wanted, or empty for the next one published
 * @param keepAliveMillis the longest silence before a keep-alive is sent
 * @param seesVehicleNames whether it may be told the names of its matches
 */
public record SubscriptionRequest(
        Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis, boolean seesVehicleNames) {
    /** Without the names of its matches. */
    public SubscriptionRequest(Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis) {
        this(subject, format, fromTick, keepAliveMillis, false);
    }

    public SubscriptionRequest from(long tick) {
        return new SubscriptionRequest(subject, format, OptionalLong.of(tick), keepAliveMillis, seesVehicleNames);
    }
}
