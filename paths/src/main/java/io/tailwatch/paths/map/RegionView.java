package io.tailwatch.paths.map;

/**
 * What decides the paths a region holds: those live at the tick, keyed for the epoch, that the map gives to it.
 *
 * @param epoch the epoch of {@code tick}, or a later one whose key ticks have passed
 */
public record RegionView(long tick, long epoch, RegionMap map) {}
