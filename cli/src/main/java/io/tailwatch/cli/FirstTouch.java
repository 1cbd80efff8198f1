package io.tailwatch.cli;

import java.util.Arrays;

/** A virtual machine's first touch of a page is slow, and a load generator that stalls on it measures itself. */
final class FirstTouch {
    private static final int BLOCK_BYTES = (16 << 20) - 1024;

    /** A heap that is to stay smaller than this has been touched by the time it matters. */
    private static final long LEAST_BYTES = 256L << 20;

    private FirstTouch() {}

    /** Touches that much of the heap, or two thirds of it, and leaves it free. */
    static void growHeap(long bytes) {
        if (bytes > LEAST_BYTES) {
            touch((int) (Math.min(bytes, Runtime.getRuntime().maxMemory() * 2 / 3) / BLOCK_BYTES));
            System.gc();
        }
    }

    private static void touch(int count) {
        byte[][] blocks = new byte[count][];
        Arrays.parallelSetAll(blocks, _ -> new byte[BLOCK_BYTES]);
    }
}
