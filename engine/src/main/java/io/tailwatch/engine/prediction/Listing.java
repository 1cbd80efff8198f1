package io.tailwatch.engine.prediction;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Pairs whose terms are to be read together. They belong to one forecast after another, its owners. */
final class Listing {
    /** Stands in for a pair whose path has been removed. */
    static final int STRUCK = -1;

    int[] pairs = {};
    int size;

    private final Forecast[] owners = new Forecast[Predictor.MOST_TOGETHER];
    private final int[] starts = new int[Predictor.MOST_TOGETHER + 1];
    private int ownerCount;

    void clear() {
        size = 0;
        ownerCount = 0;
    }

    /** Makes room for this many more pairs, and for one to be written past them. */
    void reserve(int count) {
        if (size + count >= pairs.length) {
            pairs = IntArrays.grow(pairs, size + count + 1);
        }
    }

    /** Says whose the pairs added since the last call are. */
    void close(Forecast owner) {
        owners[ownerCount++] = owner;
        starts[ownerCount] = size;
    }

    int ownerCount() {
        return ownerCount;
    }

    Forecast owner(int number) {
        return owners[number];
    }

    int start(int owner) {
        return starts[owner];
    }

    int end(int owner) {
        return starts[owner + 1];
    }
}
