package io.tailwatch.transport.links;

import java.time.Instant;
import java.time.InstantSource;

/** Both of a machine's clocks. While they are slow, the stalls of a busy machine are too short to reach any time limit. */
final class SlowClock implements InstantSource {
    private final Instant start = Instant.now();
    private long changedAt = System.nanoTime();
    private long nanosAtChange;
    private int slowerBy = 1;

    synchronized long nanos() {
        return nanosAt(System.nanoTime());
    }

    synchronized void setSlowerBy(int factor) {
        long now = System.nanoTime();
        nanosAtChange = nanosAt(now);
        changedAt = now;
        slowerBy = factor;
    }

    @Override
    public Instant instant() {
        return start.plusNanos(nanos());
    }

    private long nanosAt(long realNanos) {
        return nanosAtChange + (realNanos - changedAt) / slowerBy;
    }
}
