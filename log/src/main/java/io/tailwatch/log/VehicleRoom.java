package io.tailwatch.log;

import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Which new vehicles the log may take. All are called often, from any thread.
 *
 * @param perShard how many vehicles one of the founding shards may hold, beside its reserve
 * @param isRider a query's rider gets in whatever the room. Each standing query is charged for one.
 * @param onRefusal is told of each new vehicle that is refused
 */
public record VehicleRoom(LongSupplier perShard, LongPredicate isRider, Runnable onRefusal) {
    /** A full shard has this much more, which it gives out too slowly for any flood to use up. */
    public static final double RESERVE = 0.25;

    /** What the manual clock's open ticks may take for each vehicle that there is room for: about five ticks of a full shard. */
    public static final int OPEN_TICK_BYTES = 100;

    /** A leader has room for one sender's ration of conflicts for each vehicle, of this size. */
    public static final int RATION_BYTES = 80;

    /** So many bytes of names on each replica take one vehicle's room. That is about the least that the account charges a vehicle for each replica. */
    public static final int NAME_BYTES = 400;

    public static final VehicleRoom UNLIMITED = new VehicleRoom(() -> Long.MAX_VALUE / 2, _ -> false, () -> {});

    /** The vehicles whose room so many bytes of names take. */
    public static long ofNames(long bytes) {
        return Math.ceilDiv(bytes, NAME_BYTES);
    }

    /** For a shard that is one of so many, where {@link #perShard} is for one of {@code founding}. */
    public VehicleRoom dividedInto(IntSupplier shards, int founding) {
        return new VehicleRoom(
                () -> (long) ((double) perShard.getAsLong() * founding / shards.getAsInt()), isRider, onRefusal);
    }

    /** How many rations of conflicts a shard's leader has room for. */
    public long rations() {
        return (long) ((1 + RESERVE) * (double) perShard.getAsLong());
    }
}
