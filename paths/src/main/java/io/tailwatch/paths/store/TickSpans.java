package io.tailwatch.paths.store;

/**
 * Runs of 16 ticks, in each of which a shard's log names a vehicle by its id once. Longer ones would save at most another
 * 5% of its bytes, but the log is kept from the start of a span. Part of the stored format.
 */
public final class TickSpans {
    public static final int TICKS = 16;

    /**
     * The manual clock takes positions for any future tick. One that is further than this ahead of the seal would pin the log for
     * ever, so it travels in the checkpoint instead.
     */
    static final long STRAY_TICKS = 1024;

    private TickSpans() {}

    public static boolean isStray(long sealed, long tick) {
        return tick - STRAY_TICKS > sealed;
    }

    /** The first tick of the span that holds this one. */
    public static long startOf(long tick) {
        return tick & -TICKS;
    }

    /** Whether the tick is open, and near enough to the seal that at most two spans are in use at once. */
    static boolean isSoonAfter(long sealed, long tick) {
        return tick > sealed && tick - TICKS <= sealed;
    }
}
