package io.tailwatch.engine;

/** Predicts each slot's CPU time a tick from what the watches' forecasts say will come due. */
final class Costs {
    // Nanoseconds, from profiles of the city. Only their ratios steer the partitioning.
    private static final float PATH = 50;
    private static final float PATH_IN_FOREST = 200;
    private static final float WATCH = 2500;
    private static final float PAIR = 120;
    private static final float EXAMINED = 90;

    /** Reading a probe and its rider's window, and writing the reply. */
    private static final float PROBE = 2500;

    // In the forest: a search, a node opened, one tick of a path measured, a term, a centre, and a label read.
    static final int FOREST_SEARCH = 3000;
    static final int NODE = 170;
    static final int MEASURED_TICK = 20;
    static final int TERM = 120;
    static final int PARKED = 50;
    static final int LABEL = 600;

    private Costs() {}

    static float[] predict(PathStore paths, Horizon horizon, Tracker[] trackers, Forest forest) {
        float[] costs = new float[paths.slotCount()];
        float shared = 0;
        for (Tracker tracker : trackers) {
            if (tracker.searchedTick >= paths.tick() - 1) {
                shared += charge(tracker.forecast, horizon, costs);
            }
        }
        float each = PATH + (forest.isAwake() ? PATH_IN_FOREST : 0) + shared / Math.max(1, paths.pathCount());
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = paths.holds(slot) ? costs[slot] + each : 0;
        }
        return costs;
    }

    /** A rider in another region leaves its upkeep to the paths that it came here for. Returns it if there are none. */
    private static float charge(Forecast forecast, Horizon horizon, float[] costs) {
        ForestCursor cursor = forecast.cursor;
        int count = cursor == null ? forecast.pairs.size() : cursor.size;
        float upkeep = cursor == null ? WATCH + EXAMINED * forecast.examined / horizon.period() : cursor.nanos;
        float each = PAIR;
        if (forecast.rider.slot() != Engine.ABSENT) {
            costs[forecast.rider.slot()] += upkeep;
        } else if (count == 0) {
            return upkeep + PROBE;
        } else {
            each += (upkeep + PROBE) / count;
        }
        for (int i = 0; i < count; i++) {
            costs[cursor == null ? forecast.pairs.slot(i) : cursor.slots[i]] += each;
        }
        return 0;
    }
}
