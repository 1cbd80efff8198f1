package io.tailwatch.paths.store;

import io.tailwatch.roads.Point;

/**
 * One tick's points as numbers of {@code bytes} bytes, the fewest from four up that hold its widest edge and its widest offset. The
 * city takes four or five. Zero is no position; any other code is 1 + (the offset shifted left by {@code edgeBits}, plus
 * the edge). Codes are read and written eight bytes at a time, so a run of them is followed by {@link #SLACK}.
 */
public record PointCode(int edgeBits, int bytes) {
    public static final int SLACK = Long.BYTES;

    static PointCode covering(int greatestEdge, int greatestOffset) {
        int edgeBits = Integer.SIZE - Integer.numberOfLeadingZeros(greatestEdge);
        long greatest = ((long) greatestOffset << edgeBits | greatestEdge) + 1;
        return new PointCode(
                edgeBits,
                Math.max(Integer.BYTES, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest), Byte.SIZE)));
    }

    /** Leaves only the code of eight bytes that start with one. */
    public long mask() {
        return -1L >>> (Long.SIZE - bytes * Byte.SIZE);
    }

    long encode(long point) {
        return ((long) Point.offset(point) << edgeBits | Point.edge(point)) + 1;
    }

    /** Decodes so many in place, in a loop that the compiler turns into vector instructions. */
    public void decode(long[] codes, int count) {
        int bits = edgeBits;
        long edgeMask = (1L << bits) - 1;
        for (int i = 0; i < count; i++) {
            long packed = codes[i] - 1;
            codes[i] = (packed & edgeMask) << Integer.SIZE | packed >> bits;
        }
    }

    /** Has no branch: for zero, the sign of -1 fills the point, which makes it {@code Point.NONE}. */
    public long decode(long code) {
        long packed = code - 1;
        return (packed & ((1L << edgeBits) - 1)) << Integer.SIZE | packed >> edgeBits;
    }
}
