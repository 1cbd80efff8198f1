package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.RoadIndex;

/**
 * The finest units in which every reading and place of a map fits in 16 bits. A reading's unit is {@code 2^readingShift / period}
 * decimetres, and a place's {@code 2^placeShift}. All round down, so a gap in units overstates by less than one.
 *
 * @param cap readings stop here, so that the sum over a period fits in an int
 */
record Scale(int period, int cap, int readingShift, int placeShift) {
    /** On a smaller map finer units would gain nothing, and the gaps between neighbours could wrap. */
    private static final int LEAST_RANGE_DM = 200_000;

    static Scale of(RoadIndex roads, int period) {
        int cap = Math.min(roads.landmarks().greatest(), Integer.MAX_VALUE / period);
        return new Scale(
                period,
                cap,
                shift(Math.max(cap, LEAST_RANGE_DM) * period),
                shift(roads.plane().side() - 1));
    }

    private static int shift(int greatest) {
        return Math.max(0, Short.SIZE - Integer.numberOfLeadingZeros(greatest));
    }
}
