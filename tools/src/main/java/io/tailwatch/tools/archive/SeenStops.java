package io.tailwatch.tools.archive;

import io.tailwatch.client.ShardStream;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.wire.LogDescription;
import java.time.InstantSource;

/**
 * The ticks that one shard leapt over while the archive was up to date and waiting for them. Nobody can have been served
 * those. Any other leap may hide ticks that a rollback of the servers' disks took away. Thread-safe.
 */
final class SeenStops {
    private final int shard;
    private final InstantSource clock;
    private TickRanges stopped = new TickRanges();

    /** The newest tick that was asked for by about its close. */
    private long timelyTick = -1;

    private long stoodStillThrough = -1;

    SeenStops(int shard, InstantSource clock) {
        this.shard = shard;
        this.clock = clock;
    }

    synchronized void asking(LogDescription log, long tick) {
        long close = (tick + 1) * log.tickMs() + log.closeDelayMs();
        if (clock.millis() < close + Holdings.QUICKEST_ROLLBACK.toMillis()) {
            timelyTick = Math.max(timelyTick, tick);
        }
    }

    /** Takes the answer that stands for the ticks from the first on. */
    synchronized void told(long firstTick, ShardTick answer) {
        boolean stoodStill = answer.mark() == Mark.LEAPT || answer.mark() == Mark.AWAY;
        if (stoodStill && (firstTick == timelyTick || stopped.contains(firstTick - 1))) {
            stopped.add(firstTick, answer.tick());
            stoodStillThrough = answer.tick();
        } else if (answer.mark() == Mark.WHOLE
                && answer.batches().isEmpty()
                && stopped.contains(firstTick - 1)
                && firstTick - stoodStillThrough <= Lease.TICKS) {
            // A shard catches up as its lease grows, and a step of one tick is not marked as a leap.
            stopped.add(firstTick, firstTick);
        }
    }

    /** For a tick that was leapt over. The archive may only have been cut off, so the leap must begin where its wait did. */
    boolean explain(Contact.Found found, long tick) throws InterruptedException {
        if (contains(tick) && !contains(tick - 1)) {
            try (ShardStream before = found.reader().open(found.log(), shard, tick - 1, tick - 1)) {
                if (before.next()
                        .filter(earlier -> earlier.mark() == Mark.WHOLE)
                        .isEmpty()) {
                    forgetFrom(tick);
                }
            }
        }
        return contains(tick);
    }

    private synchronized boolean contains(long tick) {
        return stopped.contains(tick);
    }

    private synchronized void forgetFrom(long tick) {
        stopped = stopped.within(0, tick - 1);
    }
}
