package io.tailwatch.roads;

/**
 * A position as a receiver gives it.
 *
 * @param bearing the direction of travel in degrees clockwise from north, or NaN
 */
public record Fix(double lat, double lon, double bearing) {}
