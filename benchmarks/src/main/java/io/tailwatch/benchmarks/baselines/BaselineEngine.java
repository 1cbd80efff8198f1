package io.tailwatch.benchmarks.baselines;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Plane;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** What the baselines share: the paths, and no work between ticks. Distances must be under 2^31 decimetres. */
abstract class BaselineEngine implements Engine {
    final Trips trips;

    private final LongAdder lookups = new LongAdder();

    /** Holds up to {@code capacity} paths. */
    BaselineEngine(Plane plane, Window window, int capacity) {
        trips = new Trips(plane, window.size(), capacity);
    }

    /** For the calling thread. */
    abstract Distances distances();

    final void countLookups(int count) {
        lookups.add(count);
    }

    @Override
    public final void keepAtMost(long bytes) {
        // A baseline keeps all that it likes.
    }

    @Override
    public final void beginLoad(long tick, Workers workers) {
        trips.moveTo(tick);
    }

    @Override
    public final void remove(int slot) {
        trips.remove(slot);
    }

    @Override
    public final int add(VehiclePath path) {
        return trips.add(path);
    }

    @Override
    public final void append(int[] slots, long[] points, int count) {
        trips.append(slots, points, count);
    }

    @Override
    public void endLoad(Workers workers) {}

    @Override
    public final void plan(Workers workers, BooleanSupplier hurry) {}

    @Override
    public final int slotOf(long vehicle) {
        return trips.slotOf(vehicle);
    }

    @Override
    public final VehiclePath path(int slot) {
        return trips.path(slot);
    }

    @Override
    public final int silentTicks(int slot) {
        return trips.silentTicks(slot);
    }

    @Override
    public final int pathCount() {
        return trips.count();
    }

    /** A baseline has no forecast of cost, so every path counts the same. */
    @Override
    public final float[] predictedCosts() {
        float[] costs = new float[trips.slotCount()];
        for (int slot = 0; slot < costs.length; slot++) {
            costs[slot] = trips.holds(slot) ? 1 : 0;
        }
        return costs;
    }

    @Override
    public final long lookups() {
        return lookups.sum();
    }
}
