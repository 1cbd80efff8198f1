package io.tailwatch.roads.city;

import java.util.Arrays;

/** Divides a whole number by weights. */
public final class Shares {
    private Shares() {}

    /** Parts that add up to the total, each within 1 of its due. A weight of 0 gets nothing. */
    public static int[] of(int total, double[] weights) {
        double[] upTo = weights.clone();
        for (int i = 1; i < upTo.length; i++) {
            upTo[i] += upTo[i - 1];
        }
        long[] ends = Arrays.stream(upTo)
                .mapToLong(sum -> Math.round(sum / upTo[upTo.length - 1] * total))
                .toArray();
        int[] parts = new int[ends.length];
        Arrays.setAll(parts, i -> (int) (ends[i] - (i == 0 ? 0 : ends[i - 1])));
        return parts;
    }
}
