package io.tailwatch.benchmarks.baselines;

import io.tailwatch.engine.Watch;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Plane;

/**
 * A spatial filter in front of a router. Each tick it scores the last result again, asks a grid for the paths whose
 * mean position is near enough to beat that, and routes only those that their summed gaps cannot rule out.
 *
 * <p>Raw coordinates would make it wrong wherever an edge is shorter than the straight line, so it is given our
 * repaired {@link Plane}.
 */
public final class FilteringEngine extends BaselineEngine {
    private static final int KEPT_TICKS = 4;
    private static final long WIDENING_DM = 500;

    private final Distances distances;
    private final MeanGrid grid;
    private final int side;

    /** All threads share the distances. */
    public FilteringEngine(Plane plane, CachedRoutes distances, Window window, int capacity) {
        super(plane, window, capacity);
        this.distances = distances;
        side = plane.side();
        grid = new MeanGrid(trips, side);
    }

    @Override
    Distances distances() {
        return distances;
    }

    @Override
    public void endLoad(Workers workers) {
        grid.rebuild();
    }

    @Override
    public Watch watch(int k, long[] leftOut) {
        return new PairWatch(this, k, leftOut, KEPT_TICKS) {
            private long lastNeeded;

            @Override
            void findRest(long[] riderRing, boolean newRider) {
                long[] sums = new long[Trips.SUMS];
                trips.sum(riderRing, sums, 0);
                // One jump of a last winner makes the bar huge, so widen in steps and let it fall on the way.
                long reach = Math.min(needed(), lastNeeded + WIDENING_DM * trips.window());
                while (true) {
                    grid.within(sums, reach, this::consider);
                    settle();
                    if (reach >= needed()) {
                        lastNeeded = needed();
                        return;
                    }
                    reach = Math.min(needed(), 2 * reach);
                }
            }

            private long needed() {
                return Math.min(bar(), side * (long) trips.window());
            }
        };
    }
}
