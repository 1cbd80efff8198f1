package io.tailwatch.engine.store;

import io.tailwatch.roads.distance.Landmarks;

/**
 * Java has no prefetch instruction, and matching is bound by cache misses. So before working through a list, code here
 * reads one word from each cache line that it will need, in a loop so short that the processor has dozens of those
 * reads under way at once. The sum of the words comes here, which keeps the compiler from dropping the loop.
 */
public final class Prefetch {
    public static final int LONGS_PER_LINE = 8;
    public static final int SHORTS_PER_LINE = 32;

    @SuppressWarnings("UnusedVariable")
    private long sum;

    private long[] distinct = {};

    /** Reads from every cache line of the first so many words, or of all if there are fewer. */
    public static long touch(long[] words, int count) {
        long sum = 0;
        for (int at = Math.min(count, words.length) - 1; at >= 0; at -= LONGS_PER_LINE) {
            sum += words[at];
        }
        return sum;
    }

    /** Fetches what some paths' readings are made from. A path keeps to a few edges, and reading one again would cost nearly as much as a miss. */
    public void readings(Landmarks landmarks, long[] points, int first, int count) {
        if (count > distinct.length) {
            distinct = new long[count];
        }
        long[] listed = distinct;
        int size = 0;
        long last = -1;
        long beforeLast = -1;
        for (int i = first; i < first + count; i++) {
            long point = points[i];
            listed[size] = point;
            size += (int) ((-((point ^ last) >>> Integer.SIZE) & -((point ^ beforeLast) >>> Integer.SIZE)) >>> 63);
            beforeLast = last;
            last = point;
        }
        int words = 0;
        for (int i = 0; i < size; i++) {
            words += landmarks.touch(listed[i]);
        }
        keep(words);
    }

    public void keep(long words) {
        sum += words;
    }
}
