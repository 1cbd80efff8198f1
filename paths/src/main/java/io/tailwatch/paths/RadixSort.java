package io.tailwatch.paths;

/**
 * A stable sort for whole fleets. Its few plain loops read in order and are compiled within milliseconds, which matters
 * because a fleet is sorted when it has just arrived, by code that has hardly run.
 */
public final class RadixSort {
    private static final int DIGIT_BITS = 11;
    private static final int DIGITS = 1 << DIGIT_BITS;

    private RadixSort() {}

    /** Sorts keys, which must not be negative, and moves each key's value along with it. */
    public static void sort(long[] keys, int[] values) {
        long[] fromKeys = keys;
        int[] fromValues = values;
        long[] toKeys = new long[keys.length];
        int[] toValues = new int[keys.length];
        for (long unsorted = differingBits(keys); unsorted != 0; ) {
            int shift = Long.numberOfTrailingZeros(unsorted);
            distribute(fromKeys, fromValues, shift, toKeys, toValues);
            unsorted &= ~((DIGITS - 1L) << shift);
            long[] spareKeys = fromKeys;
            int[] spareValues = fromValues;
            fromKeys = toKeys;
            fromValues = toValues;
            toKeys = spareKeys;
            toValues = spareValues;
        }
        System.arraycopy(fromKeys, 0, keys, 0, keys.length);
        System.arraycopy(fromValues, 0, values, 0, keys.length);
    }

    private static long differingBits(long[] keys) {
        long bits = 0;
        for (long key : keys) {
            bits |= key ^ keys[0];
        }
        return bits;
    }

    private static void distribute(long[] keys, int[] values, int shift, long[] toKeys, int[] toValues) {
        int[] next = new int[DIGITS + 1];
        for (long key : keys) {
            next[digit(key, shift) + 1]++;
        }
        for (int digit = 0; digit < DIGITS; digit++) {
            next[digit + 1] += next[digit];
        }
        for (int i = 0; i < keys.length; i++) {
            int place = next[digit(keys[i], shift)]++;
            toKeys[place] = keys[i];
            toValues[place] = values[i];
        }
    }

    private static int digit(long key, int shift) {
        return (int) (key >>> shift) & (DIGITS - 1);
    }
}
