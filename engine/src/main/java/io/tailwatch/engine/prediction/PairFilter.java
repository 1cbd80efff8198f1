package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Tells a forecast's pairs from other paths. One thread at a time. */
final class PairFilter {
    private final PathStore paths;

    /** A bit for each slot, set only during a call. */
    private long[] paired = {};

    PairFilter(PathStore paths) {
        this.paths = paths;
    }

    /** Keeps those of some {@link SlotKeys} that are no pair's, and returns their number. */
    int dropPairs(Pairs pairs, long[] found, int count) {
        if (count == 0) {
            return 0;
        }
        if (paths.slotCount() > Long.SIZE * paired.length) {
            paired = LongArrays.grow(paired, Math.ceilDiv(paths.slotCount(), Long.SIZE), 0);
        }
        for (int pair = 0; pair < pairs.size(); pair++) {
            paired[pairs.slot(pair) >>> 6] |= 1L << pairs.slot(pair);
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int slot = SlotKeys.slot(found[i]);
            found[kept] = found[i];
            kept += (int) (~paired[slot >>> 6] >>> slot) & 1;
        }
        for (int pair = 0; pair < pairs.size(); pair++) {
            paired[pairs.slot(pair) >>> 6] = 0;
        }
        return kept;
    }
}
