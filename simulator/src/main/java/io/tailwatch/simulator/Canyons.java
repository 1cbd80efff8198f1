package io.tailwatch.simulator;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/** Among downtown's buildings every fix is 20 to 80 m off, and lands on whichever road is nearest to that. */
final class Canyons {
    private final RoadGraph graph;
    private final IntPredicate downtown;
    private final Snapper snapper;
    private final SplittableRandom random;

    Canyons(RoadGraph graph, IntPredicate downtown, SplittableRandom random) {
        this.graph = graph;
        this.downtown = downtown;
        this.random = random;
        snapper = new Snapper(graph);
    }

    /** The {@link Telemetry#position} reported for this one, which is next to that node. */
    long distort(long position, int node) {
        if (!downtown.test(node)) {
            return position;
        }
        int edge = graph.edgeIndex(Telemetry.edgeId(position));
        int from = graph.from(edge);
        int to = graph.to(edge);
        double along = (int) position / Math.max(1.0, graph.lengthDm(edge));
        double lat = graph.lat(from) + along * (graph.lat(to) - graph.lat(from));
        double lon = graph.lon(from) + along * (graph.lon(to) - graph.lon(from));
        double metres = random.nextDouble(20, 80);
        double angle = random.nextDouble(2 * Math.PI);
        long point = snapper.snap(
                lat + metres * StrictMath.sin(angle) / Earth.METRES_PER_DEGREE,
                lon + metres * StrictMath.cos(angle) / Earth.metresPerDegreeEast(lat));
        return point == Point.NONE
                ? position
                : Telemetry.position(graph.edgeId(Point.edge(point)), Point.offset(point));
    }
}
