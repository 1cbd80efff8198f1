package io.tailwatch.benchmarks.baselines;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * The live paths, with running sums of their coordinates. A trip is a ring that holds each tick's point beside its
 * place on the {@link Plane}. A new trip gets a new array, so the array's identity names the trip.
 */
final class Trips implements PathSink {
    /** x and y summed over the window's newer half, then over its older half. */
    static final int SUMS = 4;

    private static final long[] VACANT = {};

    private final Plane plane;
    private final int window;
    private final long[][] rings;
    private final long[] vehicles;
    private final long[] sums;
    private final long[] latestPoints;
    private final long[] latestPlaces;
    /** The rings' places again, by tick and then slot, so that the sums need not wait for a cache miss a path. */
    private final long[][] placesByTick;

    private final int[] silentTicks;
    private final Long2IntOpenHashMap slotByVehicle = new Long2IntOpenHashMap();
    private final IntArrayList free = new IntArrayList();
    private final IntArrayList added = new IntArrayList();
    private int slotCount;
    private long tick;
    private long loads;

    Trips(Plane plane, int window, int capacity) {
        this.plane = plane;
        this.window = window;
        rings = new long[capacity][];
        vehicles = new long[capacity];
        sums = new long[SUMS * capacity];
        placesByTick = new long[window][capacity];
        latestPoints = new long[capacity];
        latestPlaces = new long[capacity];
        silentTicks = new int[capacity];
        slotByVehicle.defaultReturnValue(Engine.ABSENT);
    }

    static long point(long[] ring, int index) {
        return ring[2 * index];
    }

    static long place(long[] ring, int index) {
        return ring[2 * index + 1];
    }

    /** At most the road distance, as that holds for each axis of the plane alone. */
    static int gap(long place, long other) {
        return Math.max(Math.abs(Plane.x(place) - Plane.x(other)), Math.abs(Plane.y(place) - Plane.y(other)));
    }

    /** Sets {@code out[at]} onwards to a ring's {@link #SUMS}. */
    void sum(long[] ring, long[] out, int at) {
        Arrays.fill(out, at, at + SUMS, 0);
        int index = newest();
        for (int age = 0; age < window; age++) {
            int half = age < window / 2 ? at : at + 2;
            out[half] += Plane.x(place(ring, index));
            out[half + 1] += Plane.y(place(ring, index));
            index = (index == 0 ? window : index) - 1;
        }
    }

    void moveTo(long next) {
        tick = next;
        loads++;
        added.clear();
    }

    /** Where the loaded tick is in every ring. */
    int newest() {
        return Math.floorMod(tick, window);
    }

    long[] ringOf(long[] points) {
        long[] ring = new long[2 * window];
        for (int i = 0; i < window; i++) {
            int index = Math.floorMod(tick + 1 + i, window);
            ring[2 * index] = points[i];
            ring[2 * index + 1] = plane.locate(points[i]);
        }
        return ring;
    }

    @Override
    public void remove(int slot) {
        slotByVehicle.remove(vehicles[slot]);
        rings[slot] = VACANT;
        free.add(slot);
    }

    @Override
    public int add(VehiclePath path) {
        int slot = claim(path.vehicle());
        rings[slot] = ringOf(path.points());
        sum(rings[slot], sums, SUMS * slot);
        for (int index = 0; index < window; index++) {
            placesByTick[index][slot] = place(rings[slot], index);
        }
        latestPoints[slot] = point(rings[slot], newest());
        latestPlaces[slot] = place(rings[slot], newest());
        vehicles[slot] = path.vehicle();
        silentTicks[slot] = path.silentTicks();
        return slot;
    }

    private synchronized int claim(long vehicle) {
        if (count() == capacity()) {
            throw new IllegalStateException("More than " + capacity() + " paths are live");
        }
        int slot = free.isEmpty() ? slotCount++ : free.popInt();
        slotByVehicle.put(vehicle, slot);
        added.add(slot);
        return slot;
    }

    /** Short loops, so that the processor can overlap the cache misses of each. */
    @Override
    public void append(int[] slots, long[] points, int count) {
        for (int i = 0; i < count; i++) {
            int slot = slots[i];
            if (points[i] == Point.NONE) {
                silentTicks[slot]++;
            } else {
                silentTicks[slot] = 0;
                latestPoints[slot] = points[i];
                latestPlaces[slot] = plane.locate(points[i]);
            }
        }
        int newest = newest();
        long[] places = placesByTick[newest];
        long[] middles = placesByTick[Math.floorMod(tick - window / 2, window)];
        for (int i = 0; i < count; i++) {
            int slot = slots[i];
            long leaving = places[slot];
            places[slot] = latestPlaces[slot];
            shift(SUMS * slot, places[slot], middles[slot]);
            shift(SUMS * slot + 2, middles[slot], leaving);
        }
        for (int i = 0; i < count; i++) {
            int slot = slots[i];
            rings[slot][2 * newest] = latestPoints[slot];
            rings[slot][2 * newest + 1] = latestPlaces[slot];
        }
    }

    private void shift(int half, long entering, long leaving) {
        sums[half] += Plane.x(entering) - Plane.x(leaving);
        sums[half + 1] += Plane.y(entering) - Plane.y(leaving);
    }

    VehiclePath path(int slot) {
        long[] points = new long[window];
        Arrays.setAll(points, i -> point(rings[slot], Math.floorMod(tick + 1 + i, window)));
        return new VehiclePath(vehicles[slot], points, silentTicks[slot]);
    }

    @SuppressWarnings("ReferenceEquality") // Asking the ring for its length would cost a cache miss.
    boolean holds(int slot) {
        return rings[slot] != VACANT;
    }

    long[] ring(int slot) {
        return rings[slot];
    }

    long vehicle(int slot) {
        return vehicles[slot];
    }

    /** The {@link #SUMS} of each slot in turn. */
    long[] sums() {
        return sums;
    }

    long latestPoint(int slot) {
        return latestPoints[slot];
    }

    long latestPlace(int slot) {
        return latestPlaces[slot];
    }

    int silentTicks(int slot) {
        return silentTicks[slot];
    }

    int slotOf(long vehicle) {
        return slotByVehicle.get(vehicle);
    }

    /** The slots filled in the latest load. */
    IntArrayList added() {
        return added;
    }

    int count() {
        return slotByVehicle.size();
    }

    int slotCount() {
        return slotCount;
    }

    int capacity() {
        return rings.length;
    }

    int window() {
        return window;
    }

    long tick() {
        return tick;
    }

    long loads() {
        return loads;
    }
}
