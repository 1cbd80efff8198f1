package io.tailwatch.client;

import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** One server, and what this client has seen of its health. */
final class Endpoint {
    /** Each request in flight holds a connection, so a stalled server must not collect them without limit. */
    private static final int MAX_IN_FLIGHT = 2 * Outbox.REQUEST_PERMITS;

    /** A stall holds up requests at every server, and thousands of TLS handshakes at once would outlast it by far. */
    private static final int MAX_IN_FLIGHT_TO_ALL = 640;

    private static final int LEAST_IN_FLIGHT = 8;

    /** Each new stream is a TLS handshake. Thousands at once would all time out, and hold up positions meanwhile. */
    static final int MAX_OPENING_TO_ALL = 64;

    private static final int LEAST_OPENING = 4;

    final URI url;
    final PrioritySemaphore connections;
    final PrioritySemaphore openings;
    final Rivals rivals = new Rivals();
    volatile boolean untrusted;
    /** Whether a connection to it has ever failed. */
    volatile boolean wasUnreachable;

    /** Shared with the rest of its cluster, once it has named that. */
    volatile Cluster cluster = new Cluster("");

    final AtomicBoolean beingProbed = new AtomicBoolean();
    /** Whether it has been asked for a sign of life since it last answered. */
    final AtomicBoolean beingAsked = new AtomicBoolean();

    private final LongSupplier nanos;
    private volatile long answeredNanos;
    private volatile boolean suspect;

    Endpoint(URI url, int servers, LongSupplier nanos) {
        this.nanos = nanos;
        answeredNanos = nanos.getAsLong();
        connections = new PrioritySemaphore(mostInFlight(servers));
        openings = new PrioritySemaphore(Math.max(MAX_OPENING_TO_ALL / servers, LEAST_OPENING));
        this.url = url;
    }

    static int mostInFlight(int servers) {
        return Math.max(LEAST_IN_FLIGHT, Math.min(MAX_IN_FLIGHT_TO_ALL / servers, MAX_IN_FLIGHT));
    }

    void answered() {
        answeredNanos = nanos.getAsLong();
        suspect = false;
        beingAsked.set(false);
    }

    boolean hasAnsweredSince(long sinceNanos) {
        return answeredNanos - sinceNanos >= 0;
    }

    void suspect() {
        suspect = true;
    }

    boolean isSuspect() {
        return suspect;
    }

    /** For how long it has answered nobody, counting from the given time at the earliest. */
    long silentNanos(long sinceNanos) {
        long now = nanos.getAsLong();
        return Math.min(now - sinceNanos, now - answeredNanos);
    }
}
