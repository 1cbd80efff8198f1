package io.tailwatch.client;

import java.util.List;

/** Positions for one tick by their coordinates. A server snaps each to a road. */
public record CoordinateBatch(long tick, List<Fix> fixes) {
    /**
     * One vehicle's place, in degrees.
     *
     * @param bearing clockwise from north, or NaN if it is unknown
     * @param speed in any unit, or NaN. Under 1, it marks a bearing of 0 as unknown.
     */
    public record Fix(long vehicle, double lat, double lon, double bearing, double speed) {
        public Fix(long vehicle, double lat, double lon) {
            this(vehicle, lat, lon, Double.NaN, Double.NaN);
        }
    }

    public CoordinateBatch {
        fixes = List.copyOf(fixes);
    }
}
