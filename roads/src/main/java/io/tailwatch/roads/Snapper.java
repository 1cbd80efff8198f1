package io.tailwatch.roads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the point for a latitude and longitude: the nearest one within 50 m on the straight line between an edge's
 * nodes, with ties to the lowest edge id, at the same share of the edge's length. Given a bearing, a road that does not run that way
 * counts as further off. Thread-safe, and the same on every
 * machine.
 *
 * <p>The lines are the leaves of a packed tree of bounding boxes. Unlike a grid, that takes linear space even if junk
 * coordinates stretch some edges across the globe.
 */
public final class Snapper {
    public static final double REACH_METRES = 50;

    /** Most positions are this near their road, and a search so narrow looks at a fraction of the lines. */
    private static final double FIRST_REACH_METRES = 8;

    /** Far more than rounding can take from a difference of coordinates. */
    private static final double SLACK_DEGREES = 1e-9;

    private static final int FAN_OUT = 8;
    /** Distances are compared in these steps, so that rounding errors do not decide between lines that overlap. */
    private static final double STEPS_PER_METRE = 1e6;

    /** What is added to a road's distance at 60 degrees from the bearing or more. That is about four times a phone's error. */
    private static final double ASKEW_METRES = 20;

    /** A road near a fix, and how much worse than the best one it fits. */
    record Candidate(long point, double extraMetres) {}

    private static final double LONG_LINE_DEGREES = 0.01;

    private final RoadGraph graph;
    /**
     * Each line's edge, above a byte for each side of its box: south, west, north, east, as {@link #part}s of the
     * enclosing box. That rules out most lines without reading the graph, where each costs several cache misses.
     */
    private final long[] lines;
    /** By level, from the boxes round lines up to the single root. Four values a box: south, west, north, east. */
    private final double[][] boxes;

    public Snapper(RoadGraph graph) {
        this.graph = graph;
        // Edges are already in map order. Long ones go last, where they do not swell the boxes of the others.
        int[] edges = IntStream.concat(
                        IntStream.range(0, graph.edgeCount()).filter(edge -> !isLong(edge)),
                        IntStream.range(0, graph.edgeCount()).filter(this::isLong))
                .toArray();
        List<double[]> levels =
                new ArrayList<>(List.<double[]>of(enclose(4 * edges.length, i -> corner(edges[i / 4], i % 4))));
        while (levels.getLast().length > 4) {
            double[] inner = levels.getLast();
            levels.add(enclose(inner.length, i -> inner[i]));
        }
        boxes = levels.toArray(double[][]::new);
        lines = new long[edges.length];
        Arrays.setAll(lines, line -> pack(edges[line], line / FAN_OUT));
    }

    private long pack(int edge, int box) {
        long packed = (long) edge << 32;
        for (int axis = 0; axis < 2; axis++) {
            long start = part(box, axis, corner(edge, axis));
            long end = part(box, axis, corner(edge, axis + 2));
            packed |= (Math.min(start, end) << (8 * axis)) | (Math.max(start, end) << (8 * axis + 16));
        }
        return packed;
    }

    /** Which 256th of a box round lines a coordinate is in. It never falls as that rises, so overlaps survive it. */
    private int part(int box, int axis, double degrees) {
        double low = boxes[0][4 * box + axis];
        int part = (int) ((degrees - low) * 256 / (boxes[0][4 * box + axis + 2] - low + SLACK_DEGREES));
        return Math.clamp(part, 0, 255);
    }

