package io.tailwatch.control;

import io.tailwatch.paths.map.RegionMap;

/** A region map and the first tick that it is for. */
public record MapPlan(long fromTick, RegionMap map) {
    /** Earlier releases stored plans with this first tick, for joining servers to practise on. */
    static final long NEVER = Long.MAX_VALUE;

    public boolean includes(int server) {
        return map.includes(server);
    }
}
