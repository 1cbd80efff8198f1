package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.paths.store.PositionTable;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether an offered position equals the saved one tells where the vehicle is. So a shard's leader, whom every guess must
 * ask, answers only so many conflicts for each vehicle, and then withholds that answer whichever it is. A vehicle's first
 * position in a tick is never affected. On the leader's loop only.
 */
final class ConflictRation {
    /** Twice what a device needs that reports ten times a second, so that its backlog drains too. */
    private static final long NANOS_A_CONFLICT = Duration.ofMillis(50).toNanos();

    /** How much of the ration a vehicle can save up, for its sender's backlog after a fault. */
    private static final long SAVED_UP_NANOS = Duration.ofSeconds(10).toNanos();

    private final LongSupplier nanos;

    /** By vehicle, when its ration will be whole again. */
    private final Long2LongOpenHashMap wholeAt = new Long2LongOpenHashMap();

    private long sweptAt;

    ConflictRation(LongSupplier nanos) {
        this.nanos = nanos;
        sweptAt = nanos.getAsLong();
    }

    /** What the sender may learn of the outcomes that the table gave. */
    Outcomes disclose(PackedPositions batch, Outcomes found) {
        long now = nanos.getAsLong();
        sweep(now);
        if (!found.any(ConflictRation::compares)) {
            return found;
        }
        long[] vehicles = Save.unpack(batch).vehicles();
        byte[] codes = found.forEachOf(vehicles.length);
        for (int i = 0; i < codes.length; i++) {
            if (compares(codes[i])) {
                codes[i] = disclose(vehicles[i], codes[i], now);
            }
        }
        return Outcomes.decided(codes, codes.length);
    }

    private byte disclose(long vehicle, byte code, long now) {
        long spent = Math.max(0, wholeAt.getOrDefault(vehicle, now) - now) + NANOS_A_CONFLICT;
        if (spent > SAVED_UP_NANOS) {
            return Overload.TOO_MANY_CONFLICTS.code();
        }
        if (code == PositionTable.REPEATED) {
            return Outcome.ACCEPTED.code();
        }
        wholeAt.put(vehicle, now + spent);
        return code;
    }

    private static boolean compares(int code) {
        return code == PositionTable.REPEATED || code == Outcome.CONFLICT.code();
    }

    private void sweep(long now) {
        if (now - sweptAt > SAVED_UP_NANOS) {
            wholeAt.values().removeIf((long whole) -> whole - now <= 0);
            sweptAt = now;
        }
    }
}
