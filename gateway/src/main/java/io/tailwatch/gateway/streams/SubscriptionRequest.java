package io.tailwatch.gateway.streams;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.PackedEvent;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asked for.
 *
 * @param fromTick the first tick wanted, or empty for the next one published
 * @param keepAliveMillis the longest silence before a keep-alive is sent
 * @param seesVehicleNames whether it may be told the names of its matches
 * @param aliases what hides their numbers, or null
 */
public record SubscriptionRequest(
        Subject subject,
        Format format,
        OptionalLong fromTick,
        long keepAliveMillis,
        boolean seesVehicleNames,
        @Nullable Aliases aliases) {
    /** With its matches' own numbers. */
    public SubscriptionRequest(
            Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis, boolean seesVehicleNames) {
        this(subject, format, fromTick, keepAliveMillis, seesVehicleNames, null);
    }

    /** Without the names of its matches. */
    public SubscriptionRequest(Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis) {
        this(subject, format, fromTick, keepAliveMillis, false);
    }

    public SubscriptionRequest from(long tick) {
        return new SubscriptionRequest(
                subject, format, OptionalLong.of(tick), keepAliveMillis, seesVehicleNames, aliases);
    }

    /** As {@link Format#encode}, with only what this subscriber may see. */
    void encode(PackedEvent event, FeedPieces.Kind piece, ByteWriter out) {
        format.encode(aliases == null ? event : aliases.applyTo(event), piece, out);
    }
}
