package io.tailwatch.gateway.http.positions;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Knows the senders of large batches that have only just come to a gateway which was serving others, or that
 * suddenly send far more than they did. A flood and a second fleet both begin so,
 * and either one's vehicles would cost riders their results if they all came at once. Not thread-safe.
 */
final class Strangers {
    /** Senders that begin within this time start together, and a later one is a stranger for this long. */
    static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Phones that post for themselves are too many to remember. */
    private static final int LEAST_BYTES = 1 << 10;

    private static final int MOST_SENDERS = 4096;

    /** A failover or a stall of a few seconds brings less than this many times a sender's usual bytes in one second. */
    private static final int SURGE = 4;

    private static final int LEAST_SURGE_BYTES = 256 << 10;

    /** Of each second in the usual bytes. Only those count in which the sender is heard, so a pause does not make its return a surge. */
    private static final double WEIGHT = 0.1;

    private static final class Habit {
        long knownFrom;
        private long secondFrom;
        private long bytesThisSecond;
        private double usualBytes;

        Habit(long nowNanos) {
            knownFrom = nowNanos;
            secondFrom = nowNanos;
        }

        boolean isBrokenBy(long bytes, long nowNanos) {
            if (nowNanos - secondFrom >= TimeUnit.SECONDS.toNanos(1)) {
                usualBytes += (usualBytes == 0 ? 1 : WEIGHT) * ((double) bytesThisSecond - usualBytes);
                bytesThisSecond = 0;
                secondFrom = nowNanos;
            }
            bytesThisSecond += bytes;
            return (double) bytesThisSecond > SURGE * usualBytes + LEAST_SURGE_BYTES;
        }
    }

    /** The longest unheard first. */
    private final SequencedMap<Object, Habit> habits = new LinkedHashMap<>(16, 0.75f, true);

    /** Those that have sent one batch. They are kept apart, so that any number of them pushes out no other. */
    private final SequencedMap<Object, Habit> heardOnce = new LinkedHashMap<>();

    private long servingSince;
    private long lastRequest;

    Strangers(long nowNanos) {
        lastRequest = nowNanos - SETTLING_NANOS;
    }

    private boolean hasHeard(Object sender) {
        return habits.containsKey(sender) || heardOnce.containsKey(sender);
    }

    /** To be called for every request. */
    boolean includes(Object sender, long bytes, long nowNanos) {
        servingSince = nowNanos - lastRequest < SETTLING_NANOS ? servingSince : nowNanos;
        lastRequest = nowNanos;
        if (bytes < LEAST_BYTES) {
            return false;
        }
        boolean isNew = !hasHeard(sender);
        SequencedMap<Object, Habit> kept = isNew ? heardOnce : habits;
        Habit habit = kept.computeIfAbsent(sender, _ -> isNew ? new Habit(nowNanos) : heardOnce.remove(sender));
        if (kept.size() > MOST_SENDERS) {
            kept.pollFirstEntry();
        }

        boolean surges = habit.isBrokenBy(bytes, nowNanos);
        if ((isNew || surges) && nowNanos - servingSince >= SETTLING_NANOS) {
            habit.knownFrom = nowNanos + SETTLING_NANOS;
        }
        return nowNanos - habit.knownFrom < 0;
    }
}
