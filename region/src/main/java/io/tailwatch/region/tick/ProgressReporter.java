package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.paths.map.RegionView;
import org.jspecify.annotations.Nullable;

/** Tells the other servers how far this region has got. For the loop. */
final class ProgressReporter {
    /** A start or a fault may leave work undone for a tick or two. More than that is too much work. */
    private static final int OVERLOADED_TICKS = 3;

    private final TickParts parts;
    private long tick;
    private long map;
    private int shortTicks;
    private @Nullable Progress told;

    ProgressReporter(TickParts parts) {
        this.parts = parts;
    }

    /** The region has finished or skipped every tick before this one. */
    void reached(long next) {
        tick = next;
        map = parts.control().clusterState().planFor(next).orElseThrow().map().number();
    }

    boolean hasPassed(RegionView task) {
        return tick > task.tick();
    }

    void finished(RegionView task, boolean shortOfTime) {
        tick = task.tick() + 1;
        shortTicks = shortOfTime ? shortTicks + 1 : 0;
    }

    /** A replay waits for it on the manual clock. Nothing does in a healthy tick of the wall clock, so there it costs no message of its own. */
    void tell() {
        Progress progress = new Progress(tick, map, shortTicks >= OVERLOADED_TICKS);
        if (progress.equals(told)) {
            return;
        }
        told = progress;
        if (parts.clock().manual()) {
            parts.liveness().announce(Progress.SUBJECT, progress.encode());
        } else {
            parts.liveness().mention(Progress.SUBJECT, progress.encode());
        }
    }
}
