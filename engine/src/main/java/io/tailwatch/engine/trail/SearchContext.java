package io.tailwatch.engine.trail;

import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.roads.distance.ChainBounds;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.Vectors;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** One thread's means of searching. */
final class SearchContext {
    static final int MOST_POINTS = 1024;
    private static final int POINTS_AN_EDGE = 10;

    /** A shorter search is never broken off, as it would have to start again. */
    private static final int TERMS_OF_A_LONG_SEARCH = 1 << 15;

    final Allowance allowance;
    final Trail trail;
    final Ranking ranking;
    private final Plane plane;
    private final PathStore paths;
    private final ChainBounds chains;
    private final Prefetch prefetch = new Prefetch();
    private final long[] scratch;

    /** The points that it has given out, which is how many terms were read. */
    long terms;

    SearchContext(RoadIndex roads, PathStore paths, Allowance allowance) {
        this.allowance = allowance;
        this.paths = paths;
        plane = roads.plane();
        trail = new Trail(roads, paths.window(), Vectors.AVAILABLE);
        ranking = new Ranking(paths);
        scratch = new long[Math.max(MOST_POINTS, 2 * paths.window())];
        chains = roads.chains();
    }

    static long bytesFor(int window) {
        return Trail.bytesFor(window) + Long.BYTES * (2L * MOST_POINTS + 2L * window);
    }

    void begin(BooleanSupplier stopsThisSearch) {
        terms = 0;
        allowance.begin(stopsThisSearch);
    }

    /** Some paths' points in a stretch of the window, path after path. Their cache misses overlap. They hold until the next call. */
    long[] pointsOf(int[] slots, int from, int to, int windowSlot, int stretch) {
        if (terms > TERMS_OF_A_LONG_SEARCH) {
            allowance.stopIfTold();
        }
        if (stretch == 1) {
            for (int i = from; i < to; i++) {
                scratch[i - from] = paths.point(slots[i], windowSlot);
            }
        } else {
            prefetch.keep(
                    paths.touchWhole(Arrays.copyOfRange(slots, from, to), stretch == paths.window() ? to - from : 0));
            for (int i = from; i < to; i++) {
                paths.copy(slots[i], windowSlot, stretch, scratch, (i - from) * stretch);
            }
        }
        long words = 0;
        for (int i = 0; i < (to - from) * stretch; i += Math.min(stretch, POINTS_AN_EDGE)) {
            words += chains.chainOf(scratch[i]);
        }
        prefetch.keep(words);
        terms += (long) (to - from) * stretch;
        return scratch;
    }

    Corridor corridorOf(long[] places, Key key) {
        plane.locate(places, places.length, scratch);
        return new Corridor(scratch, key, paths.tick());
    }

    void countLookups() {
        paths.lookups.add(trail.lookups);
        trail.lookups = 0;
    }
}
