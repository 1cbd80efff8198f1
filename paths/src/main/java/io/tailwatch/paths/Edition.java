package io.tailwatch.paths;

/** A tick as it stood with this many of a shard's positions. Positions are only added, so the count names the state. */
record Edition(long tick, int positions) {}
