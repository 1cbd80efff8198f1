package io.tailwatch.benchmarks.distance;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.nio.file.Path;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Prints what share of the true distance each lower bound reaches. The argument is a graph folder. */
public final class BoundsBenchmark {
    private static final int PAIRS = 200_000;
    private static final double DM_PER_DEGREE = 10 * Earth.METRES_PER_DEGREE;

    private BoundsBenchmark() {}

    public static void main(String[] args) {
        RoadIndex index = RoadIndexes.open(Path.of(args[0]));
        Walks walks = new Walks(index.graph());
        report("within 300 m", index, walks, point -> walks.near(point, 30));
        report("within 3 km", index, walks, point -> walks.near(point, 300));
        report("anywhere", index, walks, _ -> walks.anywhere());
    }

    private static void report(String name, RoadIndex index, Walks walks, LongUnaryOperator partner) {
        Distances distances = index.newDistances();
        double exact = 0;
        double raw = 0;
        double plane = 0;
        double fourReadings = 0;
        double allReadings = 0;
        double both = 0;
        int rawTooHigh = 0;
        for (int i = 0; i < PAIRS; i++) {
            long point = walks.anywhere();
            long other = partner.applyAsLong(point);
            long distance = distances.between(point, other);
            double rawGap = rawGap(index.graph(), point, other);
            long planeGap = planeGap(index.plane(), point, other);
            long laneGap = laneGap(index.landmarks(), point, other, Landmarks.LANDMARKS);
            if (Math.max(planeGap, laneGap) > distance) {
                throw new IllegalStateException("a bound exceeds the distance from " + point + " to " + other);
            }
            exact += (double) distance;
            raw += rawGap;
            rawTooHigh += rawGap > distance ? 1 : 0;
            plane += (double) planeGap;
            fourReadings += (double) laneGap(index.landmarks(), point, other, 4);
            allReadings += (double) laneGap;
            both += (double) Math.max(planeGap, laneGap);
        }
        System.out.printf(
                "%-13s raw map %.3f (too high for %.2f%%), plane %.3f, 4 readings %.3f, 8 readings %.3f, plane and readings %.3f%n",
                name,
                raw / exact,
                100.0 * rawTooHigh / PAIRS,
                plane / exact,
                fourReadings / exact,
                allReadings / exact,
                both / exact);
    }

    private static long planeGap(Plane plane, long point, long other) {
        long here = plane.locate(point);
        long there = plane.locate(other);
        return Math.max(Math.abs(Plane.x(here) - Plane.x(there)), Math.abs(Plane.y(here) - Plane.y(there)));
    }

    private static long laneGap(Landmarks landmarks, long point, long other, int readings) {
        int[] values = new int[2 * Landmarks.LANDMARKS];
        landmarks.read(new long[] {point, other}, 2, 0, values);
        return IntStream.range(0, readings)
                .mapToLong(landmark -> Math.abs(values[landmark] - values[Landmarks.LANDMARKS + landmark]))
                .max()
                .orElseThrow();
    }

    /** The same gap as the plane's, from the coordinates as the file gives them. */
    private static double rawGap(RoadGraph graph, long point, long other) {
        double lat = along(graph, point, graph::lat);
        double north = lat - along(graph, other, graph::lat);
        double east =
                (along(graph, point, graph::lon) - along(graph, other, graph::lon)) * Math.cos(Math.toRadians(lat));
        return Math.max(Math.abs(north), Math.abs(east)) * DM_PER_DEGREE;
    }

    private static double along(RoadGraph graph, long point, IntToDoubleFunction ofNode) {
        int edge = Point.edge(point);
        double share = (double) Point.offset(point) / Math.max(1, graph.lengthDm(edge));
        return (1 - share) * ofNode.applyAsDouble(graph.from(edge)) + share * ofNode.applyAsDouble(graph.to(edge));
    }
}
