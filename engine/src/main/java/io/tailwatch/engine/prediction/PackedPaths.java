package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.roads.Point;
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

    /** How many paths it takes to found a hotspot or bring it new roads, and how many make an edge crowded, on average. */
    record Founding(int paths, int pathsAnEdge) {
        /** More than a downtown street ever has. */
        static final Founding BY_DENSITY = new Founding(400, 24);

        /** For paths that their sketches have failed to tell apart. A region may have only a few hundred of a spot's. */
        static final Founding BY_LIKENESS = new Founding(Integer.getInteger("like", 100), Integer.getInteger("likeEdge", 4));
    }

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

    /** Those that keep to crowded edges, if they are half of all and at least so many. Else those that keep among the members. */
    IntArrayList pick(Members members, Founding founding) {
        int founders = Math.max(founding.paths, slots.length / 2);
        boolean founds = slots.length >= founders;
        for (int sample = 0; founds && sample < SAMPLES.length; sample++) {
            for (long point : points(sample)) {
                visits.addTo(Point.edge(point), 1);
            }
            // Most lists fail at the first look.
            founds = sample > 0 || visits.size() < slots.length - founders / 2;
        }
        IntArrayList packed = founds ? those(path -> keepsToCrowdedEdges(path, founding.pathsAnEdge)) : new IntArrayList();
        founded = packed.size() >= founders;
        return founded ? packed : those(path -> keepsAmong(members, path));
    }

    private IntArrayList those(IntPredicate wanted) {
        return IntArrayList.toList(IntStream.range(0, slots.length).filter(wanted).map(path -> slots[path]));
    }

    private boolean keepsToCrowdedEdges(int path, int pathsAnEdge) {
        for (long[] ofSample : points) {
            if (visits.get(Point.edge(ofSample[path])) < pathsAnEdge * SAMPLES.length) {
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
