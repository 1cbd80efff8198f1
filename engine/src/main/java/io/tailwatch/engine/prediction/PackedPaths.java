package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Picks the paths that belong in a {@link Hotspot}. A bystander would be work for every tally, and its roads would bring others.
 * It goes by some ticks in the middle third of the window, which is on the spot both while a hotspot forms and while it breaks up. One
 * tick is too few: thousands of phones flicker to a city's default point.
 */
final class PackedPaths {
    /** In twelfths of the window. */
    private static final int[] SAMPLES = {6, 4, 8, 5, 7};

    /** So many paths may found a hotspot, or bring it new roads. */
    static final int FOUNDERS = 400;

    /** An edge is crowded with so many in a tick, on average. With four, downtown's ordinary traffic was taken for a hotspot. */
    private static final int PATHS_AN_EDGE = 24;

    /** A sample is this many times the square root of its list. */
    private static final int SAMPLED = 3;

    interface Members {
        boolean surround(long point, int indexInWindow);
    }

    private final PathStore paths;
    private final int[] slots;
    private final long[][] points = new long[SAMPLES.length][];
    private final Int2IntOpenHashMap visits = new Int2IntOpenHashMap();

    /** Whether the last pick went by crowded edges. */
    boolean founded;

    PackedPaths(PathStore paths, int[] slots) {
        this.paths = paths;
        this.slots = slots;
    }

    /**
     * Whether about half of them may be on crowded edges, going by a sample. Nearly every long list that a search reads
     * is ordinary traffic, and a pick would fetch five points of each path to find that out.
     */
    boolean mayFound() {
        double share = SAMPLED / Math.sqrt(slots.length);
        Int2IntOpenHashMap sampled = new Int2IntOpenHashMap();
        int meetings = 0;
        for (int slot : slots) {
            if (HashCommon.murmurHash3(slot + (int) paths.tick()) >>> 1 < share * Integer.MAX_VALUE) {
                meetings += sampled.addTo(Point.edge(paths.point(slot, paths.window() / 2)), 1);
            }
        }
        // Half of the paths, each with that many others, would meet this often twice over.
        return meetings >= SAMPLED * SAMPLED * PATHS_AN_EDGE / 8;
    }

    /** Those that keep to crowded edges, if they are half of all and enough. Else those that keep among the members. */
    IntArrayList pick(Members members) {
        int founders = Math.max(FOUNDERS, slots.length / 2);
        boolean founds = slots.length >= founders && mayFound();
        for (int sample = 0; founds && sample < SAMPLES.length; sample++) {
            for (long point : points(sample)) {
                visits.addTo(Point.edge(point), 1);
            }
            // Most lists fail at the first look.
            founds = sample > 0 || visits.size() < slots.length - founders / 2;
        }
        IntArrayList packed = founds ? those(this::keepsToCrowdedEdges) : new IntArrayList();
        founded = packed.size() >= founders;
        return founded ? packed : those(path -> keepsAmong(members, path));
    }

    private IntArrayList those(IntPredicate wanted) {
        return IntArrayList.toList(
                IntStream.range(0, slots.length).filter(wanted).map(path -> slots[path]));
    }

    private boolean keepsToCrowdedEdges(int path) {
        for (long[] ofSample : points) {
            if (visits.get(Point.edge(ofSample[path])) < PATHS_AN_EDGE * SAMPLES.length) {
                return false;
            }
        }
        return true;
    }

    private boolean keepsAmong(Members members, int path) {
        for (int sample = 0; sample < SAMPLES.length; sample++) {
            if (!members.surround(points(sample)[path], indexOf(sample))) {
                return false;
            }
        }
        return true;
    }

    private long[] points(int sample) {
        if (points[sample] == null) {
            points[sample] = new long[slots.length];
            paths.points(slots, slots.length, indexOf(sample), points[sample]);
        }
        return points[sample];
    }

    private int indexOf(int sample) {
        return paths.window() * SAMPLES[sample] / 12;
    }
}
