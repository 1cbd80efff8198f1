package io.tailwatch.client;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What a query's results have said of one vehicle. It is evidence for a person to weigh, and no alarm.
 *
 * @param ticksListed how many exact results had it, from {@code firstTick} to {@code lastTick}
 * @param isListed whether the latest exact result has it
 * @param lagTicks how far behind the rider it is, if it is listed and the query is a trail query
 * @param metres how far the rider went from {@code firstTick} to {@code lastTick}; 0 without the rider's places
 * @param turns how often the rider turned in that time
 * @param isLeastCount whether results that were stale or missing may have listed it too, so that all figures are least values
 * @param isLeastRoute whether the metres and turns are least values, for that reason or because the rider's fixes have a gap
 * @param vehicleName null if no result has named it
 */
public record Sighting(
        long vehicle,
        long ticksListed,
        long firstTick,
        long lastTick,
        boolean isListed,
        OptionalInt lagTicks,
        double metres,
        int turns,
        boolean isLeastCount,
        boolean isLeastRoute,
        @Nullable String vehicleName) {
    /** Of a vehicle that has no name. */
    public Sighting(
            long vehicle,
            long ticksListed,
            long firstTick,
            long lastTick,
            boolean isListed,
            OptionalInt lagTicks,
            double metres,
            int turns,
            boolean isLeastCount,
            boolean isLeastRoute) {
        this(
                vehicle,
                ticksListed,
                firstTick,
                lastTick,
                isListed,
                lagTicks,
                metres,
                turns,
                isLeastCount,
                isLeastRoute,
                null);
    }
}
