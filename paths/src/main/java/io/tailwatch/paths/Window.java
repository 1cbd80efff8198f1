package io.tailwatch.paths;

/**
 * The window of {@code size} ticks, and the epochs in which a path keeps its owner. With 60 ticks:
 *
 * <pre>
 * |------ 48 key ticks ------|-- 4 of lag --|-- the epoch's 8 --|
 * </pre>
 *
 * <p>An epoch starts at a multiple of its period. As the three parts together are at most {@code size}, the key ticks lie in
 * the window of every tick from the last of them to the epoch's end. So owners are known during the lag, and paths can move then.
 */
public record Window(int size) {
    /** A longer lag would leave fewer key ticks, and so make queries visit more regions. */
    private static final int MOST_LAG = 4;

    /** A power of two, so that maps can start in step with epochs of any length. */
    public int period() {
        return Integer.highestOneBit(Math.max(1, size / 6));
    }

    /** The ticks between an epoch's key ticks and its start. */
    public int lag() {
        return Math.min(MOST_LAG, period() / 2);
    }

    /** A multiple of the period; 0 when the window is one tick. */
    public int keyTicks() {
        return ((size - lag()) / period() - 1) * period();
    }

    /** The first tick of the epoch that holds this tick. */
    public long epochOf(long tick) {
        return tick - Math.floorMod(tick, period());
    }

    /** The newest epoch whose key ticks have all passed by the end of this tick. */
    public long newestKeyedEpoch(long tick) {
        return epochOf(tick + lag() + 1);
    }

    /** A region may fetch the paths that a tick will bring it in the pauses after this many earlier ticks. */
    public int fetchTicks() {
        return Math.max(1, lag());
    }

    public long lastKeyTick(long epoch) {
        return epoch - lag() - 1;
    }

    /** Throws unless the window at the tick holds the epoch's key ticks. */
    public void checkEpoch(long tick, long epoch) {
        if (epoch != epochOf(tick) && epoch != newestKeyedEpoch(tick)) {
            throw new IllegalArgumentException("the window at tick " + tick + " lacks the key ticks of epoch " + epoch);
        }
    }
}
