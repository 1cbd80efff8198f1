package io.tailwatch.control;

import io.tailwatch.paths.RegionMap;

/** A region map and the first tick that it is for. */
public record MapPlan(long fromTick, RegionMap map) {
    /** The first tick of a map that is never in force: joining servers follow it until they can keep up. */
    public static final long REHEARSAL = Long.MAX_VALUE;

    public boolean rehearsal() {
        return fromTick == REHEARSAL;
    }

    public boolean includes(int server) {
        return map.includes(server);
    }
}
