package io.tailwatch.matching;

/** What a watch's searches of the forest leave for the next. */
final class Trail {
    /** The index's generation and the forest's planting that the leads and keys belong to. */
    long generation = Forecast.UNKNOWN;

    long planting;
    int treesSeen;

    /** Every path of those trees that is under no lead has a key above this. */
    long guard;

    /** Whether the k-th score has passed a guard in this generation. It is then rising too fast to have one. */
    boolean unguarded;

    final Leads leads = new Leads();

    /** The slots of the last answer, in rising order, and their keys. In another generation they may hold anything. */
    int[] best = {};

    long[] bestKeys = {};

    /** About how much CPU time the last search took, and the last plan. */
    int nanos;

    int planNanos;
}
