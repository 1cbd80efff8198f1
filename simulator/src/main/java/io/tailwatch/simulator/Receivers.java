package io.tailwatch.simulator;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.util.stream.IntStream;

/**
 * What phones' receivers make of positions. Each is typically 5 to 15 m off, in a direction that drifts, and its bearing is up to 15°
 * off its road's. A fix depends only on its position, vehicle and tick. Thread-safe.
 */
public final class Receivers {
    private static final int LEAST_ERROR_METRES = 5;
    private static final int ERRORS = 11;
    private static final int DRIFT_TICKS = 16;
    private static final int BEARING_ERROR_DEGREES = 15;

    /** Makes the root of the mean square of two {@link #drift}s 1. */
    private static final double DRIFT_SCALE = 1.5;

    private final RoadGraph graph;

    public Receivers(RoadGraph graph) {
        this.graph = graph;
    }

    public Fix fixOf(PositionBatch batch, int index) {
        long point = graph.point(batch.edgeIds()[index], batch.offsetsDm()[index]);
        long phone = Traffic.sparse(batch.vehicles()[index]);
        double metres = DRIFT_SCALE * (double) (LEAST_ERROR_METRES + (phone >>> 32) % ERRORS);
        double lat = graph.pointLat(point);
        double metresPerDegreeEast = Earth.metresPerDegreeEast(lat);
        double bearing = bearingOf(Point.edge(point), metresPerDegreeEast)
                + BEARING_ERROR_DEGREES * drift(phone + 2, batch.tick());
        return new Fix(
                Earth.roundDegrees(lat + metres * drift(phone, batch.tick()) / Earth.METRES_PER_DEGREE),
                Earth.roundDegrees(
                        graph.pointLon(point) + metres * drift(phone + 1, batch.tick()) / metresPerDegreeEast),
                Math.floorMod(Math.round(bearing), 360));
    }

    /** The positions that their fixes are saved as. One that has no road near is left out. */
    public PositionBatch snapped(PositionBatch batch, Snapper snapper) {
        long[] points = IntStream.range(0, batch.size())
                .parallel()
                .mapToLong(i -> snapper.snap(fixOf(batch, i)))
                .toArray();
        PositionBatch.Builder snapped = new PositionBatch.Builder(batch.tick());
        for (int i = 0; i < points.length; i++) {
            if (points[i] != Point.NONE) {
                snapped.add(batch.vehicles()[i], graph.edgeId(Point.edge(points[i])), Point.offset(points[i]));
            }
        }
        return snapped.build();
    }

    /** Snapping takes either way along a road that has two. */
    private double bearingOf(int edge, double metresPerDegreeEast) {
        double east = (graph.lon(graph.to(edge)) - graph.lon(graph.from(edge))) * metresPerDegreeEast;
        double north = (graph.lat(graph.to(edge)) - graph.lat(graph.from(edge))) * Earth.METRES_PER_DEGREE;
        return Math.toDegrees(StrictMath.atan2(east, north)) + (graph.oneWay(edge) < 0 ? 180 : 0);
    }

    /** From -1 to 1, in straight lines between random values. */
    private static double drift(long seed, long tick) {
        long step = tick + seed % DRIFT_TICKS;
        double share = (double) Math.floorMod(step, DRIFT_TICKS) / DRIFT_TICKS;
        long knot = Traffic.sparse(seed) + Math.floorDiv(step, DRIFT_TICKS);
        return (1 - share) * uniform(knot) + share * uniform(knot + 1);
    }

    private static double uniform(long seed) {
        return (double) Traffic.sparse(seed) / 0x1p62 - 1;
    }
}
