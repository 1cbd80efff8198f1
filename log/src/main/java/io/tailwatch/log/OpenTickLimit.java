package io.tailwatch.log;

import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the heap that one shard's open ticks take. The manual clock takes positions for any future tick, and they stay
 * on the heap until a client closes it. At the shard's leader, on its loop only.
 */
final class OpenTickLimit {
    /** For each vehicle that the shard has room for. That is about five ticks of a full shard, and more of a smaller fleet. */
    private static final int BYTES_PER_VEHICLE = 100;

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
        if (!clock.isFarAhead(batch.tick())) {
            return save.get();
        }
        long bytes = table.mostBytesToOpen(batch.count());
        if ((table.openBytes() + bytesInFlight + bytes) / BYTES_PER_VEHICLE
                > room.perShard().getAsLong()) {
            return CompletableFuture.completedFuture(Outcomes.all(Overload.TOO_MANY_OPEN_TICKS.code()));
        }
        bytesInFlight += bytes;
        return Futures.after(save.get(), (_, _) -> bytesInFlight -= bytes);
    }
}
