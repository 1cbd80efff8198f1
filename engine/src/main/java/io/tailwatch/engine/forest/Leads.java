package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * The paths and the entries of the pivot clusters' tree that a search has yet to look at, least lower bound first. One thread at a
 * time.
 */
final class Leads {
    /** A lead is a slot with this bit, or an entry under its level. */
    static final int PATH = 1 << 30;

    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();
    private final Ranking ranking;
    private final Allowance allowance;

    Leads(Ranking ranking, Allowance allowance) {
        this.allowance = allowance;
        this.ranking = ranking;
    }

    static int of(int level, int entry) {
        return level << PathStore.SLOT_BITS | entry;
    }

    static int level(int lead) {
        return lead >>> PathStore.SLOT_BITS;
    }

    static int entry(int lead) {
        return SlotKeys.slot(lead);
    }

    void clear() {
        queue.clear();
    }

    /** The lower bound is cut to the range of an int. From above it is still a lower bound, and from below it makes the lead due. */
    void add(long lowerBound, int lead) {
        allowance.list(queue.size());
        queue.enqueue((long) Math.clamp(lowerBound, Integer.MIN_VALUE, Integer.MAX_VALUE) << Integer.SIZE | lead);
    }

    /** Whether the least lower bound is at most the bar. */
    boolean isDue() {
        return !queue.isEmpty() && queue.firstLong() >> Integer.SIZE <= Math.max(ranking.bar(), Integer.MIN_VALUE);
    }

    int take() {
        return (int) queue.dequeueLong();
    }
}
