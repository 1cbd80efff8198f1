package io.tailwatch.matching;

import io.tailwatch.model.Query;
import java.util.Arrays;

/** The k best of the matches offered. */
final class Ranking {
    private final long[] vehicles = new long[Query.MAX_K + 1];
    private final long[] scores = new long[Query.MAX_K + 1];
    private int k;
    private int size;
    private long limit;

    void reset(int k, long limit) {
        this.k = k;
        this.limit = limit;
        size = 0;
    }

    void offer(long vehicle, long score) {
        if (score > bar() || vehicle == Pairs.LEFT_OUT) {
            return;
        }
        int at = size;
        for (; at > 0 && (scores[at - 1] > score || (scores[at - 1] == score && vehicles[at - 1] > vehicle)); at--) {
            scores[at] = scores[at - 1];
            vehicles[at] = vehicles[at - 1];
        }
        scores[at] = score;
        vehicles[at] = vehicle;
        size = Math.min(k, size + 1);
    }

    int vacancies() {
        return k - size;
    }

    /** No score above this can enter. */
    long bar() {
        return size == k ? scores[k - 1] : limit;
    }

    Matches matches() {
        return size == 0 ? Matches.NONE : new Matches(Arrays.copyOf(vehicles, size), Arrays.copyOf(scores, size));
    }
}
