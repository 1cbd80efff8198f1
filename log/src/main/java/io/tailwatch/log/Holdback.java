package io.tailwatch.log;

import java.util.stream.IntStream;

/**
 * Has the shards keep their ticks longer while one of them is away. An export gives only whole ticks, so an archive is
 * then waiting at the first that the absent shard has not sealed. On the log's loop only.
 */
final class Holdback {
    /** With the default window that makes 600 in all. */
    static final int MOST_TICKS = 375;

    /** An election, or a restart, changes nothing. */
    private static final int AWAY_TICKS = 30;

    /** For as long the returned shard keeps the ticks of its outage, and the archive catches up. */
    private static final long CATCH_UP_NANOS = Retention.OUTCOME_MILLIS * 1_000_000;

    private final LogParts parts;
    private final VehicleRoom room;
    private final DiskWatch disks;
    private long reviewed = -1;
    private long ticksAway;
    private long holdUntilNanos;

    Holdback(LogParts parts, VehicleRoom room, DiskWatch disks) {
        this.parts = parts;
        this.room = room;
        this.disks = disks;
        holdUntilNanos = parts.nanos();
    }

    /** The manual clock publishes nothing without every shard, which holds ticks back by itself. */
    void review(long closed) {
        if (closed <= reviewed || parts.clock().manual() || !parts.liveness().hasMajority()) {
            return;
        }
        reviewed = closed;
        Shards shards = parts.shards();
        boolean isAway = IntStream.range(0, shards.count()).anyMatch(shard -> shards.leader(shard) == Shards.NOBODY);
        ticksAway = isAway ? ticksAway + 1 : 0;
        if (ticksAway >= AWAY_TICKS) {
            holdUntilNanos = parts.nanos() + CATCH_UP_NANOS;
        }
    }

    /** What the shard's next entry gives as published, from which its replicas work out what to drop. */
    long published(int shard) {
        boolean holds = parts.nanos() - holdUntilNanos < 0 && hasRoomToSpare(shard);
        return parts.clock().published() - (holds ? MOST_TICKS : 0);
    }

    /** Old ticks keep their vehicles' room and take disk. They go long before a new position would lack either. */
    private boolean hasRoomToSpare(int shard) {
        ShardMachine machine = parts.replicas().get(shard);
        return machine != null
                && machine.table().vehicleCount() < room.perShard().getAsLong() / 2
                && disks.haveRoomToSpare(shard);
    }
}
