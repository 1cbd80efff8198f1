package io.tailwatch.log.replica;

/** The bytes that a replica's recent ticks have added to the disk, smoothed. Thread-safe. */
final class Growth {
    private static final int SMOOTHED_OVER_TICKS = 8;

    private long notedThrough = Long.MIN_VALUE;
    private long bytesATick;

    synchronized void note(long throughTick, long addedBytes) {
        if (throughTick > notedThrough) {
            notedThrough = throughTick;
            bytesATick += Math.floorDiv(addedBytes - bytesATick, SMOOTHED_OVER_TICKS);
        }
    }

    synchronized long bytesOf(int ticks) {
        return bytesATick * ticks;
    }
}
