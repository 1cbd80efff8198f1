package io.tailwatch.log.leader;

import io.tailwatch.log.Overload;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the heap that one shard's open ticks take. The manual clock takes positions for any future tick, and they stay
 * on the heap until a client closes it. At the shard's leader, on its loop only.
 */
final class OpenTickLimit {
    /** Any of them may be the first to close, so they go on for a tick or two after later ticks have filled the room. */
    private static final double MORE_BEFORE_THE_FIRST = 1.5;

    private final VehicleRoom room;
    private final TickClock clock;
    private long bytesInFlight;

    OpenTickLimit(VehicleRoom room, TickClock clock) {
        this.room = room;
        this.clock = clock;
    }

    /** The next few ticks always pass, so closing ticks always makes progress. The future must complete on the loop. */
    CompletableFuture<Outcomes> admit(
            PackedPositions batch, PositionTable table, Supplier<CompletableFuture<Outcomes>> save) {
        boolean beforeTheFirst = clock.isBeforeFirstNamed(batch.tick());
        if (!beforeTheFirst && !clock.isFarAhead(batch.tick())) {
            return save.get();
        }
        long bytes = table.mostBytesToOpen(batch.count());
        double most = (beforeTheFirst ? MORE_BEFORE_THE_FIRST : 1)
                * VehicleRoom.OPEN_TICK_BYTES
                * (double) room.perShard().getAsLong();
        if (table.openBytes() + bytesInFlight + bytes > most) {
            return CompletableFuture.completedFuture(Outcomes.all(Overload.TOO_MANY_OPEN_TICKS.code()));
        }
        bytesInFlight += bytes;
        return Futures.after(save.get(), (_, _) -> bytesInFlight -= bytes);
    }
}
