package io.tailwatch.log;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells a leader when the messages that gateways sent at one moment are all in, so that it neither waits longer than it
 * must nor makes a second entry for the slowest. Thread-safe.
 */
final class RollCall {
    /** A gateway that has skipped two slots is not waited for. */
    private static final long EXPECTED_NANOS = TimeUnit.MILLISECONDS.toNanos(85);

    private final Map<Integer, Long> heardAt = new HashMap<>();
    private long startedAt;

    RollCall(long now) {
        startedAt = now;
    }

    /** Whether no other gateway is still expected. */
    synchronized boolean completedBy(int gateway, long now) {
        heardAt.put(gateway, now);
        heardAt.values().removeIf(at -> now - at > EXPECTED_NANOS);
        return heardAt.values().stream().allMatch(at -> at - startedAt > 0);
    }

    synchronized void restart(long now) {
        startedAt = now;
    }
}
