package io.tailwatch.paths;

/**
 * The window of {@code size} ticks, and the epochs in which a path keeps its owner.
 *
 * <p>An epoch is {@code period()} ticks and starts at a multiple of that. Its key ticks are the {@code keyTicks()}
 * ticks just before it. As {@code keyTicks() + period() <= size}, they lie in the window of every tick of the epoch,
 * and also of the tick before it, so owners can be settled before the epoch's first tick closes.
 */
public record Window(int size) {
    public int period() {
        return Math.max(1, size / 6);
    }

    /** A multiple of the period; 0 when the window is one tick. */
    public int keyTicks() {
        return (size / period() - 1) * period();
    }

    /** The first tick of the epoch that holds this tick. */
    public long epochOf(long tick) {
        return tick - Math.floorMod(tick, period());
    }

    /** Throws unless the window at the tick holds the epoch's key ticks. */
    void checkEpoch(long tick, long epoch) {
        if (epoch != epochOf(tick) && epoch != epochOf(tick + 1)) {
            throw new IllegalArgumentException("epoch " + epoch + " is not that of tick " + tick + " or of the next");
        }
    }
}
