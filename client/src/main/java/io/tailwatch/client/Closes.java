package io.tailwatch.client;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** When each recent tick's last request must leave, by what the replies to its earlier ones said. Thread-safe. */
final class Closes {
    enum Distance {
        UNKNOWN,
        NEAR,
        /** Well before the close, or well after it. */
        FAR
    }

    /** Well over a bundle's wait, since the quickest request sets the estimate. */
    private static final long NEAR_NANOS = Duration.ofMillis(70).toNanos();

    private static final int MOST_TICKS = 256;

    private final TreeMap<Long, Long> lastNanosByTick = new TreeMap<>();

    synchronized void learn(long tick, long sentNanos, Duration closesIn) {
        if (!closesIn.isNegative()) {
            // A cluster that was restored with longer ticks has lower numbers.
            lastNanosByTick.tailMap(tick + MOST_TICKS).clear();
        }
        lastNanosByTick.merge(
                tick,
                sentNanos + TimeUnit.NANOSECONDS.convert(closesIn),
                (one, other) -> one - other > 0 ? one : other);
        if (lastNanosByTick.size() > MOST_TICKS) {
            lastNanosByTick.pollFirstEntry();
        }
    }

    /** For a tick that no reply has told of, it follows from the two before. */
    synchronized OptionalLong lastNanos(long tick) {
        Map.Entry<Long, Long> near = lastNanosByTick.floorEntry(tick);
        if (near != null && near.getKey() == tick) {
            return OptionalLong.of(near.getValue());
        }
        Map.Entry<Long, Long> far = near == null ? null : lastNanosByTick.lowerEntry(near.getKey());
        if (near == null || far == null || tick - near.getKey() > MOST_TICKS) {
            return OptionalLong.empty();
        }
        long tickNanos = (near.getValue() - far.getValue()) / (near.getKey() - far.getKey());
        return OptionalLong.of(near.getValue() + (tick - near.getKey()) * tickNanos);
    }

    synchronized Distance distance(long tick, long nowNanos) {
        Long last = lastNanosByTick.get(tick);
        if (last == null) {
            return Distance.UNKNOWN;
        }
        return Math.abs(last - nowNanos) < NEAR_NANOS ? Distance.NEAR : Distance.FAR;
    }
}
