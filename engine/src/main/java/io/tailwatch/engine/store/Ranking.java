package io.tailwatch.engine.store;

import io.tailwatch.engine.Matches;
import io.tailwatch.model.Query;
import java.util.Arrays;

/** The k best of the matches offered. */
public final class Ranking {
    /** No vehicle's id. It stands for one that a query leaves out. */
    public static final long LEFT_OUT = -1;

    private final long[] vehicles = new long[Query.MAX_K + 1];
    private final long[] scores = new long[Query.MAX_K + 1];
    private final int[] slots = new int[Query.MAX_K + 1];
    private final PathStore paths;
    private int k;
    private int size;
    private long bar;

    public Ranking(PathStore paths) {
        this.paths = paths;
    }

    public void reset(int k, long limit) {
        this.k = k;
        bar = limit;
        size = 0;
    }

    public void offer(long vehicle, int slot, long score) {
        if (score > bar || vehicle == LEFT_OUT) {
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

    /** Whether the vehicle could enter with this score. */
    public boolean admits(long vehicle, long score) {
        return score < bar || (score == bar && (size < k || vehicle < vehicles[k - 1]));
    }

    /** Of the match at that place, the best being 0. */
    public int slotAt(int place) {
        return slots[place];
    }

    public int vacancies() {
        return k - size;
    }

    /** No score above this can enter. */
    public long bar() {
        return bar;
    }

    public Matches matches() {
        int[] silentTicks = new int[size];
        for (int i = 0; i < size; i++) {
            silentTicks[i] = paths.silentTicks(slots[i]);
        }
        return new Matches(Arrays.copyOf(vehicles, size), Arrays.copyOf(scores, size), silentTicks);
    }
}
