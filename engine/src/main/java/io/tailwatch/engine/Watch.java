package io.tailwatch.engine;

import java.util.function.BooleanSupplier;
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

    /** The same, or null if it took long and was then told to stop. */
    default @Nullable Matches searchUnless(BooleanSupplier stop, long[] riderPoints, long limitDm) {
        return search(riderPoints, limitDm);
    }

    /** The same for a rider whose path this region holds. */
    default @Nullable Matches searchUnless(BooleanSupplier stop, int riderSlot, long limitDm) {
        return search(riderSlot, limitDm);
    }

    /**
     * For the thread that has just {@link Engine#expect expected} it: what a search with no limit would give, if that is known already and
     * was no {@link #extraNanos costly} one. It then counts as that search. The thread's next call uses the same arrays again.
     */
    default @Nullable Matches borrow(int riderSlot) {
        return null;
    }

    /** About how many CPU nanoseconds its next search will take, if that is far more than an ordinary rider's; else 0. */
    default int extraNanos() {
        return 0;
    }

    /** For the thread that has just {@link Engine#expect expected} it: whether an ordinary rider has jumped, and is now costly. */
    default boolean hasJumped(int riderSlot) {
        return false;
    }

    /** Whether only {@link Engine#planAll} prepares it. */
    default void planLast(boolean last) {}

    /** Forgets the query. */
    void close();
}
