package io.tailwatch.consensus.ratis;

import java.util.OptionalLong;

/**
 * Something that counts only once it has been seen for a while, in which this process ran. A process that wakes from a pause
 * first reads what has waited in its sockets, and so sees the past for a moment. Thread-safe.
 */
final class Suspicion {
    private static final int LONGEST_STEP_MILLIS = 1_000;

    /** Well over the time for which one message makes a leader seem present. */
    private static final int SURE_MILLIS = 3 * Appender.KEPT_UP_MILLIS;

    private OptionalLong seenIn = OptionalLong.empty();
    private long seenAt;
    private long seenMillis;

    /** What was seen while the replica was in another term does not count. */
    synchronized boolean isSure(boolean seemsSo, long term, long now) {
        seenMillis = seemsSo && seenIn.equals(OptionalLong.of(term))
                ? seenMillis + Math.min(now - seenAt, LONGEST_STEP_MILLIS)
                : 0;
        seenIn = seemsSo ? OptionalLong.of(term) : OptionalLong.empty();
        seenAt = now;
        return seenMillis >= SURE_MILLIS;
    }
}
