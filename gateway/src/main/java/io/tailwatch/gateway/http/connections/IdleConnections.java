package io.tailwatch.gateway.http.connections;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** The connections to which the server owes nothing: it waits for their handshake, next request or upload. Thread-safe. */
public final class IdleConnections {
    /** A client gets this long for its next step, however many others want its place. */
    private static final long GRACE_NANOS = Duration.ofMillis(250).toNanos();

    private final LongSupplier nanos;

    /** Longest idle first. */
    private final SequencedMap<Channel, Long> sinceNanos = new LinkedHashMap<>();

    public IdleConnections(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** It has been idle from now, whatever it was before. */
    synchronized void add(Channel connection) {
        if (connection.isOpen()) {
            sinceNanos.putLast(connection, nanos.getAsLong());
        }
    }

    synchronized void remove(Channel connection) {
        sinceNanos.remove(connection);
    }

    synchronized List<Channel> takeLongestIdle(int most) {
        List<Channel> taken = new ArrayList<>();
        while (taken.size() < most
                && !sinceNanos.isEmpty()
                && nanos.getAsLong() - sinceNanos.firstEntry().getValue() > GRACE_NANOS) {
            taken.add(sinceNanos.pollFirstEntry().getKey());
        }
        return taken;
    }
}
