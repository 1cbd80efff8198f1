package io.tailwatch.engine.prediction;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Paths that are to be read together. They belong to one forecast of a batch after another, their owners. */
final class Listing {
    int[] slots = {};

    /** Each one's number among its owner's deferred or tracked candidates, where that is wanted. */
    int[] numbers = {};

    /** Room for their sketches' addresses. */
    int[] addresses = {};

    int size;

    private final int[] starts = new int[Predictor.MOST_TOGETHER + 1];
    private int ownerCount;

    void clear() {
        size = 0;
        ownerCount = 0;
    }

    /** Makes room for this many more paths. */
    void reserve(int count) {
        if (size + count > slots.length) {
            slots = IntArrays.grow(slots, size + count);
            numbers = Arrays.copyOf(numbers, slots.length);
            addresses = new int[slots.length];
        }
    }

    void add(int slot) {
        reserve(1);
        slots[size++] = slot;
    }

    /** Gives the paths added since the last call to the next owner. */
    void close() {
        starts[++ownerCount] = size;
    }

    int ownerCount() {
        return ownerCount;
    }

    int start(int owner) {
        return starts[owner];
    }

    int end(int owner) {
        return starts[owner + 1];
    }
}
