package io.tailwatch.engine;

/** Predicts each slot's CPU time a tick from what the watches' forecasts say will come due, and counts the memory. */
final class Costs {
    // Nanoseconds, from profiles of the city. Only their ratios steer the partitioning.
    private static final float PATH = 50;
    private static final float PATH_IN_FOREST = 90;
    private static final float WATCH = 2500;
    private static final float PAIR = 120;
    private static final float EXAMINED = 90;

    /** Reading a probe and its rider's window, and writing the reply. */
    private static final float PROBE = 2500;

    // In the forest: a search, a box or a sketch compared, one tick of a path bounded, or measured, and a label read.
    static final int FOREST_SEARCH = 10_000;
    static final int BOX = 70;
    static final int TRACED_TICK = 15;
    static final int NEAR_TERM = 30;
    static final int LABEL = 900;

    /** Besides its points and its sketch: its id twice, its newest point, its silence, and its entries. */
    private static final int SLOT_BYTES = 58;

    private static final int WATCH_BYTES = 900;

    private Costs() {}

    static float[] predict(PathStore paths, Horizon horizon, Tracker[] trackers, Forest forest) {
        float[] costs = new float[paths.slotCount()];
        float shared = 0;
        for (Tracker tracker : trackers) {
            if (tracker.searchedTick() >= paths.tick() - 1) {
                shared += charge(tracker.forecast(), horizon, costs);
            }
        }
        float each = PATH + (forest.trees().isEmpty() ? 0 : PATH_IN_FOREST) + shared / Math.max(1, paths.pathCount());
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = paths.holds(slot) ? costs[slot] + each : 0;
        }
        return costs;
    }

    /** A rider in another region leaves its upkeep to the paths that it came here for. Returns it if there are none. */
    private static float charge(Forecast forecast, Horizon horizon, float[] costs) {
        ForestCursor trail = forecast.trail;
        int count = trail == null ? forecast.pairs.size() : trail.best.length;
        float upkeep = trail == null
                ? WATCH + EXAMINED * forecast.examined / horizon.period()
                : trail.nanosPerTick(horizon.period());
        float each = PAIR;
        if (forecast.rider.slot() != Engine.ABSENT) {
            costs[forecast.rider.slot()] += upkeep;
        } else if (count == 0) {
            return upkeep + PROBE;
        } else {
            each += (upkeep + PROBE) / count;
        }
        for (int i = 0; i < count; i++) {
            costs[trail == null ? forecast.pairs.slot(i) : trail.best[i]] += each;
        }
        return 0;
    }

    static long bytes(PathStore paths, PathIndex index, Tracker[] trackers) {
        long slots = (long) Math.ceilDiv(paths.slotCount(), PathStore.CHUNK_SLOTS) * PathStore.CHUNK_SLOTS;
        long bytes = slots
                * (index.horizon().window() * Long.BYTES + index.sketches().bytesPerSlot() + SLOT_BYTES);
        for (Tracker tracker : trackers) {
            Forecast forecast = tracker.forecast();
            bytes += WATCH_BYTES + forecast.pairs.bytes() + forecast.sleepers.bytes();
            bytes += forecast.trail == null ? 0 : forecast.trail.bytes();
            bytes += (long) forecast.rider.remotePoints().length * Long.BYTES;
        }
        return bytes;
    }
}
