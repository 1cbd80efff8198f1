package io.tailwatch.paths.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.VehiclePath;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps the paths it is given, and fails on any call that breaks the rules of {@link PathSink}. */
final class ListSink implements PathSink {
    private final Map<Integer, VehiclePath> bySlot = new HashMap<>();
    private final Set<Integer> touched = new HashSet<>();
    private final BitSet used = new BitSet();
    private int added;

    /** Runs one load, and returns the number of paths that it added. */
    int load(Runnable load) {
        touched.clear();
        added = 0;
        load.run();
        return added;
    }

    Map<Long, VehiclePath> paths() {
        return bySlot.values().stream().collect(Collectors.toMap(VehiclePath::vehicle, path -> path));
    }

    @Override
    public void remove(int slot) {
        assertThat(touched).as("removals come first").isEmpty();
        assertThat(bySlot.remove(slot)).isNotNull();
        used.clear(slot);
    }

    @Override
    public synchronized int add(VehiclePath path) {
        int slot = used.nextClearBit(0);
        used.set(slot);
        bySlot.put(slot, new VehiclePath(path.vehicle(), path.points().clone(), path.silentTicks()));
        touched.add(slot);
        added++;
        return slot;
    }

    @Override
    public synchronized void append(int[] slots, long[] points, int count) {
        for (int i = 0; i < count; i++) {
            assertThat(touched.add(slots[i]))
                    .as("one point a path in each load")
                    .isTrue();
            VehiclePath old = Objects.requireNonNull(bySlot.get(slots[i]));
            int last = old.points().length - 1;
            boolean silent = points[i] == Point.NONE;
            long[] shifted = Arrays.copyOfRange(old.points(), 1, last + 2);
            shifted[last] = silent ? old.points()[last] : points[i];
            bySlot.put(slots[i], new VehiclePath(old.vehicle(), shifted, silent ? old.silentTicks() + 1 : 0));
        }
    }
}
