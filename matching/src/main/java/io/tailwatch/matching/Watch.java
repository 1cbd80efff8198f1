package io.tailwatch.matching;

import org.jspecify.annotations.Nullable;

/**
 * One query's predictions about one region's paths. They only save time: any sequence of calls gives exact answers,
 * whether ticks are skipped or repeated, the limit changes, or the rider starts a new trip. One thread at a time.
 */
public interface Watch {
    long NO_LIMIT = Long.MAX_VALUE;

    /**
     * The k best matches at the loaded tick, among those that score at most the limit, for a rider whose path this
     * region holds.
     */
    Matches search(int riderSlot, long limitDm);

    /** The same for a rider whose path another region holds: its points at the loaded tick, oldest first. */
    Matches search(long[] riderPoints, long limitDm);

    /**
     * Gives null if the budget runs out first. Later searches are still exact, and keep the distances that this one
     * read. An engine that cannot stop a search ignores the budget.
     */
    default @Nullable Matches search(int riderSlot, long limitDm, Budget budget) {
        return search(riderSlot, limitDm);
    }

    default @Nullable Matches search(long[] riderPoints, long limitDm, Budget budget) {
        return search(riderPoints, limitDm);
    }

    /**
     * True only if repeating this watch's last completed search of the loaded tick, with the same rider slot or points
     * and the same limit, is certain to give the same matches after the loads made since. Far cheaper than a search.
     */
    default boolean stands() {
        return false;
    }

    /** Forgets the query. */
    void close();
}
