package io.tailwatch.matching;

import java.util.Arrays;

/** Vehicles in order of (score, id). */
public record Matches(long[] vehicles, long[] scoresDm) {
    public static final Matches NONE = new Matches(new long[0], new long[0]);

    /** Those that score at most the limit. */
    Matches within(long limitDm) {
        int count = size();
        while (count > 0 && scoresDm[count - 1] > limitDm) {
            count--;
        }
        return count == size() ? this : new Matches(Arrays.copyOf(vehicles, count), Arrays.copyOf(scoresDm, count));
    }

    public int size() {
        return vehicles.length;
    }
}
