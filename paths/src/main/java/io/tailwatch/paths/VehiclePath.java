package io.tailwatch.paths;

/**
 * A live vehicle's path at some tick.
 *
 * @param points one point for each tick of the window, oldest first, gaps filled
 * @param silentTicks ticks since its latest position
 */
public record VehiclePath(long vehicle, long[] points, int silentTicks) {}
