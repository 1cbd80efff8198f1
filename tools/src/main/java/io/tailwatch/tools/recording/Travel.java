package io.tailwatch.tools.recording;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/**
 * Whether vehicles that travel do so on the roads, and the way that their bearings point. Parked ones tell nothing: they
 * stand beside roads, and face any way. Thread-safe.
 */
final class Travel {
    /** A stretch is longer than a parked receiver wanders, and too short for many turns. */
    private static final double SHORTEST_METRES = 25;

    private static final double LONGEST_METRES = 200;

    /** Four times a phone's usual error. */
    private static final double BESIDE_METRES = 20;

    private static final double ASKEW_DEGREES = 45;
    private static final int FEWEST_STRETCHES = 3;

    private final LongAdder nearRoads = new LongAdder();
    private final LongAdder besideRoads = new LongAdder();
    private final LongAdder withBearing = new LongAdder();
    private final LongAdder askew = new LongAdder();
    private final LongAdder askewAsRadians = new LongAdder();

    /** One vehicle's fixes, in order of time. */
    void add(List<Fix> track, RoadGraph graph, Snapper snapper) {
        Fix start = track.getFirst();
        for (Fix fix : track) {
            double metres = Earth.metres(start.lat(), start.lon(), fix.lat(), fix.lon());
            if (metres >= SHORTEST_METRES) {
                notePlace(fix, graph, snapper.snap(fix.lat(), fix.lon()));
                // Many devices write 0 for no bearing.
                if (metres <= LONGEST_METRES && fix.bearing() > 0) {
                    noteBearing(start, fix);
                }
                start = fix;
            }
        }
    }

    private void notePlace(Fix fix, RoadGraph graph, long nearest) {
        // On an edge of no length, a point does not say where the road is.
        if (nearest != Point.NONE && graph.lengthDm(Point.edge(nearest)) > 0) {
            nearRoads.increment();
            double metres = Earth.metres(fix.lat(), fix.lon(), graph.pointLat(nearest), graph.pointLon(nearest));
            besideRoads.add(metres > BESIDE_METRES ? 1 : 0);
        }
    }

    private void noteBearing(Fix start, Fix end) {
        double east = Math.IEEEremainder(end.lon() - start.lon(), 360) * Earth.metresPerDegreeEast(end.lat());
        double course = Math.toDegrees(Math.atan2(east, (end.lat() - start.lat()) * Earth.METRES_PER_DEGREE));
        withBearing.increment();
        askew.add(differ(end.bearing(), course) ? 1 : 0);
        askewAsRadians.add(differ(Math.toDegrees(Math.IEEEremainder(end.bearing(), 360)), course) ? 1 : 0);
    }

    private static boolean differ(double degrees, double other) {
        return Math.abs(Math.IEEEremainder(degrees - other, 360)) > ASKEW_DEGREES;
    }

    Optional<String> whyBesideRoads() {
        return besideRoads.sum() >= FEWEST_STRETCHES && 2 * besideRoads.sum() > nearRoads.sum()
                ? Optional.of(("most vehicles that travel do so over %.0f m beside the nearest road: the positions look"
                                + " shifted against the graph, as GCJ-02 ones are against WGS 84. Give both one datum")
                        .formatted(BESIDE_METRES))
                : Optional.empty();
    }

    Optional<String> whyBearingsAreMisread() {
        if (askew.sum() >= FEWEST_STRETCHES
                && 4 * askew.sum() > withBearing.sum()
                && askew.sum() > 3 * askewAsRadians.sum()) {
            return Optional.of("the bearings look like radians, but must be degrees clockwise from north");
        }
        return askew.sum() >= FEWEST_STRETCHES && 3 * askew.sum() > 2 * withBearing.sum()
                ? Optional.of(
                        "most bearings do not point the way that their vehicles go; they must be degrees clockwise"
                                + " from north")
                : Optional.empty();
    }
}
