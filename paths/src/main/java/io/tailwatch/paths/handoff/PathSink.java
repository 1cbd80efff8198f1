package io.tailwatch.paths.handoff;

import io.tailwatch.paths.VehiclePath;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Where a region keeps its paths. A slot stands for one trip: a vehicle that starts a new trip is removed and added.
 * In one load, all removals come first, from one thread. The other calls may run at once, for different slots.
 */
public interface PathSink {
    /** Keeps nothing. */
    PathSink DISCARD = new PathSink() {
        @Override
        public void remove(int slot) {}

        @Override
        public int add(VehiclePath path) {
            return 0;
        }

        @Override
        public void append(int[] slots, long[] points, int count) {}
    };

    void remove(int slot);

    /** Adds a path as it stands at the tick being loaded, and returns its slot. Does not keep the array. */
    int add(VehiclePath path);

    /** The same for so many paths, which the source gives in turn. */
    default int[] addAll(int count, Supplier<VehiclePath> source) {
        int[] slots = new int[count];
        Arrays.setAll(slots, _ -> add(source.get()));
        return slots;
    }

    /** Gives each path its point for the tick being loaded; {@code Point.NONE} repeats its previous point. */
    void append(int[] slots, long[] points, int count);
}
