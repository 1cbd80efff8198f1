package io.tailwatch.kafka;

import java.util.Map;
import java.util.TreeMap;

/** Offsets of one partition, as stretches that cost the same however long they are. Not thread-safe. */
final class OffsetRanges {
    /** Each stretch's first offset, by the one after its last. */
    private final TreeMap<Long, Long> startsByEnd = new TreeMap<>();

    void add(long from, long to) {
        if (from < to) {
            remove(from, to);
            startsByEnd.put(to, from);
        }
    }

    /** Returns how many of them were there. */
    long remove(long from, long to) {
        long removed = 0;
        for (Map.Entry<Long, Long> range = startsByEnd.higherEntry(from);
                from < to && range != null && range.getValue() < to;
                range = startsByEnd.higherEntry(from)) {
            long start = range.getValue();
            long end = range.getKey();
            removed += Math.min(end, to) - Math.max(start, from);
            startsByEnd.remove(end);
            if (start < from) {
                startsByEnd.put(from, start);
            }
            if (end > to) {
                startsByEnd.put(end, to);
            }
        }
        return removed;
    }

    /** The least that is not below this one, or {@link OffsetSet#NONE}. */
    long ceiling(long offset) {
        Map.Entry<Long, Long> range = startsByEnd.higherEntry(offset);
        return range == null ? OffsetSet.NONE : Math.max(offset, range.getValue());
    }
}
