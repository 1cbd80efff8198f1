package io.tailwatch.paths.map;

import io.tailwatch.roads.Hilbert;

/** The {@link Hilbert} curve laid over the plane. Its keys order the paths for cutting into regions. */
public final class Curve {
    static final int BITS = Hilbert.BITS;

    /** Keys lie in {@code [0, END)}. */
    public static final long END = 1L << (2 * BITS);

    private Curve() {}

    static long key(int cellX, int cellY) {
        return Hilbert.key(cellX, cellY);
    }

    /** The cell that holds a coordinate of a plane whose side is 2^sideBits. It never decreases as that grows. */
    static int cell(int coordinate, int sideBits) {
        return (int) ((long) coordinate << BITS >>> sideBits);
    }
}
