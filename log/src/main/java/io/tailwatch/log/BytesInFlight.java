package io.tailwatch.log;

/**
 * The positions that a server's leaders have taken and not yet answered. They outlast their requests while a disk hangs, so
 * only this bounds them. On the leaders' loop only.
 */
final class BytesInFlight {
    /** A seal queues behind this much at worst. */
    private static final long MOST_FOR_A_SHARD = 16 << 20;

    /** A batch is held two or three times over: as it came, as an entry, and by Raft. */
    private static final int HEAP_DIVISOR = 32;

    private final long[] byShard;
    private long free;

    BytesInFlight(int shards, long heapBytes) {
        byShard = new long[shards];
        free = heapBytes / HEAP_DIVISOR;
    }

    /** A shard takes no more than it leaves free, and may always have one batch, so those that are stuck stop no other. */
    boolean take(int shard, long bytes) {
        if (byShard[shard] >= Math.clamp(free, 1, MOST_FOR_A_SHARD)) {
            return false;
        }
        byShard[shard] += bytes;
        free -= bytes;
        return true;
    }

    void giveBack(int shard, long bytes) {
        byShard[shard] -= bytes;
        free += bytes;
    }
}
