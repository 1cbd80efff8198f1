package io.tailwatch.engine;

import io.tailwatch.model.Query;
import java.util.Arrays;

/** The k best of the matches offered. */
final class Ranking {
    private final long[] vehicles = new long[Query.MAX_K + 1];
    private final long[] scores = new long[Query.MAX_K + 1];
    private final int[] slots = new int[Query.MAX_K + 1];
    private final PathStore paths;
    private int k;
    private int size;
    private long bar;

    Ranking(PathStore paths) {
        this.paths = paths;
    }

    void reset(int k, long limit) {
        this.k = k;
        bar = limit;
        size = 0;
    }

    void offer(long vehicle, int slot, long score) {
        if (score > bar || vehicle == Pairs.LEFT_OUT) {
            return;
        }
        int at = size;
        for (; at > 0 && (scores[at - 1] > score || (scores[at - 1] == score && vehicles[at - 1] > vehicle)); at--) {
            scores[at] = scores[at - 1];
            vehicles[at] = vehicles[at - 1];
            slots[at] = slots[at - 1];
        }
        scores[at] = score;
        vehicles[at] = vehicle;
        slots[at] = slot;
        size = Math.min(k, size + 1);
        bar = size == k ? scores[k - 1] : bar;
    }

    int vacancies() {
        return k - size;
    }

    /** No score above this can enter. */
    long bar() {
        return bar;
    }

    Matches matches() {
        int[] silentTicks = new int[size];
        for (int i = 0; i < size; i++) {
            silentTicks[i] = paths.silentTicks(slots[i]);
        }
        return new Matches(Arrays.copyOf(vehicles, size), Arrays.copyOf(scores, size), silentTicks);
    }
}
