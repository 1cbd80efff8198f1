package io.tailwatch.matching;

import io.tailwatch.matching.Sketches.Sketch;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a rider's {@link Strays}, and raises paths' floors by what those must cost them. */
final class StrayBounds {
    /** A shorter jump only widens the search a little. Which ticks count as strays affects nothing but time. */
    private static final long LEAST_JUMP_DM = 10_000;

    private final PathStore paths;
    private final PathIndex index;
    private final Horizon horizon;
    private final Plane plane;
    private final Landmarks landmarks;
    private final TermReader reader;
    private final Prefetch prefetch = new Prefetch();
    private final long[] points = new long[Batch.SIZE + 1];
    private final long[] toAnchor = new long[Batch.SIZE];
    private final long[] ends = new long[Batch.SIZE];
    private final long[] endsByAnchor = new long[Batch.SIZE];
    private final long[] keyByAnchor = new long[Batch.SIZE];
    private final int[] lanes = new int[(Batch.SIZE + 1) * Landmarks.LANES];

    StrayBounds(RoadIndex roads, PathStore paths, PathIndex index, Horizon horizon, TermReader reader) {
        plane = roads.plane();
        landmarks = roads.landmarks();
        this.paths = paths;
        this.index = index;
        this.horizon = horizon;
        this.reader = reader;
    }

    @Nullable
    Strays find(Rider rider, Sketcher sketcher) {
        long[] window = new long[horizon.window()];
        rider.copy(0, window.length, window, 0);
        boolean[] stray = markStrays(window);
        int count = 0;
        for (boolean each : stray) {
            count += each ? 1 : 0;
        }
        if (count == 0) {
            return null;
        }
        Strays strays =
                new Strays(new long[count], new long[count], new long[count], new long[count], new Sketch(horizon));
        for (int at = 0, i = 0; at < window.length; at++) {
            if (stray[at]) {
                strays.ticks()[i] = oldestTick() + at;
                strays.points()[i] = window[at];
                window[at] = window[nearestSound(stray, at)];
                strays.anchors()[i++] = window[at];
            }
        }
        reader.between(strays.points(), strays.anchors(), count, strays.gapsDm());
        System.arraycopy(window, index.tail(), sketcher.points(), 0, horizon.keyTicks());
        index.sketches().draw(strays.repaired(), index.epoch(), sketcher);
        return strays;
    }

    /** Marks the points much farther from the median point than most are, so at most half of them. */
    private boolean[] markStrays(long[] window) {
        long[] places = new long[window.length];
        Arrays.setAll(places, i -> plane.locate(window[i]));
        long middle = median(places);
        long[] apart = new long[window.length];
        Arrays.setAll(
                apart,
                i -> Math.max(
                        Math.abs(Plane.x(places[i]) - Plane.x(middle)),
                        Math.abs(Plane.y(places[i]) - Plane.y(middle))));
        long farthestSound = LEAST_JUMP_DM + 3 * median(apart);
        boolean[] stray = new boolean[window.length];
        for (int i = 0; i < window.length; i++) {
            stray[i] = apart[i] > farthestSound;
        }
        return stray;
    }

    private static long median(long[] values) {
        long[] sorted = values.clone();
        Arrays.sort(sorted);
        return sorted[(sorted.length - 1) / 2];
    }

    private static int nearestSound(boolean[] stray, int at) {
        for (int step = 1; ; step++) {
            if (at >= step && !stray[at - step]) {
                return at - step;
            }
            if (at + step < stray.length && !stray[at + step]) {
                return at + step;
            }
        }
    }

    /** Whether a stray has left the window. Floors that counted it no longer hold. */
    boolean anyLeft(Strays strays) {
        return strays.ticks()[0] < oldestTick();
    }

    /** Whether {@link #raise} adds anything for the head or the tail. */
    boolean anyInEnds(Strays strays) {
        return !inKey(strays.ticks()[0]) || !inKey(strays.ticks()[strays.ticks().length - 1]);
    }

