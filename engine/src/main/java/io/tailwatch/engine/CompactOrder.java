package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Orders points so that each group of a {@link BoxTree} is compact, by halving them again and again across the axis on
 * which they vary most. The order decides only how soon a search can rule a group out.
 */
final class CompactOrder {
    private static final int SAMPLES = 12;
    private static final int BUCKETS = 64;
    private static final int ITEMS_PER_TASK = 2048;

    /** The buckets span this many standard deviations. */
    private static final float DEVIATIONS = 4;

    interface Weights {
        /** What a step along the axis counts for, among points with these means. */
        float of(int axis, float[] means);
    }

    private record Range(int from, int to) {}

    private final short[] points;
    private final int axes;
    private final Weights weights;
    private final int[] items;
    private final int[] spare;
    private final byte[] buckets;

    private CompactOrder(int[] items, short[] points, int axes, Weights weights) {
        this.weights = weights;
        this.items = items;
        this.points = points;
        this.axes = axes;
        spare = new int[items.length];
        buckets = new byte[items.length];
    }

    /** Sorts the items, and returns them. */
    static int[] of(int[] items, short[] points, int axes, Weights weights, Workers workers) {
        CompactOrder order = new CompactOrder(items, points, axes, weights);
        for (List<Range> ranges = List.of(new Range(0, items.length)); !ranges.isEmpty(); ) {
            List<Range> round = ranges;
            int[] middles = new int[round.size()];
            workers.run(middles.length, i -> middles[i] = order.new Halver().divide(round.get(i)));
            ranges = new ArrayList<>();
            for (int i = 0; i < middles.length; i++) {
                if (middles[i] < round.get(i).to) {
                    ranges.add(new Range(round.get(i).from, middles[i]));
                    ranges.add(new Range(middles[i], round.get(i).to));
                }
            }
        }
        return order.items;
    }

    private final class Halver {
        private final float[] sums = new float[axes];
        private final float[] squares = new float[axes];
        private final float[] means = new float[axes];
        private final int[] next = new int[BUCKETS + 1];

        /** Halves a long range and returns its middle, or finishes a short one and returns its end. */
        int divide(Range range) {
            if (range.to - range.from > ITEMS_PER_TASK) {
                return halve(range.from, range.to);
            }
            finish(range.from, range.to);
            return range.to;
        }

        private void finish(int from, int to) {
            if (to - from > BoxTree.FAN_OUT) {
                int middle = halve(from, to);
                finish(from, middle);
                finish(middle, to);
            }
        }

        private int halve(int from, int to) {
            int samples = SAMPLES + (int) Math.sqrt(to - from);
            int axis = widestAxis(from, to, samples);
            float perBucket = BUCKETS / (DEVIATIONS * (float) Math.sqrt(variance(axis, samples) + 1));
            float origin = means[axis];
            Arrays.fill(next, 0);
            for (int i = from; i < to; i++) {
                int bucket = (int) ((points[items[i] * axes + axis] - origin) * perBucket + BUCKETS / 2f);
                buckets[i] = (byte) Math.clamp(bucket, 0, BUCKETS - 1);
            }
            sortByBucket(from, to);
            int group = BoxTree.FAN_OUT;
            while ((long) group * BoxTree.FAN_OUT < to - from) {
                group *= BoxTree.FAN_OUT;
            }
            return from + Math.ceilDiv(to - from, group) / 2 * group;
        }

        /** The sums are taken from the first point, which keeps them precise. */
        private int widestAxis(int from, int to, int samples) {
            Arrays.fill(sums, 0);
            Arrays.fill(squares, 0);
            int first = items[from] * axes;
            for (int i = 0; i < samples; i++) {
                int point = items[from + (int) ((long) i * (to - from) / samples)] * axes;
                for (int axis = 0; axis < axes; axis++) {
                    float value = points[point + axis] - points[first + axis];
                    sums[axis] += value;
                    squares[axis] += value * value;
                }
            }
            for (int axis = 0; axis < axes; axis++) {
                means[axis] = points[first + axis] + sums[axis] / samples;
            }
            int widest = 0;
            float most = 0;
            for (int axis = 0; axis < axes; axis++) {
                float weight = weights.of(axis, means);
                float spread = variance(axis, samples) * weight * weight;
                widest = spread > most ? axis : widest;
                most = Math.max(most, spread);
            }
            return widest;
        }

        private float variance(int axis, int samples) {
            return Math.abs(squares[axis] - sums[axis] * sums[axis] / samples) / samples;
        }

        private void sortByBucket(int from, int to) {
            for (int i = from; i < to; i++) {
                next[buckets[i] + 1]++;
            }
            for (int bucket = 0; bucket < BUCKETS; bucket++) {
                next[bucket + 1] += next[bucket];
            }
            for (int i = from; i < to; i++) {
                spare[from + next[buckets[i]]++] = items[i];
            }
            System.arraycopy(spare, from, items, from, to - from);
        }
    }
}
