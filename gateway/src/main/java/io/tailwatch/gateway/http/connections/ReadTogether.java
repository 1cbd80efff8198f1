package io.tailwatch.gateway.http.connections;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Has an event loop that gets thousands of small requests a second read them in groups. Waking for each one is a quarter
 * of its cost, and positions wait for their round anyway. Any other loop wakes at once, as usual.
 */
final class ReadTogether implements SelectStrategy {
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** In a period. That is two for each pause, so pausing wakes the loop less often than not pausing would. */
    private static final int MANY_EVENTS = 250;

    private final LongSupplier nanos;
    private final LongConsumer pause;
    private long periodStart;
    private int events;
    private boolean busy;

    ReadTogether() {
        this(System::nanoTime, LockSupport::parkNanos);
    }

    ReadTogether(LongSupplier nanos, LongConsumer pause) {
        this.nanos = nanos;
        this.pause = pause;
        periodStart = nanos.getAsLong();
    }

    @Override
    public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
        long elapsed = nanos.getAsLong() - periodStart;
        if (elapsed >= PERIOD_NANOS) {
            busy = events / (elapsed / PERIOD_NANOS) >= MANY_EVENTS;
            periodStart += elapsed;
            events = 0;
        }
        if (!hasTasks && !busy) {
            events++;
            return SELECT;
        }
        if (!hasTasks) {
            pause.accept(PAUSE_NANOS);
        }
        int ready = readySockets.get();
        events += ready;
        return ready;
    }
}
