package io.tailwatch.matching;

/** Predicts each slot's CPU time a tick from what the watches' forecasts say will come due, and counts the memory. */
final class Costs {
    // Nanoseconds, from profiles of the city. Only their ratios steer the partitioning.
    private static final float PATH = 50;
    private static final float WATCH = 2500;
    private static final float PAIR = 120;
    private static final float EXAMINED = 90;

    /** Reading a probe and its rider's window, and writing the reply. */
    private static final float PROBE = 2500;

    // In the forest: a search, a box or a sketch compared, a window read, and a label.
    private static final int FOREST_SEARCH = 4000;
    private static final int SKETCH = 40;
    private static final int WINDOW = 1000;
    private static final int LABEL = 700;

    /** Besides its points and its sketch: its id twice, its newest point, its silence, and its entries. */
    private static final int SLOT_BYTES = 64;

    private static final int WATCH_BYTES = 900;

    private Costs() {}

    static int ofForestSearch(long sketches, long windows, long labels) {
        return (int) Math.min(Integer.MAX_VALUE, FOREST_SEARCH + SKETCH * sketches + WINDOW * windows + LABEL * labels);
    }

    static float[] predict(PathStore paths, Horizon horizon, Tracker[] trackers) {
        float[] costs = new float[paths.slotCount()];
        float shared = 0;
        for (Tracker tracker : trackers) {
            if (tracker.searchedTick() >= paths.tick() - 1) {
                shared += charge(tracker.forecast(), horizon, costs);
            }
        }
        float each = PATH + shared / Math.max(1, paths.pathCount());
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = paths.holds(slot) ? costs[slot] + each : 0;
        }
        return costs;
    }

    /** A rider in another region leaves its upkeep to the paths that it came here for. Returns it if there are none. */
    private static float charge(Forecast forecast, Horizon horizon, float[] costs) {
        boolean inForest = forecast.forestNanos > 0;
        int count = inForest ? forecast.lastBest.length : forecast.pairs.size();
        float upkeep = WATCH + (inForest ? forecast.forestNanos : EXAMINED * forecast.examined / horizon.period());
        float each = PAIR;
        if (forecast.rider.slot() != Engine.ABSENT) {
            costs[forecast.rider.slot()] += upkeep;
        } else if (count == 0) {
            return upkeep + PROBE;
        } else {
            each += (upkeep + PROBE) / count;
        }
        for (int i = 0; i < count; i++) {
            costs[inForest ? forecast.lastBest[i] : forecast.pairs.slot(i)] += each;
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
            bytes += (long) forecast.rider.remotePoints().length * Long.BYTES;
        }
        return bytes;
    }
}
