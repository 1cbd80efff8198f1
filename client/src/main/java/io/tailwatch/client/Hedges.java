package io.tailwatch.client;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Which positions also go to a second server, just before their tick closes. A server that stalls then would make them late, and
 * there is no time left to find out whether it has. See journal/hedged-positions.md. Thread-safe.
 */
final class Hedges {
    /** One request's chance of a copy. For one thread. */
    interface Hedge {
        Hedge NONE = new Hedge() {};

        default long nanosUntilDue() {
            return Long.MAX_VALUE;
        }

        /** True once at most. The server has had the request since then, and has not replied. */
        default boolean claim(Endpoint server, long sentNanos) {
            return false;
        }
    }

    /** Time for a busy process to send the copy. */
    static final long LEAD_NANOS = Duration.ofMillis(40).toNanos();

    /** A server that still runs this long after it got positions has passed them on. */
    private static final long ROUND_NANOS = Duration.ofMillis(130).toNanos();

    /** Copies add at most one part in so many to the load, so they cannot feed an overload. With mobile delay a fortieth is due for one. */
    static final int PARTS = 32;

    /** Credit is kept for about so many ticks. One part in as many of a tick's bytes is reserved for servers that have fallen silent. */
    private static final int KEPT_TICKS = 16;

    /** An open tick that is further back shows that the newest was a wrong clock's, or another cluster's. */
    private static final int MOST_OPEN_TICKS = 256;

    private final LongSupplier nanos;
    private long newestTick;
    private long tickBytes;

    /** Every byte that is sent earns one, and a byte of a copy takes {@link #PARTS}. */
    private long creditBytes;

    private long reservedBytes;

    Hedges(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** @param lastNanos when the last request for the call's tick must leave, if that is known */
    Hedge of(Call call, OptionalLong lastNanos) {
        boolean isOpen = lastNanos.isPresent() && nanos.getAsLong() - lastNanos.getAsLong() <= 0;
        earn(call, isOpen);
        if (!isOpen) {
            return Hedge.NONE;
        }
        return new Hedge() {
            private boolean over;

            @Override
            public long nanosUntilDue() {
                return over ? Long.MAX_VALUE : lastNanos.getAsLong() - LEAD_NANOS - nanos.getAsLong();
            }

            @Override
            public boolean claim(Endpoint server, long sentNanos) {
                if (nanosUntilDue() > 0) {
                    return false;
                }
                over = true;
                return !server.hasAnsweredSince(sentNanos + ROUND_NANOS)
                        && spend(call, !server.hasAnsweredSince(nanos.getAsLong() - ROUND_NANOS));
            }
        };
    }

    private synchronized void earn(Call call, boolean isOpen) {
        if (call.tick() > newestTick || (isOpen && call.tick() < newestTick - MOST_OPEN_TICKS)) {
            newestTick = call.tick();
            creditBytes -= Math.max(0, creditBytes) / KEPT_TICKS;
            reservedBytes = tickBytes * PARTS / KEPT_TICKS;
            tickBytes = 0;
        }
        tickBytes += call.body().length;
        creditBytes += call.body().length;
    }

    private synchronized boolean spend(Call call, boolean isSilent) {
        if (creditBytes <= (isSilent ? 0 : reservedBytes)) {
            return false;
        }
        creditBytes -= (long) PARTS * call.body().length;
        return true;
    }
}
