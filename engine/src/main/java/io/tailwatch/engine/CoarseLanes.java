package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import io.tailwatch.roads.distance.Landmarks;

/** Points' lanes in units that fit 15 bits, as the {@link Forest} keeps them. One thread at a time. */
final class CoarseLanes {
    /** A unit is two to this power in decimetres. Rounding two lanes down to it widens their gap by less than one. */
    final int shift;

    final long[] points;

    /** By point, then lane. */
    final int[] values;

    private final Landmarks landmarks;
    private final Prefetch prefetch = new Prefetch();

    CoarseLanes(Landmarks landmarks, int mostPoints) {
        this.landmarks = landmarks;
        shift = Math.max(0, Short.SIZE + 1 - Integer.numberOfLeadingZeros(landmarks.greatest()));
        points = new long[mostPoints];
        values = new int[mostPoints * LANES];
    }

    /** Reads many at a time, so that their cache misses overlap. */
    void read(int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += landmarks.touch(points[i]);
        }
        prefetch.keep(words);
        landmarks.sum(points, count, 1, Integer.MAX_VALUE, values);
        for (int i = 0; i < count * LANES; i++) {
            values[i] >>= shift;
        }
    }

    /** The widest gap in any lane between two of these arrays' points. */
    static int gap(int[] lanes, int point, int[] others, int other) {
        int widest = 0;
        for (int lane = 0; lane < LANES; lane++) {
            widest = Math.max(widest, Math.abs(lanes[point * LANES + lane] - others[other * LANES + lane]));
        }
        return widest;
    }
}