    /** Four values a line: the latitude and longitude of its lower node, then those of its other node. */
    private double corner(int edge, int value) {
        int start = Math.min(graph.from(edge), graph.to(edge));
        int end = Math.max(graph.from(edge), graph.to(edge));
        return switch (value) {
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
        return snap(new Fix(lat, lon, Double.NaN));
    }

    /** As {@link #snap(double, double)}. */
    public long snap(Fix fix) {
        return search(fix).best;
    }

    private Search search(Fix fix) {
        Search search = new Search(fix);
        boolean onGlobe = Math.abs(fix.lat()) <= 90 && Math.abs(fix.lon()) <= 180;
        if (onGlobe && graph.whyNoSnapping().isEmpty() && !search.within(FIRST_REACH_METRES)) {
            search.within(REACH_METRES + ASKEW_METRES);
        }
        return search;
    }

    /** The roads that fit a fix at most this much worse than the best does, best first. */
    List<Candidate> candidates(Fix fix, double mostExtraMetres) {
        Search search = search(fix);
        List<Candidate> others = new ArrayList<>(List.of(new Candidate(search.best, 0)));
        search.others = others;
        search.bestMetres = search.limitSteps / STEPS_PER_METRE;
        search.within(search.bestMetres + mostExtraMetres);
        return others;
    }

    /** Measures in a flat map centred on the position, which is true to a millimetre within the reach below 80°. */
    private final class Search {
        final Fix fix;
        final double lat;
        final double bearingEast;
        final double bearingNorth;
        final double metresPerDegreeEast;
        double lon;
        long best = Point.NONE;
        double limitSteps;
        /** Set once the best is known, to gather all other roads within the limit. */
        @Nullable
        List<Candidate> others;

        double bestMetres;
        /** Anything further away than the root of this can neither beat the best nor tie with it. */
        double squaredLimit;
        // That same distance in degrees.
        double limitNorth;
        double limitEast;

        Search(Fix fix) {
            this.fix = fix;
            lat = fix.lat();
            bearingEast = StrictMath.sin(Math.toRadians(fix.bearing()));
            bearingNorth = StrictMath.cos(Math.toRadians(fix.bearing()));
            metresPerDegreeEast = Earth.metresPerDegreeEast(lat);
        }

        boolean within(double metres) {
            limitTo(metres * STEPS_PER_METRE);
            for (int turns = -1; turns <= 1; turns++) {
                lon = fix.lon() + 360 * turns;
                visit(boxes.length - 1, 0);
            }
            return best != Point.NONE;
        }

        private void limitTo(double steps) {
            double metres = (Math.min(steps, REACH_METRES * STEPS_PER_METRE) + 1) / STEPS_PER_METRE;
            limitSteps = steps;
            squaredLimit = metres * metres;
            limitNorth = metres / Earth.METRES_PER_DEGREE + SLACK_DEGREES;
            limitEast = metres / metresPerDegreeEast + SLACK_DEGREES;
        }

        private void visit(int level, int first) {
            double[] row = boxes[level];
            for (int box = first; box < Math.min(first + FAN_OUT, row.length / 4); box++) {
                if (row[4 * box] - lat > limitNorth
                        || lat - row[4 * box + 2] > limitNorth
                        || row[4 * box + 1] - lon > limitEast
                        || lon - row[4 * box + 3] > limitEast) {
                    continue;
                }
                if (level > 0) {
                    visit(level - 1, box * FAN_OUT);
                } else {
                    visitLines(box);
                }
            }
        }

        private void visitLines(int box) {
            int south = part(box, 0, lat - limitNorth);
            int west = part(box, 1, lon - limitEast);
            int north = part(box, 0, lat + limitNorth);
            int east = part(box, 1, lon + limitEast);
            for (int line = box * FAN_OUT; line < Math.min((box + 1) * FAN_OUT, lines.length); line++) {
                int sides = (int) lines[line];
                if ((sides & 0xFF) <= north
                        && ((sides >>> 8) & 0xFF) <= east
                        && ((sides >>> 16) & 0xFF) >= south
                        && (sides >>> 24) >= west) {
                    consider((int) (lines[line] >>> 32));
                }
            }
        }

        private void consider(int edge) {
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
            if (steps > REACH_METRES * STEPS_PER_METRE) {
                return;
            }
            boolean reversed = squaredLength > 0 && graph.from(edge) > graph.to(edge);
            int oneWay = reversed ? -graph.oneWay(edge) : graph.oneWay(edge);
            steps += Math.rint(askewMetres(alongX, alongY, oneWay) * STEPS_PER_METRE);
            offer(Point.of(edge, (int) Math.round((reversed ? 1 - share : share) * graph.lengthDm(edge))), steps);
        }

        /** It is never negative, so a road beyond the limit still cannot win. */
        private double askewMetres(double east, double north, int oneWay) {
            if (Double.isNaN(fix.bearing())) {
                return 0;
            }
            double length = Math.sqrt(east * east + north * north);
            double cosine = length == 0 ? 0 : (east * bearingEast + north * bearingNorth) / length;
            double along = oneWay == RoadGraph.TWO_WAY ? Math.abs(cosine) : oneWay * cosine;
            return ASKEW_METRES * Math.clamp(2 * (1 - along), 0, 1);
        }

        private void offer(long point, double steps) {
            if (others != null) {
                if (steps <= limitSteps && point != best) {
                    others.add(new Candidate(point, steps / STEPS_PER_METRE - bestMetres));
                }
            } else if (steps < limitSteps
                    || (steps == limitSteps
                            && (best == Point.NONE
                                    || graph.edgeId(Point.edge(point)) < graph.edgeId(Point.edge(best))))) {
                best = point;
                limitTo(steps);
            }
        }
    }
}
