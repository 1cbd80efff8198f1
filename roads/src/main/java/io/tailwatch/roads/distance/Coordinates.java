package io.tailwatch.roads.distance;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Each node's place on the {@link Plane}: from 0 to {@link #MAX}, and an edge's ends differ by at most its length. */
record Coordinates(int[] x, int[] y) {
    static final int MAX = (1 << 30) - 1;

    private static final double DM_PER_DEGREE = 10 * Earth.METRES_PER_DEGREE;
    /** How far an edge may fall short of half its straight line before that says one of its ends is misplaced. */
    private static final double TOLERANCE_DM = 500;

    /** The map's coordinates, repaired; or, where the map is junk, axes made from landmarks, which spread nodes more. */
    static Coordinates of(RoadGraph graph, int[][] landmarks) {
        Coordinates map = repaired(graph);
        Coordinates roads = fromLandmarks(landmarks);
        return 2 * map.spread() >= roads.spread() ? map : roads;
    }

    private static Coordinates repaired(RoadGraph graph) {
        int nodes = graph.nodeCount();
        double[] lats = IntStream.range(0, nodes).mapToDouble(graph::lat).toArray();
        double[] lons = IntStream.range(0, nodes).mapToDouble(graph::lon).toArray();
        double midLat = median(lats);
        double midLon = median(lons);
        double[] east = new double[nodes];
        double[] north = new double[nodes];
        double dmPerDegreeEast = 10 * Earth.metresPerDegreeEast(midLat);
        for (int node = 0; node < nodes; node++) {
            east[node] = Math.IEEEremainder(lons[node] - midLon, 360) * dmPerDegreeEast;
            north[node] = (lats[node] - midLat) * DM_PER_DEGREE;
        }
        // One misplaced node would drag an envelope across the whole map, so the ends of absurd edges get no say.
        boolean[] doubted = new boolean[nodes];
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            int from = graph.from(edge);
            int to = graph.to(edge);
            double straight = StrictMath.hypot(east[from] - east[to], north[from] - north[to]);
            if (Double.isNaN(straight) || straight > 2.0 * graph.lengthDm(edge) + TOLERANCE_DM) {
                doubted[from] = true;
                doubted[to] = true;
            }
        }
        return new Coordinates(repair(graph, east, doubted), repair(graph, north, doubted));
    }

    /** Midway between the envelopes below and above. Averaging, rounding down and capping all keep the bound. */
    private static int[] repair(RoadGraph graph, double[] wanted, boolean[] doubted) {
        long[] below = new long[wanted.length];
        long[] negatedAbove = new long[wanted.length];
        for (int node = 0; node < wanted.length; node++) {
            long value = Math.clamp(Math.round(wanted[node]), -MAX, MAX);
            below[node] = doubted[node] ? Envelopes.UNREACHED : value;
            negatedAbove[node] = doubted[node] ? Envelopes.UNREACHED : -value;
        }
        return halfDifference(Envelopes.lower(graph, below), Envelopes.lower(graph, negatedAbove));
    }

    /** The first two landmarks are opposite each other, and the next two tend to lie across them. */
    private static Coordinates fromLandmarks(int[][] readings) {
        return new Coordinates(
                halfDifference(widen(readings[0]), widen(readings[1])),
                halfDifference(widen(readings[2]), widen(readings[3])));
    }

    private static long[] widen(int[] values) {
        return Arrays.stream(values).asLongStream().toArray();
    }

    private static int[] halfDifference(long[] first, long[] second) {
        long[] halves = new long[first.length];
        Arrays.setAll(halves, node -> (first[node] - second[node]) >> 1);
        long least = Arrays.stream(halves).min().orElse(0);
        return Arrays.stream(halves)
                .mapToInt(half -> (int) Math.min(half - least, MAX))
                .toArray();
    }

    private double spread() {
        return deviation(x) + deviation(y);
    }

    private static double deviation(int[] values) {
        double mean = Arrays.stream(values).average().orElse(0);
        return Arrays.stream(values)
                .mapToDouble(value -> Math.abs(value - mean))
                .average()
                .orElse(0);
    }

    private static double median(double[] values) {
        double[] sorted = values.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2];
    }
}
