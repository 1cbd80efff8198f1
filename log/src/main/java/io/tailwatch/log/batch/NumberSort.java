package io.tailwatch.log.batch;

/** A stable sort of vehicles' numbers, in two passes. Each number carries its origin in the high half of its own long. */
final class NumberSort {
    private NumberSort() {}

    /**
     * Replaces the first {@code count} numbers with the gaps between them in order, and says where each came from.
     *
     * @param greatest no number is above it
     */
    static void toGaps(long[] numbers, int count, int greatest, long[] spare, int[] origins) {
        int bits = (Integer.SIZE - Integer.numberOfLeadingZeros(greatest) + 1) / 2;
        for (int i = 0; i < count; i++) {
            numbers[i] |= (long) i << Integer.SIZE;
        }
        distribute(numbers, count, 0, bits, spare);
        distribute(spare, count, bits, bits, numbers);
        separate(numbers, count, origins);
    }

    private static void distribute(long[] from, int count, int shift, int bits, long[] to) {
        int mask = (1 << bits) - 1;
        int[] next = starts(from, count, shift, mask);
        for (int i = 0; i < count; i++) {
            to[next[(int) from[i] >>> shift & mask]++] = from[i];
        }
    }

    /** For each digit, how many numbers have a smaller one. */
    private static int[] starts(long[] numbers, int count, int shift, int mask) {
        int[] starts = new int[mask + 2];
        for (int i = 0; i < count; i++) {
            starts[((int) numbers[i] >>> shift & mask) + 1]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            starts[digit + 1] += starts[digit];
        }
        return starts;
    }

    private static void separate(long[] numbers, int count, int[] origins) {
        for (int i = 0, before = 0; i < count; i++) {
            int number = (int) numbers[i];
            origins[i] = (int) (numbers[i] >>> Integer.SIZE);
            numbers[i] = (long) number - before;
            before = number;
        }
    }
}
