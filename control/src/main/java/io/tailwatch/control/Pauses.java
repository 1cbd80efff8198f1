package io.tailwatch.control;

import io.tailwatch.runtime.Loop;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Notices that this process has stood still, so that what it reads from its sockets next may be old. Thread-safe. */
final class Pauses {
    /** What waited in the sockets has been read by the end of this many beats. */
    private static final int DOUBTFUL_BEATS = 4;

    /** The version is from before the pause while any beats are doubtful, and otherwise from this beat. */
    private record Beat(long nanos, long version, int doubtful) {}

    private final LongSupplier nanos;
    private volatile Beat last;

    /** The loop must do nothing else, so that only a pause of the whole process delays it. */
    Pauses(Loop loop, LongSupplier nanos, LongSupplier version) {
        this.nanos = nanos;
        last = new Beat(nanos.getAsLong(), version.getAsLong(), 0);
        loop.every(Timing.PAUSE.dividedBy(DOUBTFUL_BEATS), () -> beat(version.getAsLong()));
    }

    OptionalLong versionBefore() {
        Beat beat = last;
        return beat.doubtful() > 0 || isOverdue(beat, nanos.getAsLong())
                ? OptionalLong.of(beat.version())
                : OptionalLong.empty();
    }

    private void beat(long version) {
        long now = nanos.getAsLong();
        int doubtful = isOverdue(last, now) ? DOUBTFUL_BEATS : Math.max(0, last.doubtful() - 1);
        last = new Beat(now, doubtful > 0 ? last.version() : version, doubtful);
    }

    private static boolean isOverdue(Beat beat, long now) {
        return now - beat.nanos() > Timing.PAUSE.toNanos();
    }
}
