package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Tells a forecast's tracked candidates from other paths. One thread at a time. */
final class TrackedFilter {
    private final PathStore paths;

    /** A bit for each slot, set only during a call. */
    private long[] promoted = {};

    TrackedFilter(PathStore paths) {
        this.paths = paths;
    }

    /** Keeps those of some {@link SlotKeys} that are no tracked candidate's, and returns their number. */
    int dropTracked(TrackedCandidates tracked, long[] found, int count) {
        if (count == 0) {
            return 0;
        }
        if (paths.slotCount() > Long.SIZE * promoted.length) {
            promoted = LongArrays.grow(promoted, Math.ceilDiv(paths.slotCount(), Long.SIZE), 0);
        }
        for (int candidate = 0; candidate < tracked.size(); candidate++) {
            promoted[tracked.slot(candidate) >>> 6] |= 1L << tracked.slot(candidate);
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int slot = SlotKeys.slot(found[i]);
            found[kept] = found[i];
            kept += (int) (~promoted[slot >>> 6] >>> slot) & 1;
        }
        for (int candidate = 0; candidate < tracked.size(); candidate++) {
            promoted[tracked.slot(candidate) >>> 6] = 0;
        }
        return kept;
    }
}
