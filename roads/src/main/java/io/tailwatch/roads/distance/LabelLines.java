package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A label's hubs, packed in cache lines. A line is a <em>head</em> and up to 15 <em>entries</em>, each of them a rank above a distance.
 * Far hubs have low ranks and near ones short distances, so the two mostly fit an int if each line divides it in its own way.
 * The head holds what to add to the ranks, the number of entries, and the bits of a distance.
 */
final class LabelLines {
    static final int INTS = 16;
    static final int BYTES = INTS * Integer.BYTES;

    /** A line holds distances modulo this. */
    static final int LIMIT = 1 << 30;

    /** What is added to ranks is a multiple of this. So it fits the head, and the rest of any rank fits beside any distance. */
    private static final int STEP = 4;

    private static final int SHIFT_BITS = 5;
    private static final int COUNT_BITS = 4;

    private LabelLines() {}

    /** The hubs must be in order. */
    static int[] pack(int[] hubs, long[] distances) {
        IntArrayList words = new IntArrayList();
        for (int from = 0, to = 0; from < hubs.length; from = to) {
            int base = hubs[from] & -STEP;
            int shift = 0;
            for (; to < Math.min(hubs.length, from + INTS - 1); to++) {
                int needed = Math.max(shift, bits((int) (distances[to] % LIMIT)));
                if (needed + bits(hubs[to] - base) > Integer.SIZE) {
                    break;
                }
                shift = needed;
            }
            int end = words.size() + INTS;
            words.add(((base / STEP) << COUNT_BITS | (to - from)) << SHIFT_BITS | shift);
            for (int i = from; i < to; i++) {
                words.add((hubs[i] - base) << shift | (int) (distances[i] % LIMIT));
            }
            words.size(end);
        }
        return words.toIntArray();
    }

    private static int bits(int value) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(value);
    }

    static int count(int head) {
        return (head >>> SHIFT_BITS) & ((1 << COUNT_BITS) - 1);
    }

    static int base(int head) {
        return (head >>> (SHIFT_BITS + COUNT_BITS)) * STEP;
    }

    static int shift(int head) {
        return head & ((1 << SHIFT_BITS) - 1);
    }

    static int hub(int head, int entry) {
        return base(head) + (entry >>> shift(head));
    }

    static int distance(int head, int entry) {
        return entry & ((1 << shift(head)) - 1);
    }
}
