package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.city.Walls;
import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.Landmarks;

/**
 * A rider as one city sees it. Readings err by tens of kilometres between cities and from country roads, and by hundreds of metres within a city. So each point r of the rider
 * that is outside is moved to its nearest gate n, and the way there is measured.
 *
 * <p>A way from r to a point p inside passes some gate g. So it is at least d(r, g) + gap(g, p), which is at least d(r, g) - gap(g, n) + gap(n, p).
 * The least d(r, g) - gap(g, n) is that tick's share of the <em>approach</em>. One thread at a time.
 */
final class GateView {
    static final int MOST_GATES = Field.BATCH;

    /** Of the moved rider. */
    final RiderParts parts;

    final DwellPoints dwellPoints;

    private final Landmarks landmarks;
    private final Field field;
    private final Effort effort;
    private final long[] distances = new long[MOST_GATES];
    private final int[] readings = new int[MOST_GATES * LANDMARKS];
    private final int[] gaps = new int[MOST_GATES];

    GateView(Landmarks landmarks, int window, Field field, Effort effort) {
        this.landmarks = landmarks;
        this.field = field;
        this.effort = effort;
        dwellPoints = new DwellPoints(landmarks, window);
        parts = new RiderParts(window, dwellPoints.readings.shift);
    }

    /**
     * Returns the approach. A path that is in the city in every tick scores at least that and its gaps from the moved rider. The field must be on
     * the rider.
     */
    long take(long[] rider, long tick, Walls walls, int city) {
        long[] gates = walls.gates(city);
        field.find(gates, gates.length);
        landmarks.read(gates, gates.length, 0, readings);
        long approach = 0;
        for (int index = 0; index < rider.length; index++) {
            dwellPoints.readings.points[index] = rider[index];
            if (walls.around(rider[index]) != city) {
                approach += move(index, gates);
            }
        }
        dwellPoints.draw(tick);
        parts.take(dwellPoints);
        effort.spend(Effort.RIDER);
        effort.lookUp(gates.length, Effort.CENTRE);
        return approach;
    }

    private long move(int index, long[] gates) {
        field.fromTick(index, 0, gates.length, distances);
        int nearest = 0;
        for (int gate = 1; gate < gates.length; gate++) {
            nearest = distances[gate] < distances[nearest] ? gate : nearest;
        }
        DwellGaps.BEST.gaps(readings, 0, gates.length, readings, nearest, 0, gaps);
        long least = Long.MAX_VALUE;
        for (int gate = 0; gate < gates.length; gate++) {
            least = Math.min(least, distances[gate] - gaps[gate]);
        }
        dwellPoints.readings.points[index] = gates[nearest];
        return least;
    }
}
