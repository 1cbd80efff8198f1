package io.tailwatch.log.leader;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The positions that a server's leaders have taken and not yet answered. They outlast their requests while a disk hangs, so
 * only this bounds them. On the leaders' loop only.
 */
public final class BytesInFlight {
    /** A seal queues behind this much at worst. */
    private static final long MOST_FOR_A_GROUP = 16 << 20;

    /** A batch is held two or three times over: as it came, as an entry, and by Raft. */
    private static final int HEAP_DIVISOR = 32;

    private final Int2LongOpenHashMap byGroup = new Int2LongOpenHashMap();
    private long free;

    public BytesInFlight(long heapBytes) {
        free = heapBytes / HEAP_DIVISOR;
    }

    /** A group takes no more than it leaves free, and may always have one batch, so those that are stuck stop no other. */
    boolean take(int group, long bytes) {
        if (byGroup.get(group) >= Math.clamp(free, 1, MOST_FOR_A_GROUP)) {
            return false;
        }
        byGroup.addTo(group, bytes);
        free -= bytes;
        return true;
    }

    void giveBack(int group, long bytes) {
        byGroup.addTo(group, -bytes);
        free += bytes;
    }
}
