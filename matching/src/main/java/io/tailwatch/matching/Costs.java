package io.tailwatch.matching;

import java.util.Collection;

/** Predicts each slot's CPU time a tick from what the watches' forecasts say will come due. */
final class Costs {
    // Nanoseconds, from profiles of the city. Only their ratios steer the partitioning.
    private static final float PATH = 50;
    private static final float WATCH = 2500;
    private static final float PAIR = 120;
    private static final float EXAMINED = 90;

    /** Reading a probe and its rider's window, and writing the reply. */
    private static final float PROBE = 2500;

    private Costs() {}

    static float[] predict(PathStore paths, PathIndex index, Horizon horizon, Collection<Tracker> trackers) {
        float[] costs = new float[paths.slotCount()];
        for (Tracker tracker : trackers) {
            Forecast forecast = tracker.forecast();
            if (tracker.searchedTick() >= paths.tick() - 1 && forecast.generation >= index.generation() - 1) {
                charge(tracker, horizon, costs);
            }
        }
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = paths.holds(slot) ? costs[slot] + PATH : 0;
        }
        return costs;
    }

    /** A rider in another region leaves its upkeep to the paths that it came here for. */
    private static void charge(Tracker tracker, Horizon horizon, float[] costs) {
        Forecast forecast = tracker.forecast();
        Pairs pairs = forecast.pairs;
        float upkeep = WATCH + EXAMINED * forecast.examined / (forecast.distant ? 1 : horizon.period());
        float each = PAIR;
        if (forecast.rider.slot() != Engine.ABSENT) {
            costs[forecast.rider.slot()] += upkeep;
        } else if (pairs.size() > 0) {
            each += (upkeep + PROBE) / pairs.size();
        }
        for (int pair = 0; pair < pairs.size(); pair++) {
            costs[pairs.slot(pair)] += each;
        }
    }
}
