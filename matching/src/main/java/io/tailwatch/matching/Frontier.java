package io.tailwatch.matching;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * What a distant rider's collection must look at again when the heads and tails have moved on. Every path in the grids
 * that it saw is ruled out by its key alone, which holds for the epoch, or is in a bundle here, or is a path here.
 */
final class Frontier {
    /** Beyond this it would hold much memory, and save little. */
    private static final int MOST_ENTRIES = 8192;

    /** Some of a bundle's paths, whose keys have this floor. */
    private record Part(Bundles level, int bundle, long keyFloor) {}

    private final List<Part> parts = new ArrayList<>();
    private final LongArrayList paths = new LongArrayList();

    /** The paths that are left out have keys above this. */
    long guard;

    void addBundle(Bundles level, int bundle, long keyFloor) {
        if (complete()) {
            parts.add(new Part(level, bundle, keyFloor));
        }
    }

    void addPath(int slot, long keyFloor) {
        if (complete()) {
            paths.add(Sleepers.key(keyFloor, slot));
        }
    }

    boolean complete() {
        return size() < MOST_ENTRIES;
    }

    int size() {
        return parts.size() + paths.size();
    }

    /** As {@link Sleepers#key}s, with the floors of their keys. */
    LongArrayList paths() {
        return paths;
    }

    /** The highest guard that only the {@link #paths} can be under in the loaded tick. */
    long guardNow(RiderEnds ends, Budget budget) {
        long now = guard;
        for (Part part : parts) {
            now = Math.min(now, part.keyFloor + part.level.endsFloor(part.bundle, ends, budget) - 1);
        }
        return now;
    }
}
