package io.tailwatch.engine;

import java.util.Arrays;

/**
 * Divides a group of paths among a node's children by their <em>codes</em>: a kind and four coordinates. Kinds are
 * parted first. After that the cuts cross the coordinates that vary most, about their means.
 */
final class Cuts {
    static final int MOST_GROUPS = 16;

    private static final int AXES = 4;
    private static final int AXIS_BITS = 15;
    private static final int SAMPLES = 32;
    private static final int MOST_HALVINGS = 3;

    /** An even spread is about this many standard deviations wide. */
    private static final float DEVIATIONS = 3.2f;

    private final float[] means = new float[AXES];
    private final float[] deviations = new float[AXES];
    private final int[] halvings = new int[AXES];

    /** The coordinates have 16 bits, and the kind is under {@link #MOST_GROUPS}. */
    static long code(int kind, int a, int b, int c, int d) {
        return (((((long) kind << AXIS_BITS | a >> 1) << AXIS_BITS | b >> 1) << AXIS_BITS | c >> 1) << AXIS_BITS)
                | d >> 1;
    }

    private static int coordinate(long code, int axis) {
        return (int) (code >>> (axis * AXIS_BITS)) & ((1 << AXIS_BITS) - 1);
    }

    /** Sets each code's group. At least two groups get some. */
    void group(long[] codes, int from, int to, boolean root, byte[] groups) {
        boolean mixed = false;
        for (int i = from; root && i < to; i++) {
            groups[i] = (byte) (codes[i] >>> (AXES * AXIS_BITS));
            mixed |= groups[i] != groups[from];
        }
        if (mixed) {
            return;
        }
        choose(codes, from, to);
        Arrays.fill(groups, from, to, (byte) 0);
        int differing = 0;
        for (int axis = 0; axis < AXES; axis++) {
            int bits = halvings[axis];
            float perGroup = 1 / (deviations[axis] * DEVIATIONS);
            float start = (1 << bits) / 2f - means[axis] * perGroup;
            for (int i = from; bits > 0 && i < to; i++) {
                int group =
                        Math.min(Math.max(0, (int) (start + coordinate(codes[i], axis) * perGroup)), (1 << bits) - 1);
                groups[i] = (byte) (groups[i] << bits | group);
                differing |= groups[i] ^ groups[from];
            }
        }
        for (int i = from; differing == 0 && i < to; i++) {
            groups[i] = (byte) ((long) (i - from) * (1 << MOST_HALVINGS) / (to - from));
        }
    }

    /** Leaves the deviation that each axis will have within a group. */
    private void choose(long[] codes, int from, int to) {
        int step = Math.ceilDiv(to - from, SAMPLES);
        int count = Math.ceilDiv(to - from, step);
        for (int axis = 0; axis < AXES; axis++) {
            long sum = 0;
            long squares = 0;
            for (int i = from; i < to; i += step) {
                long value = coordinate(codes[i], axis);
                sum += value;
                squares += value * value;
            }
            means[axis] = (float) sum / count;
            deviations[axis] = (float) Math.sqrt((double) (squares * count - sum * sum)) / count + 1;
            halvings[axis] = 0;
        }
        for (int done = 0; done < MOST_HALVINGS && (to - from) >> done > Tree.LEAF_SIZE * 3 / 4; done++) {
            int widest = 0;
            for (int axis = 1; axis < AXES; axis++) {
                widest = deviations[axis] > deviations[widest] ? axis : widest;
            }
            halvings[widest]++;
            deviations[widest] /= 2;
        }
    }
}
