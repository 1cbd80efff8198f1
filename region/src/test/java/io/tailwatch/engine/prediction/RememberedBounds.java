package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import java.lang.reflect.Field;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Holds what a watch remembers against the true scores. A bound that is too high may cost no result for many ticks. */
public final class RememberedBounds {
    private RememberedBounds() {}

    /** Just after a search that has ended. */
    public static void check(Watch watch, LongUnaryOperator scoreOfVehicle) {
        Object tracker = field(watch, "tracker");
        Forecast forecast = (Forecast) field(tracker, "forecast");
        PathStore paths = (PathStore) field(tracker, "paths");
        Indexes indexes = (Indexes) field(forecast, "indexes");
        // Otherwise the search did not use the forecast, which is brought up to date before it is.
        if (field(tracker, "cursor") != null
                || forecast.tracked.tick != paths.tick()
                || forecast.generation != indexes.newest().generation) {
            return;
        }
        IntToLongFunction score =
                slot -> paths.holds(slot) ? scoreOfVehicle.applyAsLong(paths.vehicle(slot)) : Long.MAX_VALUE;
        long[] deferred = (long[]) field(forecast.deferred, "keys");
        for (int i = 0; i < forecast.deferred.size(); i++) {
            if (deferred[i] != Long.MAX_VALUE) {
                require("a deferred candidate", SlotKeys.lowerBound(deferred[i]), score, SlotKeys.slot(deferred[i]));
            }
        }
        for (int i = 0; i < forecast.tracked.size(); i++) {
            require("a tracked candidate", forecast.tracked.score(i), score, forecast.tracked.slot(i));
        }
        HotspotTally tally = forecast.tally;
        if (tally != null
                && field(tally, "tick").equals(paths.tick())
                && field(tally, "generation").equals(indexes.hotspot.generation())) {
            IntStream.range(0, paths.slotCount())
                    .forEach(slot -> require("a tallied path", tally.lowerBoundOf(slot), score, slot));
        }
    }

    private static void require(String what, long bound, IntToLongFunction score, int slot) {
        if (bound > 0 && bound > score.applyAsLong(slot)) {
            throw new AssertionError(
                    "%s has a bound of %d and a score of %d".formatted(what, bound, score.applyAsLong(slot)));
        }
    }

    private static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
