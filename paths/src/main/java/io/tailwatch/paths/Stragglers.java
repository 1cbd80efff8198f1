package io.tailwatch.paths;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/** The vehicles whose positions for a tick were saved after a draft of it. */
final class Stragglers {
    /** What they change in one share: paths that the draft had as silent, and slots that it lacked. */
    record Change(Amendments amendments, int[] arrivals) {
        static final Change NONE = new Change(Amendments.NONE, new int[0]);
    }

    private final BitSet slots;
    private final BitSet liveInDraft;

    Stragglers(SealedTicks ticks, long tick, int[] late, Window window) {
        slots = new BitSet(ticks.slotLimit());
        for (int slot : late) {
            slots.set(slot);
        }
        // The draft has no position of theirs for the tick itself.
        liveInDraft = ticks.reporting(tick - window.size() + 1, tick - 1);
    }

    /**
     * Given a share's slots at the sealed tick. The draft's share is that list less the stragglers that it did not have
     * as live: one that it did is on the same trip in both, and a trip's key does not depend on its newest position.
     */
    Change within(int[] members, Column sealed) {
        IntArrayList indexes = new IntArrayList();
        LongArrayList points = new LongArrayList();
        IntArrayList arrivals = new IntArrayList();
        for (int i = 0; i < members.length; i++) {
            int slot = members[i];
            if (slots.get(slot)) {
                if (liveInDraft.get(slot)) {
                    indexes.add(i - arrivals.size());
                    points.add(sealed.point(slot));
                } else {
                    arrivals.add(slot);
                }
            }
        }
        return new Change(new Amendments(indexes.toIntArray(), points.toLongArray()), arrivals.toIntArray());
    }
}
