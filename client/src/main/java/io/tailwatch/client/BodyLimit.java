package io.tailwatch.client;

import java.time.Duration;

/** How many bytes a request of positions may have. Thread-safe. */
final class BodyLimit {
    /** Half of what a server takes. */
    private static final int USUAL_BYTES = 16 << 20;

    /** A proxy's limit may be raised again. */
    private static final Duration REMEMBERED = Duration.ofMinutes(1);

    private int learntBytes = USUAL_BYTES;
    private long learntNanos = System.nanoTime();

    synchronized int bytes() {
        return System.nanoTime() - learntNanos < REMEMBERED.toNanos() ? learntBytes : USUAL_BYTES;
    }

    /** A body of this size was refused, and its halves were taken. */
    synchronized void refused(int bytes) {
        learntBytes = Math.min(bytes(), bytes / 4 * 3);
        learntNanos = System.nanoTime();
    }
}
