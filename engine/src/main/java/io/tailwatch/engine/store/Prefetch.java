package io.tailwatch.engine.store;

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

    /** Reads from every cache line of the first so many words, or of all if there are fewer. */
    public static long touch(long[] words, int count) {
        long sum = 0;
        for (int at = Math.min(count, words.length) - 1; at >= 0; at -= LONGS_PER_LINE) {
            sum += words[at];
        }
        return sum;
    }

    public void keep(long words) {
        sum += words;
    }
}