    /**
     * Adds to the batch's key floors what the forecast's strays must cost or, if it is distant, the whole head and
     * tail. Paths that this puts above the guard may be dropped.
     */
    void raise(Forecast forecast, Batch batch, long guard) {
        Strays strays = forecast.strays;
        Arrays.fill(ends, 0, batch.size, 0);
        // In a ring the head and the tail are next to each other.
        prefetch.keep(paths.touch(
                batch.slots, batch.size, horizon.window() - Math.max(1, index.head()), Math.max(0, index.tail() - 1)));
        for (int at = 0; at < horizon.window(); at++) {
            long tick = oldestTick() + at;
            if (!inKey(tick) && (forecast.distant || (strays != null && strays.has(tick)))) {
                addLaneGaps(forecast.rider, at, batch);
                dropAbove(guard, batch);
            }
        }
        if (strays != null) {
            raiseByAnchors(strays, batch);
        }
        for (int i = 0; i < batch.size; i++) {
            batch.floors[i] += ends[i];
        }
    }

    /**
     * Take a stray J, its anchor a, a path's point v at that tick, and e = d(a, v), which is near and cheap. The term
     * d(J, v) is at least d(J, a) - e. In the head or the tail that simply adds to the floor. In the key, the other
     * terms are the repaired rider's less e, so the key is at least the repaired floor plus d(J, a) - 2e.
     */
    private void raiseByAnchors(Strays strays, Batch batch) {
        Arrays.fill(endsByAnchor, 0, batch.size, 0);
        for (int i = 0; i < batch.size; i++) {
            keyByAnchor[i] = index.sketches().floor(strays.repaired(), batch.slots[i]);
        }
        for (int s = 0; s < strays.ticks().length; s++) {
            gather((int) (strays.ticks()[s] - oldestTick()), batch);
            reader.between(strays.anchors()[s], points, batch.size, toAnchor);
            boolean inKey = inKey(strays.ticks()[s]);
            for (int i = 0; i < batch.size; i++) {
                keyByAnchor[i] += inKey ? strays.gapsDm()[s] - 2 * toAnchor[i] : 0;
                endsByAnchor[i] += inKey ? 0 : strays.gapsDm()[s] - toAnchor[i];
            }
        }
        for (int i = 0; i < batch.size; i++) {
            batch.floors[i] = Math.max(batch.floors[i], keyByAnchor[i]);
            ends[i] = Math.max(ends[i], endsByAnchor[i]);
        }
    }

    /** The widest gap in any lane is a looser floor for one term, but it needs no distance. */
    private void addLaneGaps(Rider rider, int at, Batch batch) {
        reader.budget().note(batch.size);
        gather(at, batch);
        int own = batch.size * Landmarks.LANES;
        points[batch.size] = rider.point(at);
        landmarks.sum(points, batch.size + 1, 1, lanes);
        for (int i = 0; i < batch.size; i++) {
            int widest = 0;
            for (int lane = 0; lane < Landmarks.LANES; lane++) {
                widest = Math.max(widest, Math.abs(lanes[own + lane] - lanes[i * Landmarks.LANES + lane]));
            }
            ends[i] += widest;
        }
    }

    private void dropAbove(long guard, Batch batch) {
        int kept = 0;
        for (int i = 0; i < batch.size; i++) {
            if (batch.floors[i] + ends[i] <= guard) {
                ends[kept] = ends[i];
                batch.move(i, kept++);
            }
        }
        batch.size = kept;
    }

    private void gather(int at, Batch batch) {
        for (int i = 0; i < batch.size; i++) {
            points[i] = paths.point(batch.slots[i], at);
        }
    }

    private boolean inKey(long tick) {
        return tick < index.epoch() && tick >= index.epoch() - horizon.keyTicks();
    }

    private long oldestTick() {
        return paths.tick() - horizon.window() + 1;
    }
}
