package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;

/** Where ticks come from: the wall clock, or a client that closes them. The driver knows no other difference. */
interface TickSource {
    /** The tick to begin with, when no paths are held. */
    long first();

    /** The tick to do when this one would be next: itself, or a later one if those between are not worth doing. */
    long skipFrom(long tick);

    /** When the tick's results start to be waited for against a deadline, or {@link Course#NEVER}. */
    long closeMillis(long tick);

    /** Tells the other servers how far this one is. */
    void tell(Progress progress);

    record Wall(Schedule schedule, Liveness liveness) implements TickSource {
        /** Past this many ticks, reading whole windows is quicker than stepping. */
        private static final int MOST_TICKS_STEPPED = 20;

        @Override
        public long first() {
            return schedule.lastClosedAt(liveness.nowMillis());
        }

        @Override
        public long skipFrom(long tick) {
            long closed = first();
            return tick < closed - MOST_TICKS_STEPPED ? closed : tick;
        }

        @Override
        public long closeMillis(long tick) {
            return schedule.closeMillis(tick);
        }

        /** Nothing waits for it in a healthy tick, so it is not worth a heartbeat of its own to every server. */
        @Override
        public void tell(Progress progress) {
            liveness.mention(Progress.SUBJECT, progress.encode());
        }
    }
}
