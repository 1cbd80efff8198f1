package io.tailwatch.control;

import io.tailwatch.paths.RegionMap;

/** An order to compute some past ticks again, because their results were lost or never made. */
public record Backfill(long id, long fromTick, long toTick, RegionMap map) {}
