package io.tailwatch.control;

import io.tailwatch.runtime.Loop;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Notices that this process has stood still, so that what it reads from its sockets next may be old. Thread-safe. */
final class Pauses {
    /** What waited in the sockets has been read by the end of this many beats. */
    private static final int DOUBTFUL_BEATS = 4;

    /** The version is from before the pause while any beats are doubtful, and otherwise from this beat. */
    private record Beat(long nanos, long wallMillis, long version, int doubtful) {}

    private final LongSupplier nanos;
    private final InstantSource wall;
    private volatile Beat last;

    /** The loop must do nothing else, so that only a pause of the whole process delays it. */
    Pauses(Loop loop, LongSupplier nanos, InstantSource wall, LongSupplier version) {
        this.wall = wall;
        this.nanos = nanos;
        last = new Beat(nanos.getAsLong(), wall.millis(), version.getAsLong(), 0);
        loop.every(Timing.PAUSE.dividedBy(DOUBTFUL_BEATS), () -> beat(version.getAsLong()));
    }

    OptionalLong versionBefore() {
        Beat beat = last;
        return beat.doubtful() > 0 || isOverdue(beat, nanos.getAsLong(), wall.millis())
                ? OptionalLong.of(beat.version())
                : OptionalLong.empty();
    }

    private void beat(long version) {
        long now = nanos.getAsLong();
        long wallMillis = wall.millis();
        int doubtful = isOverdue(last, now, wallMillis) ? DOUBTFUL_BEATS : Math.max(0, last.doubtful() - 1);
        last = new Beat(now, wallMillis, doubtful > 0 ? last.version() : version, doubtful);
    }

    /** Only the wall clock shows that the machine was suspended. */
    private static boolean isOverdue(Beat beat, long now, long wallMillis) {
        return now - beat.nanos() > Timing.PAUSE.toNanos() || wallMillis - beat.wallMillis() > Timing.PAUSE.toMillis();
    }
}
