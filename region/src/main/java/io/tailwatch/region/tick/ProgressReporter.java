package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.control.steering.RegionRoom;
import io.tailwatch.paths.map.RegionView;
import org.jspecify.annotations.Nullable;

/** Tells the other servers how far this region has got, and what room it has. For the loop. */
final class ProgressReporter {
    /** A start or a fault may leave work undone for a tick or two. More than that is too much work. */
    private static final int OVERLOADED_TICKS = 3;

    private final TickParts parts;
    private long tick;
    private long map;
    private int shortTicks;
    private @Nullable Progress told;
    private @Nullable RegionView refused;
    private @Nullable RegionRoom toldRoom;

    ProgressReporter(TickParts parts) {
        this.parts = parts;
    }

    /** The region has finished or skipped every tick before this one. */
    void reached(long next) {
        tick = next;
        map = parts.planAt(next).map().number();
    }

    boolean hasPassed(RegionView task) {
        return tick > task.tick();
    }

    void finished(RegionView task, boolean shortOfTime) {
        tick = task.tick() + 1;
        shortTicks = shortOfTime ? shortTicks + 1 : 0;
    }

    /** @param task one whose paths there is no room for, or null once a task's paths have fitted */
    void refuse(@Nullable RegionView task) {
        refused = task;
    }

    /** Down, to five bits, so that a steady fleet makes no news. */
    private long roundedRoom() {
        long room = parts.pathRoom().getAsLong();
        return room - room % Math.max(1, Long.highestOneBit(room) >> 5);
    }

    /** A replay waits for it on the manual clock. Nothing does in a healthy tick of the wall clock, so there it costs no message of its own. */
    void tell() {
        RegionRoom room = refused == null
                ? new RegionRoom(roundedRoom(), 0, 0)
                : new RegionRoom(roundedRoom(), refused.map().number(), refused.tick());
        if (!room.equals(toldRoom)) {
            toldRoom = room;
            room.announce(parts.liveness());
        }
        Progress progress = new Progress(tick, map, shortTicks >= OVERLOADED_TICKS);
        if (progress.equals(told)) {
            return;
        }
        told = progress;
        if (parts.clock().manual()) {
            parts.liveness().announce(Progress.SUBJECT, progress.encode());
        } else {
            parts.liveness().gossip(Progress.SUBJECT, progress.encode());
        }
    }
}
