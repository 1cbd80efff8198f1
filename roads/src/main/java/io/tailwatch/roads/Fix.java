package io.tailwatch.roads;

import io.tailwatch.model.fix.PositionFields;

/**
 * A position as a receiver gives it.
 *
 * @param bearing the direction of travel in degrees clockwise from north, or NaN
 */
public record Fix(double lat, double lon, double bearing) {
    public static Fix of(PositionFields fields) {
        return new Fix(fields.lat(), fields.lon(), fields.bearing());
    }
}
