package io.tailwatch.kafka;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Offsets of one partition, at about a bit for each offset of the stretches that have any. Not thread-safe. */
final class OffsetSet {
    static final long NONE = Long.MAX_VALUE;

    private static final int PAGE = 1 << 13;

    private final TreeMap<Long, BitSet> pages = new TreeMap<>();

    void add(long offset) {
        pages.computeIfAbsent(offset / PAGE, page -> new BitSet(PAGE)).set((int) (offset % PAGE));
    }

    /** Returns whether it was there. */
    boolean remove(long offset) {
        BitSet page = pages.get(offset / PAGE);
        int bit = (int) (offset % PAGE);
        if (page == null || !page.get(bit)) {
            return false;
        }
        page.clear(bit);
        if (page.isEmpty()) {
            pages.remove(offset / PAGE);
        }
        return true;
    }

    /** The least that is not below this one, or {@link #NONE}. */
    long ceiling(long offset) {
        for (Map.Entry<Long, BitSet> page : pages.tailMap(offset / PAGE).entrySet()) {
            long start = page.getKey() * PAGE;
            int bit = page.getValue().nextSetBit((int) Math.max(0, offset - start));
            if (bit >= 0) {
                return start + bit;
            }
        }
        return NONE;
    }

    void clear() {
        pages.clear();
    }

    long bytes() {
        return (long) pages.size() * PAGE / Byte.SIZE;
    }
}
