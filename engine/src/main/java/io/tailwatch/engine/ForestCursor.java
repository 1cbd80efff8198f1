package io.tailwatch.engine;

import io.tailwatch.roads.distance.FieldMemory;
import java.util.concurrent.atomic.AtomicLong;

/** What a watch's search of the forest leaves for the next. */
final class ForestCursor {
    private static final int SMOOTHING = 4;

    /** A cursor leaves this many times its own size spare, so the largest give way first. */
    private static final int RESERVE = 4;

    /** The index's generation in which prediction last gave the rider up. */
    long givenUpIn = Forecast.UNKNOWN;

    /** The index's generation and the tick of that search. */
    long generation = Forecast.UNKNOWN;

    long tick;

    /** The paths that it had to score, and their scores less the oldest term. Later the slots may hold anything. */
    int[] slots = {};

    long[] sums = {};
    int size;

    FieldMemory distances = new FieldMemory();

    /** What it has taken from the bytes that all cursors share. */
    private long bytes;

    /** A running mean of the searches' CPU time. */
    int nanos;

    /** Makes room for the paths of another search. */
    void renew(long searchGeneration, long searchTick, int count) {
        generation = searchGeneration;
        tick = searchTick;
        size = count;
        if (count > slots.length || count < slots.length / 4 - 16) {
            slots = new int[count + count / 2];
            sums = new long[slots.length];
        }
    }

    /** Takes its size from the spare bytes. If there are too few it keeps nothing, and the next search is slower. */
    void fit(AtomicLong spareBytes) {
        long wanted = distances.bytes() + (long) slots.length * (Integer.BYTES + Long.BYTES);
        long growth = wanted - bytes;
        bytes = wanted;
        if (growth != 0 && spareBytes.addAndGet(-growth) < RESERVE * wanted) {
            empty(spareBytes);
        }
    }

    void empty(AtomicLong spareBytes) {
        spareBytes.addAndGet(bytes);
        bytes = 0;
        size = 0;
        slots = new int[0];
        sums = new long[0];
        distances = new FieldMemory();
    }

    void took(long searchNanos) {
        int taken = Math.clamp(searchNanos, 1, Integer.MAX_VALUE);
        nanos += nanos == 0 ? taken : (taken - nanos) / SMOOTHING;
    }
}
