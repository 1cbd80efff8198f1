package io.tailwatch.server.tick;

import io.tailwatch.partition.CostProfile;

/** A region's predicted and measured cost, for the control leader. */
public record RegionReport(long tick, CostProfile profile) {}
