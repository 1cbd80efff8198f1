package io.tailwatch.simulator;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A crowded district whose devices report a {@link WrongPlace} for a while, as under a jammer. */
final class MisledDistrict {
    /** One device in this many keeps its true fix. */
    private static final int DEVICES_PER_SPARED = 7;

    /** The district's centre is among this share of the nodes nearest downtown. */
    private static final double CENTRAL_SHARE = 0.01;

    private static final int SPOT_POINTS = 1024;

    private final WrongPlace settings;
    private final SplittableRandom random;
    private final long[] distancesDm;

    /** As {@link Telemetry#position}s: in order round the circle, or anywhere inside it. */
    private final long[] spot = new long[SPOT_POINTS];

    /** By place in the traffic. */
    private final BitSet misled = new BitSet();

    /** {@code city} chooses the district and the spot, so that all variants of a seed share them. */
    MisledDistrict(
            RoadGraph graph,
            Geography places,
            IntPredicate inhabited,
            WrongPlace settings,
            SplittableRandom city,
            SplittableRandom random) {
        this.settings = settings;
        this.random = random;
        ShortestPaths ways = places.waysTo(city.nextDouble(CENTRAL_SHARE));
        distancesDm = ways.distancesDm();
        int centre = Arrays.stream(ways.nearestFirst())
                .filter(node -> inhabited.test(node) && distancesDm[node] <= 10 * settings.distanceM())
                .reduce(ways.nearestFirst()[0], (_, farther) -> farther);
        drawSpot(graph, centre, city);
    }

    private void drawSpot(RoadGraph graph, int centre, SplittableRandom city) {
        Snapper snapper = new Snapper(graph);
        long last = Telemetry.position(graph.edgeId(graph.arcEdge(graph.firstArc(centre))), 0);
        for (int i = 0; i < SPOT_POINTS; i++) {
            double metres = settings.radiusM() * (settings.speedMs() > 0 ? 1 : Math.sqrt(city.nextDouble()));
            double angle = 2 * Math.PI * i / SPOT_POINTS;
            long point = snapper.snap(
                    graph.lat(centre) + metres * StrictMath.sin(angle) / Earth.METRES_PER_DEGREE,
                    graph.lon(centre) + metres * StrictMath.cos(angle) / Earth.metresPerDegreeEast(graph.lat(centre)));
            // Where no road is near, a map matcher keeps its last fix.
            last = point == Point.NONE
                    ? last
                    : Telemetry.position(graph.edgeId(Point.edge(point)), Point.offset(point));
            spot[i] = last;
        }
    }

    /** Chooses among the first places. Riders stay near their homes, so their rides can be planned from this. */
    void chooseRiders(int riderCount, IntUnaryOperator nodeOf) {
        chooseNearest(0, riderCount, settings.riderPercent(), nodeOf);
    }

    private void chooseNearest(int from, int to, double percent, IntUnaryOperator nodeOf) {
        IntStream.range(from, to)
                .filter(place -> place % DEVICES_PER_SPARED > 0)
                .mapToLong(place -> Math.min(distancesDm[nodeOf.applyAsInt(place)], Integer.MAX_VALUE) << 32 | place)
                .sorted()
                .limit(Math.round((to - from) * percent / 100))
                .forEach(ranked -> misled.set((int) ranked));
    }

    boolean misleads(int place) {
        return misled.get(place);
    }

    WrongPlace settings() {
        return settings;
    }

    /** Replaces true positions with those reported in this step. */
    void distort(long step, long[] positions, int riderCount, IntUnaryOperator nodeOf) {
        if (step == settings.fromTick()) {
            chooseNearest(riderCount, positions.length, settings.vehiclePercent(), nodeOf);
        }
        if (settings.lastsAt(step)) {
            misled.stream().forEach(place -> positions[place] = spot[pointOf(place, step)]);
        }
    }

    /** Each device has its own phase. Of those that stay, half are steady and half jitter over the spot. */
    private int pointOf(int place, long step) {
        long phase = Traffic.sparse(place) % SPOT_POINTS;
        if (settings.speedMs() == 0) {
            return place % 2 == 0 ? (int) phase : random.nextInt(SPOT_POINTS);
        }
        double turns = step * settings.speedMs() / (2 * Math.PI * Math.max(1, settings.radiusM()));
        return (int) ((phase + (long) (turns * SPOT_POINTS)) % SPOT_POINTS);
    }
}
