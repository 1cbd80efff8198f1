package io.tailwatch.engine;

import io.tailwatch.roads.distance.RoadIndex;

/**
 * The finest units in which every lane and place of a map fits in 16 bits. A lane's unit is {@code 2^laneShift / period}
 * decimetres, and a place's {@code 2^placeShift}. All round down, so a gap in units overstates by less than one.
 *
 * @param cap lanes stop here, so that the sum over a period fits in an int
 */
record Scale(int period, int cap, int laneShift, int placeShift) {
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
