package io.tailwatch.kafka;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A task's attempt to catch up in one partition. Each skip takes it to the tick that closes next, so a slow task would be late
 * for every tick, and save nothing. Not thread-safe.
 */
final class Chase {
    /** A skip after longer is for another outage. */
    private static final int LONGEST_TICKS = 5;

    private record Skip(long nanos, long saved, long late) {}

    private @Nullable Skip earlier;

    /** Is told of each skip, with the task's counts so far. True if it has had a tick's time since one, and was mostly late. */
    boolean isLostAt(long nanos, Duration tick, long saved, long late) {
        Skip since = earlier;
        if (since != null && nanos - since.nanos < tick.toNanos()) {
            return false;
        }
        earlier = new Skip(nanos, saved, late);
        return since != null
                && nanos - since.nanos <= LONGEST_TICKS * tick.toNanos()
                && late - since.late > saved - since.saved;
    }
}
