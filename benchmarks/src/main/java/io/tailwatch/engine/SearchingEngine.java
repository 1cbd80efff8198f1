package io.tailwatch.engine;

import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The best engine we could make that searches afresh in every tick. It has all of {@link PredictingEngine}'s storage,
 * index and bounds, and starts from the last k-th score, but keeps no pair from one tick to the next. So it needs no
 * margin for later ticks, and its working state belongs to the thread and stays in the cache.
 */
public final class SearchingEngine implements Engine {
    private static final double GUARD = 0.02;

    private record Scratch(Search search, Forecast forecast) {}

    private final Horizon horizon;
    private final PathStore paths;
    private final PathIndex index;
    private final Forest forest;
    private final LongAdder lookups = new LongAdder();

    @SuppressWarnings("ThreadLocalUsage") // Each engine's searches hold its own paths.
    private final ThreadLocal<Scratch> scratches;

    public SearchingEngine(RoadIndex roads, Window window) {
        horizon = Horizon.of(window);
        paths = new PathStore(window.size());
        index = new PathIndex(roads, horizon, paths);
        forest = new Forest(roads, paths, index);
        scratches = ThreadLocal.withInitial(() -> new Scratch(
                new Search(roads, paths, index, forest, GUARD, Search.FARTHEST_DM),
                new Forecast(paths, horizon, 1, new long[0])));
    }

    @Override
    public Watch watch(int k, long[] leftOut) {
        return new Watch() {
            private long expected = Forecast.UNKNOWN;
            private @Nullable ForestCursor cursor;

            @Override
            public Matches search(int riderSlot, long limitDm) {
                return search(riderSlot, new long[0], limitDm);
            }

            @Override
            public Matches search(long[] riderPoints, long limitDm) {
                return search(ABSENT, riderPoints, limitDm);
            }

            private Matches search(int riderSlot, long[] riderPoints, long limitDm) {
                Search search = scratches.get().search;
                Forecast forecast = scratches.get().forecast;
                forecast.cursor = cursor;
                forecast.forget();
                forecast.k = k;
                forecast.expected = expected;
                forecast.leftOut = leftOut;
                forecast.rider.become(riderSlot, riderPoints);
                Matches matches = search.run(forecast, limitDm);
                expected = forecast.expected;
                cursor = forecast.cursor;
                lookups.add(search.takeLookups());
                return matches;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void beginLoad(long tick) {
        paths.moveTo(tick);
    }

    @Override
    public void remove(int slot) {
        paths.remove(slot);
    }

    @Override
    public int add(VehiclePath path) {
        return paths.add(path);
    }

    @Override
    public void append(int[] slots, long[] points, int count) {
        paths.append(slots, points, count);
    }

    @Override
    public void endLoad(Workers workers) {
        index.update(workers);
        forest.follow(workers);
    }

    @Override
    public void plan(Workers workers, BooleanSupplier hurry) {
        if (index.advance(workers)) {
            forest.follow(workers);
        } else {
            forest.tidy(workers);
        }
    }

    @Override
    public int slotOf(long vehicle) {
        return paths.slotOf(vehicle);
    }

    @Override
    public long placeOf(int slot) {
        return Grid.curve(index.sketches().centre(slot));
    }

    @Override
    public VehiclePath path(int slot) {
        return paths.path(slot);
    }

    @Override
    public int silentTicks(int slot) {
        return paths.silentTicks(slot);
    }

    @Override
    public int pathCount() {
        return paths.pathCount();
    }

    @Override
    public float[] predictedCosts() {
        return Costs.predict(paths, horizon, new Tracker[0], forest);
    }

    @Override
    public long lookups() {
        return lookups.sum();
    }
}
