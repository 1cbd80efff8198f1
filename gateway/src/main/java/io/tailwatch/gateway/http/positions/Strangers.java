package io.tailwatch.gateway.http.positions;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Knows the senders of large batches that have only just come to a gateway which was serving others. A flood and a second
 * fleet both begin so, and either one's vehicles would cost riders their results if they all came at once. Not thread-safe.
 */
final class Strangers {
    /** Senders that begin within this time start together, and a later one is a stranger for this long. */
    static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Phones that post for themselves are too many to remember. */
    private static final int LEAST_BYTES = 1 << 10;

    private static final int MOST_SENDERS = 4096;

    /** When each is no longer a stranger, the longest unheard first. */
    private final SequencedMap<Object, Long> knownFrom = new LinkedHashMap<>(16, 0.75f, true);

    private long servingSince;
    private long lastRequest;

    Strangers(long nowNanos) {
        lastRequest = nowNanos - SETTLING_NANOS;
    }

    /** To be called for every request. */
    boolean includes(Object sender, long bytes, long nowNanos) {
        servingSince = nowNanos - lastRequest < SETTLING_NANOS ? servingSince : nowNanos;
        lastRequest = nowNanos;
        if (bytes < LEAST_BYTES) {
            return false;
        }
        long from = knownFrom.computeIfAbsent(
                sender, _ -> nowNanos + (nowNanos - servingSince < SETTLING_NANOS ? 0 : SETTLING_NANOS));
        if (knownFrom.size() > MOST_SENDERS) {
            knownFrom.pollFirstEntry();
        }
        return nowNanos - from < 0;
    }
}
