package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Picks the paths that belong in a {@link Hotspot}. A bystander would be work for every tally, and its roads would bring others.
 * It goes by the middle third of the window, which is on the spot both while a hotspot forms and while it breaks up. One tick is too few:
 * thousands of phones flicker to a city's default point.
 */
final class PackedPaths {
    private static final int PATHS_AN_EDGE = 24;

    /** For the ticks after the first, so that a phone that jitters over quiet edges too is kept. */
    private static final int LATER_PATHS_AN_EDGE = 3;

    /** In twelfths of the window. */
    private static final int[] SAMPLES = {6, 4, 8, 5, 7};

    interface Members {
        boolean surround(long point, int indexInWindow);
    }

    private PackedPaths() {}

    /** Keeps those that are among the members. It also keeps those that share their edges, if they are half of all and at least so many. */
    static void keep(IntArrayList slots, PathStore paths, Members members, int least) {
        int founders = Math.max(least, slots.size() / 2);
        long[] points = new long[slots.size()];
        for (int sample = 0; sample < SAMPLES.length; sample++) {
            int index = paths.window() * SAMPLES[sample] / 12;
            int crowded = sample == 0 ? PATHS_AN_EDGE : LATER_PATHS_AN_EDGE;
            paths.points(slots.elements(), slots.size(), index, points);
            Int2IntOpenHashMap sharing = new Int2IntOpenHashMap();
            for (int i = 0; slots.size() >= founders && i < slots.size(); i++) {
                sharing.addTo(Point.edge(points[i]), 1);
            }
            boolean founds = sharing.values()
                            .intStream()
                            .filter(count -> count >= crowded)
                            .sum()
                    >= founders;
            int kept = 0;
            for (int i = 0; i < slots.size(); i++) {
                if ((founds && sharing.get(Point.edge(points[i])) >= crowded) || members.surround(points[i], index)) {
                    slots.set(kept++, slots.getInt(i));
                }
            }
            slots.size(kept);
        }
    }
}
