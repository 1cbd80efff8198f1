package io.tailwatch.matching;

import io.tailwatch.matching.Sketches.Sketch;
import org.jspecify.annotations.Nullable;

/**
 * What a watch knows for one epoch. Every path in the grids it has seen is a pair, or a sleeper, or sure to score
 * above the guard for the rest of the epoch.
 */
final class Forecast {
    static final long UNKNOWN = -1;
    /** The highest guess, guard or limit: above any score. */
    static final long HIGHEST = Pairs.NEVER - 1;

    /** Margins stop growing with the score at this distance a tick: a far score moves no faster than a near one. */
    private static final long MARGIN_BASE_DM = 5000;

    private static final int MOST_ORDINARY = 1000;

    private final long marginBase;
    long[] leftOut;
    final Rider rider;
    final Pairs pairs;
    final Sleepers sleepers = new Sleepers();
    final Sketch sketch;

    /** The index's generation and epoch that all this belongs to. */
    long generation = UNKNOWN;

    long epoch;
    int gridsSeen;
    long guard = UNKNOWN;

    /** The last k-th score, or the last limit if fewer than k were under it. Only ever a guess. */
    long expected = UNKNOWN;

    /** The strays that the sleepers' floors count, if any. */
    @Nullable
    Strays strays;

    long strayWeight;

    /**
     * Whether the contenders are so far away that the key alone is a useless floor. The sleepers' floors then count
     * the head and the tail too, and hold only for the tick in which they were collected.
     */
    boolean distant;

    long collectedTick;

    /** What spares a distant forecast's next collection most of its work. It belongs with {@link #gridsSeen}. */
    @Nullable
    Frontier frontier;

    /** How many sketches the last collection compared. */
    int examined;

    Forecast(PathStore paths, Horizon horizon, long[] leftOut) {
        rider = new Rider(paths);
        this.leftOut = leftOut;
        marginBase = MARGIN_BASE_DM * horizon.window();
        pairs = new Pairs(horizon);
        sketch = new Sketch(horizon);
    }

    /** For a rider whose path does not continue the one these predictions were made for. */
    void forget() {
        generation = UNKNOWN;
        expected = UNKNOWN;
        setStrays(null);
    }

    /** The next search collects them again. */
    void dropSleepers() {
        sleepers.clear();
        guard = UNKNOWN;
    }

    void setStrays(@Nullable Strays found) {
        long weight = found == null ? 0 : found.weight();
        expected = expected == UNKNOWN ? UNKNOWN : Math.clamp(expected - strayWeight + weight, weight, HIGHEST);
        strays = found;
        strayWeight = weight;
        dropSleepers();
    }

    /** A score raised by a share of the part that the strays do not explain. */
    long above(long score, double share) {
        return Math.min(HIGHEST, score + (long) (Math.clamp(score - strayWeight, 0, marginBase) * share));
    }

    /** Whether its next round is sure to be cheap, so that it can be made together with others. */
    boolean ordinary() {
        return expected != UNKNOWN && !distant && pairs.size() + sleepers.size() <= MOST_ORDINARY;
    }

    /** Whether the floors of the sleepers, and of the paths beyond the guard, count their points at this newest tick. */
    boolean floorsCount(long tick) {
        return distant || (strays != null && strays.ticks()[strays.ticks().length - 1] == tick);
    }

    boolean leavesOut(long vehicle) {
        for (long other : leftOut) {
            if (other == vehicle) {
                return true;
            }
        }
        return false;
    }
}
