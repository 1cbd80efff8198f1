package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tailwatch.paths.map.RegionMap;
import org.jspecify.annotations.Nullable;

/**
 * A region map and the first tick that it is for.
 *
 * @param team see {@link Team}; 0 in what releases up to 0.6.0 stored
 * @param founds whether it is the first map of a team that forms beside others
 * @param endTick the first tick that its team no longer does, once that has been decided
 */
public record MapPlan(
        long fromTick,
        RegionMap map,
        @JsonInclude(Include.NON_DEFAULT) int team,
        @JsonInclude(Include.NON_DEFAULT) boolean founds,
        @JsonInclude(Include.NON_NULL) @Nullable Long endTick) {
    /** Earlier releases stored plans with this first tick, for joining servers to practise on. */
    static final long NEVER = Long.MAX_VALUE;

    public MapPlan(long fromTick, RegionMap map, int team) {
        this(fromTick, map, team, false, null);
    }

    public MapPlan(long fromTick, RegionMap map) {
        this(fromTick, map, 0);
    }

    public boolean includes(int server) {
        return map.includes(server);
    }

    MapPlan endingBy(long tick) {
        return new MapPlan(fromTick, map, team, founds, endTick == null ? tick : Math.min(endTick, tick));
    }
}
