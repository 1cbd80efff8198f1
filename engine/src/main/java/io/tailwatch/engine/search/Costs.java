package io.tailwatch.engine.search;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.forest.Forest;
import io.tailwatch.engine.forest.ForestCursor;
import io.tailwatch.engine.prediction.Forecast;
import io.tailwatch.engine.prediction.Horizon;
import io.tailwatch.engine.store.PathStore;

/** Predicts each slot's CPU time a tick from what the watches' forecasts say will come due. */
final class Costs {
    // Nanoseconds, from profiles of the city. Only their ratios steer the partitioning.
    private static final float PATH = 65;
    private static final float PATH_IN_FOREST = 110;
    private static final float WATCH = 1000;
    private static final float TRACKED = 120;
    private static final float TERM = 30;
    private static final float DUE = 30;
    private static final float EXAMINED = 25;
    private static final float TALLIED = 2.5f;

    /** Reading a probe and its rider's window, and writing the reply. */
    private static final float PROBE = 2500;

    /** A probe that takes longer has scored some paths. */
    private static final float MOST_DISMISSED = 20_000;

    // Above an ordinary rider's first search too.
    private static final float MOST_ORDINARY = 80_000;
    private static final float MOST_ORDINARY_A_MATCH = 4000;

    /** At least, for a search that did not get far enough to tell. */
    private static final int BROKEN_OFF = 1_000_000;

    /** Usual trackers cost about the same, and reading them all took a region of 200,000 over a tenth of a tick. */
    private static final int MOST_SAMPLED = 1 << 14;

    private Costs() {}

    static float[] predict(PathStore paths, Horizon horizon, Tracker[] trackers, Forest forest) {
        float[] costs = new float[paths.slotCount()];
        float shared = 0;
        float unplaced = 0;
        int stride = Math.ceilDiv(trackers.length + 1, MOST_SAMPLED);
        int[] weights = new int[trackers.length];
        // A loop of its own, so that the cache misses overlap.
        for (int i = 0; i < trackers.length; i++) {
            weights[i] = trackers[i].isUsual() ? 0 : 1;
        }
        for (int i = 0; i < trackers.length; i += stride) {
            weights[i] = weights[i] == 0 ? stride : 1;
        }
        for (int i = 0; i < trackers.length; i++) {
            Tracker tracker = trackers[i];
            int weight = weights[i];
            if (weight > 0 && tracker.searchedTick >= paths.tick() - 1) {
                float left = charge(tracker, horizon, weight, costs);
                shared += weight * Math.min(left, MOST_DISMISSED);
                unplaced += weight * Math.max(0, left - MOST_DISMISSED);
            }
        }
        float placed = 0;
        for (float cost : costs) {
            placed += cost;
        }
        // A dear probe that kept nothing most likely spent its time where the other riders did.
        float factor = placed > 0 ? 1 + unplaced / placed : 1;
        shared += placed > 0 ? 0 : unplaced;
        float each = PATH + (forest.isAwake() ? PATH_IN_FOREST : 0) + shared / Math.max(1, paths.pathCount());
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = paths.holds(slot) ? costs[slot] * factor + each : 0;
        }
        return costs;
    }

    /** See {@link Watch#extraNanos}. A rider in a dense crowd is predicted, and may yet cost more than any in the forest, above all in a region that is new to it. */
    static int extraNanos(Tracker tracker, Horizon horizon) {
        ForestCursor cursor = tracker.cursor;
        if (tracker.brokenOff) {
            return Math.max(BROKEN_OFF, cursor == null ? 0 : cursor.nanos());
        }
        if (cursor != null) {
            return cursor.nanos();
        }
        float nanos = upkeep(tracker.forecast, horizon) + TRACKED * tracker.forecast.trackedCount();
        return tracker.forecast.tallied() > 0
                        || nanos > MOST_ORDINARY + MOST_ORDINARY_A_MATCH * tracker.forecast.question.k
                ? (int) nanos
                : 0;
    }

    private static float upkeep(Forecast forecast, Horizon horizon) {
        return WATCH
                + TERM * horizon.window() * forecast.newTracked()
                + TALLIED * forecast.tallied()
                + DUE * forecast.due()
                + EXAMINED * forecast.examined() / horizon.period();
    }

    /** A rider in another region leaves its upkeep to the paths that it came here for. Returns it if there are none. */
    private static float charge(Tracker tracker, Horizon horizon, int weight, float[] costs) {
        Forecast forecast = tracker.forecast;
        ForestCursor cursor = tracker.cursor;
        int count = cursor == null ? forecast.trackedCount() : cursor.keptCount();
        float upkeep = cursor == null ? upkeep(forecast, horizon) : cursor.nanos() + TALLIED * forecast.tallied();
        float each = cursor == null ? TRACKED : 0;
        if (tracker.rider.slot() != Engine.ABSENT) {
            costs[tracker.rider.slot()] += weight * upkeep;
        } else if (count == 0) {
            return upkeep + PROBE;
        } else {
            each += (upkeep + PROBE) / count;
        }
        for (int i = 0; i < count; i++) {
            costs[cursor == null ? forecast.slotOfCandidate(i) : cursor.keptSlot(i)] += weight * each;
        }
        return 0;
    }
}
