package io.tailwatch.server.memory;

import java.util.Arrays;

/** A thread that is first to touch a page waits many times longer, so a load generator touches its heap before it measures. */
public final class FirstTouch {
    private static final long LEAST_BYTES = 256L << 20;

    /** Just under one of the collector's regions, so that it is never copied. */
    private static final int BLOCK_BYTES = (16 << 20) - 1024;

    private FirstTouch() {}

    /** Touches that much of the heap, or two thirds of it, and leaves it free. */
    public static void growHeap(long bytes) {
        if (bytes > LEAST_BYTES) {
            Arrays.fill(touch(bytes), null);
            System.gc();
        }
    }

    private static byte[][] touch(long bytes) {
        byte[][] blocks = new byte[(int) (Math.min(bytes, Runtime.getRuntime().maxMemory() * 2 / 3) / BLOCK_BYTES)][];
        Arrays.parallelSetAll(blocks, _ -> new byte[BLOCK_BYTES]);
        return blocks;
    }
}
