package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Landmarks;

/** Points' readings in units that fit 15 bits, as the {@link Forest} keeps them. One thread at a time. */
final class CoarseReadings {
    /** A unit is two to this power in decimetres. Rounding two readings down to it widens their gap by less than one. */
    final int shift;

    final long[] points;

    /** By point, then landmark. */
    final int[] values;

    private final Landmarks landmarks;
    private final Prefetch prefetch = new Prefetch();

    CoarseReadings(Landmarks landmarks, int mostPoints) {
        this.landmarks = landmarks;
        shift = shiftFor(landmarks);
        points = new long[mostPoints];
        values = new int[mostPoints * LANDMARKS];
    }

    static int shiftFor(Landmarks landmarks) {
        return Math.max(0, Short.SIZE + 1 - Integer.numberOfLeadingZeros(landmarks.greatest()));
    }

    /** Reads many at a time, so that their cache misses overlap. */
    void read(int count) {
        prefetch.readings(landmarks, points, 0, count);
        landmarks.read(points, count, shift, values);
    }

    /** The widest gap in any reading between two of these arrays' points. */
    static int gap(int[] readings, int point, int[] others, int other) {
        int widest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            int gap = readings[point * LANDMARKS + landmark] - others[other * LANDMARKS + landmark];
            widest = Math.max(widest, Math.abs(gap));
        }
        return widest;
    }
}
