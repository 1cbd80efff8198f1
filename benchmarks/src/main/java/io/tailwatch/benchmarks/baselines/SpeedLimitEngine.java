package io.tailwatch.benchmarks.baselines;

import io.tailwatch.engine.Watch;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;

/**
 * Due times from a speed limit, as we read the source papers: every query has a due tick for every path, the first at
 * which the path could reach the k-th score if all drove flat out. It uses our distance index. It is exact only while
 * no position moves further in a tick than the limit allows.
 */
public final class SpeedLimitEngine extends BaselineEngine {
    private final SpeedBounds bounds;

    @SuppressWarnings("ThreadLocalUsage") // Each engine has its own roads.
    private final ThreadLocal<Distances> distances;

    public SpeedLimitEngine(RoadIndex roads, Window window, int capacity, int limitDmPerTick) {
        super(roads.plane(), window, capacity);
        bounds = new SpeedBounds(window.size(), limitDmPerTick);
        distances = ThreadLocal.withInitial(roads::newDistances);
    }

    @Override
    Distances distances() {
        return distances.get();
    }

    @Override
    public Watch watch(int k, long[] leftOut) {
        return new DueWatch(this, bounds, k, leftOut);
    }
}
