package io.tailwatch.engine;

/** What a watch's searches of the forest leave for the next. */
final class ForestCursor {
    private static final int SMOOTHING = 4;

    /** About how many times dearer a search from the roots is. */
    private static final int ROOT_TO_RESUMED = 3;

    /** The index's generation and the forest's planting that the leads and keys belong to. */
    long generation = Forecast.UNKNOWN;

    long epoch;
    long planting;
    int treesSeen;

    /** Every path of those trees that is under no lead has a key above this. */
    long guard;

    /** Whether the k-th score has passed a guard in this generation. It is then rising too fast to have one. */
    boolean unguarded;

    final Leads leads = new Leads();
    final BlockSums sums;

    /** The slots of the last answer, in rising order, and their keys. In another generation they may hold anything. */
    int[] best = {};

    long[] bestKeys = {};

    /** About how much CPU time the last search for a result took. */
    int nanos;

    /** The same for the last search from the roots, which an epoch needs once, and a running mean for the others. */
    private int rootNanos;

    private int resumedNanos;

    ForestCursor(Horizon horizon) {
        sums = new BlockSums(horizon.blocks());
    }

    void took(int searchNanos, boolean resumed) {
        nanos = searchNanos;
        if (resumed) {
            resumedNanos += resumedNanos == 0 ? nanos : (nanos - resumedNanos) / SMOOTHING;
        } else {
            rootNanos = nanos;
        }
    }

    /** Whether the search from the roots was planned or fell in a tick must not matter, or lateness would move regions. */
    float nanosPerTick(int period) {
        return (resumedNanos == 0 ? (float) rootNanos / ROOT_TO_RESUMED : resumedNanos) + (float) rootNanos / period;
    }

    long bytes() {
        return leads.bytes() + sums.bytes();
    }
}
