package io.tailwatch.roads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds the point for a latitude and longitude: the nearest one within 50 m on the straight line between an edge's
 * nodes, with ties to the lowest edge id, at the same share of the edge's length. Thread-safe, and the same on every
 * machine.
 *
 * <p>The lines are the leaves of a packed tree of bounding boxes. Unlike a grid, that takes linear space even if junk
 * coordinates stretch some edges across the globe.
 */
public final class Snapper {
    public static final double REACH_METRES = 50;

    private static final int FAN_OUT = 8;
    /** Distances are compared in these steps, so that rounding errors do not decide between lines that overlap. */
    private static final double STEPS_PER_METRE = 1e6;

    private static final double LONG_LINE_DEGREES = 0.01;

    private final RoadGraph graph;
    private final int[] edges;
    /** By level, from the boxes round lines up to the single root. Four values a box: south, west, north, east. */
    private final double[][] boxes;

    public Snapper(RoadGraph graph) {
        this.graph = graph;
        // Edges are already in map order. Long ones go last, where they do not swell the boxes of the others.
        edges = IntStream.concat(
                        IntStream.range(0, graph.edgeCount()).filter(edge -> !isLong(edge)),
                        IntStream.range(0, graph.edgeCount()).filter(this::isLong))
                .toArray();
        List<double[]> levels = new ArrayList<>(List.<double[]>of(enclose(4 * edges.length, this::lineCorner)));
        while (levels.getLast().length > 4) {
            double[] inner = levels.getLast();
            levels.add(enclose(inner.length, i -> inner[i]));
        }
        boxes = levels.toArray(double[][]::new);
    }

    /** Four values a line: the latitude and longitude of its lower node, then those of its other node. */
    private double lineCorner(int value) {
        int edge = edges[value / 4];
        int start = Math.min(graph.from(edge), graph.to(edge));
        int end = Math.max(graph.from(edge), graph.to(edge));
        return switch (value % 4) {
            case 0 -> graph.lat(start);
            case 1 -> graph.lon(start);
            case 2 -> graph.lat(end);
            default -> endLon(graph.lon(start), graph.lon(end));
        };
    }

    /** A line takes the short way round, so it may end beyond longitude 180. */
    private static double endLon(double startLon, double lon) {
        return Math.abs(lon - startLon) <= 180 ? lon : lon - Math.copySign(360, lon - startLon);
    }

    private boolean isLong(int edge) {
        return Math.abs(graph.lat(graph.from(edge)) - graph.lat(graph.to(edge))) > LONG_LINE_DEGREES
                || Math.abs(graph.lon(graph.from(edge)) - graph.lon(graph.to(edge))) > LONG_LINE_DEGREES;
    }

    /** A box round each {@link #FAN_OUT} lines or boxes. Either kind is two corners. */
    private static double[] enclose(int values, IntToDoubleFunction corners) {
        double[] outer = new double[4 * Math.ceilDiv(values, 4 * FAN_OUT)];
        Arrays.setAll(outer, i -> i % 4 < 2 ? Double.MAX_VALUE : -Double.MAX_VALUE);
        for (int i = 0; i < values; i++) {
            int low = i / (4 * FAN_OUT) * 4 + i % 2;
            double value = corners.applyAsDouble(i);
            outer[low] = Math.min(outer[low], value);
            outer[low + 2] = Math.max(outer[low + 2], value);
        }
        return outer;
    }

    /** The {@link Point}, or {@link Point#NONE} if no road is near or these are not coordinates. */
    public long snap(double lat, double lon) {
        if (!(Math.abs(lat) <= 90 && Math.abs(lon) <= 180)) {
            return Point.NONE;
        }
        Search search = new Search(lat);
        for (int turns = -1; turns <= 1; turns++) {
            search.lon = lon + 360 * turns;
            search.visit(boxes.length - 1, 0);
        }
        return search.best;
    }

    /** Measures in a flat map centred on the position, which is true to a millimetre within the reach below 80°. */
    private final class Search {
        final double lat;
        final double metresPerDegreeEast;
        double lon;
        long best = Point.NONE;
        double bestSteps = REACH_METRES * STEPS_PER_METRE;
        /** Anything further away than the root of this can neither beat the best nor tie with it. */
        double squaredLimit = squaredLimit(bestSteps);

        Search(double lat) {
            this.lat = lat;
            metresPerDegreeEast = Earth.metresPerDegreeEast(lat);
        }

        void visit(int level, int first) {
            double[] row = boxes[level];
            for (int box = first; box < Math.min(first + FAN_OUT, row.length / 4); box++) {
                double north = outside(lat, row[4 * box], row[4 * box + 2]) * Earth.METRES_PER_DEGREE;
                double east = outside(lon, row[4 * box + 1], row[4 * box + 3]) * metresPerDegreeEast;
                if (north * north + east * east > squaredLimit) {
                    continue;
                }
                if (level > 0) {
                    visit(level - 1, box * FAN_OUT);
                } else {
                    for (int line = box * FAN_OUT; line < Math.min((box + 1) * FAN_OUT, edges.length); line++) {
                        consider(line);
                    }
                }
            }
        }

        private void consider(int line) {
            int edge = edges[line];
            int start = Math.min(graph.from(edge), graph.to(edge));
            int end = Math.max(graph.from(edge), graph.to(edge));
            double startLon = graph.lon(start);
            double startY = (graph.lat(start) - lat) * Earth.METRES_PER_DEGREE;
            double startX = (startLon - lon) * metresPerDegreeEast;
            double endY = (graph.lat(end) - lat) * Earth.METRES_PER_DEGREE;
            double endX = (endLon(startLon, graph.lon(end)) - lon) * metresPerDegreeEast;
            double alongX = endX - startX;
            double alongY = endY - startY;
            double squaredLength = alongX * alongX + alongY * alongY;
            double share =
                    squaredLength == 0 ? 0 : Math.clamp(-(startX * alongX + startY * alongY) / squaredLength, 0, 1);
            // This form is exact at both ends, so edges that meet at the nearest node tie exactly.
            double x = startX * (1 - share) + endX * share;
            double y = startY * (1 - share) + endY * share;
            if (x * x + y * y > squaredLimit) {
                return;
            }
            double steps = Math.rint(Math.sqrt(x * x + y * y) * STEPS_PER_METRE);
            if (steps < bestSteps
                    || (steps == bestSteps
                            && (best == Point.NONE || graph.edgeId(edge) < graph.edgeId(Point.edge(best))))) {
                boolean reversed = squaredLength > 0 && graph.from(edge) > graph.to(edge);
                best = Point.of(edge, (int) Math.round((reversed ? 1 - share : share) * graph.lengthDm(edge)));
                bestSteps = steps;
                squaredLimit = squaredLimit(steps);
            }
        }

        private static double outside(double value, double low, double high) {
            return Math.max(0, Math.max(low - value, value - high));
        }

        private static double squaredLimit(double steps) {
            double metres = (steps + 1) / STEPS_PER_METRE;
            return metres * metres;
        }
    }
}
