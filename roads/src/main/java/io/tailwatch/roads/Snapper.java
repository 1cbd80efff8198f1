package io.tailwatch.roads;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the point for a latitude and longitude: the nearest one within 50 m on the straight line between an edge's
 * nodes, with ties to the lowest edge id, at the same share of the edge's length. Given a bearing, a road that does not run that way
 * counts as further off. Thread-safe, and the same on every
 * machine.
 */
public final class Snapper {
    public static final double REACH_METRES = 50;

    /** The cache lines of so many fixes are fetched at once. */
    private static final int FETCH = 64;

    /** A listed cell's level, row and column, and the turns round the globe at which a fix sees it. */
    private static final int CELL_VALUES = 4;

    /** Distances are compared in these steps, so that rounding errors do not decide between lines that overlap. */
    private static final double STEPS_PER_METRE = 1e6;

    /** What is added to a road's distance at 60 degrees from the bearing or more. That is about four times a phone's error. */
    private static final double ASKEW_METRES = 20;

    /** A road near a fix, and how much worse than the best one it fits. */
    record Candidate(long point, double extraMetres) {}

    private final RoadGraph graph;
    private final LineGrid grid;
    private final EdgeLines lines;

    public Snapper(RoadGraph graph) {
        this.graph = graph;
        grid = new LineGrid(graph);
        lines = new EdgeLines(graph);
    }

    /**
     * As {@link #snap(Fix)} for each, but quicker. Each step before the search itself is a loop in which no branch depends
     * on a cache miss, so the misses overlap. They write to the points only so that the compiler keeps their reads.
     */
    public long[] snapAll(List<Fix> fixes) {
        long[] points = new long[fixes.size()];
        Search[] searches = new Search[Math.min(FETCH, points.length)];
        int[] found = new int[searches.length];
        IntArrayList cells = new IntArrayList(2 * CELL_VALUES * searches.length);
        for (int from = 0; from < points.length; from += FETCH) {
            int count = Math.min(FETCH, points.length - from);
            for (int i = 0; i < count; i++) {
                Fix fix = fixes.get(from + i);
                searches[i] = new Search(fix);
                found[i] = LineGrid.cell(0, LineGrid.indexOf(0, fix.lat()), LineGrid.indexOf(0, fix.lon()));
            }
            for (int i = 0; i < count; i++) {
                found[i] = grid.start(found[i]);
            }
            for (int i = 0; i < count; i++) {
                points[from + i] = grid.fetch(found[i]);
            }
            for (int i = 0; i < count; i++) {
                found[i] = Math.max(0, searches[i].guess());
            }
            for (int i = 0; i < count; i++) {
                points[from + i] += lines.fetch(found[i]);
            }
            cells.clear();
            for (int i = 0; i < count; i++) {
                found[i] = searches[i].listCells(cells, REACH_METRES + ASKEW_METRES);
            }
            points[from] += fetch(cells);
            for (int i = 0; i < count; i++) {
                searches[i].scan(cells, i == 0 ? 0 : found[i - 1], found[i]);
                points[from + i] = searches[i].best;
            }
        }
        return points;
    }

    /** Brings the listed cells' entries into the cache, and gives nothing of use. */
    private long fetch(IntArrayList cells) {
        int[] listed = cells.elements();
        int[] starts = new int[cells.size() / CELL_VALUES];
        for (int i = 0, at = 0; i < starts.length; i++, at += CELL_VALUES) {
            starts[i] = grid.start(LineGrid.cell(listed[at], listed[at + 1], listed[at + 2]));
        }
        long sum = 0;
        for (int start : starts) {
            sum += grid.fetch(start);
        }
        return sum;
    }

    /** The {@link Point}, or {@link Point#NONE} if no road is near or these are not coordinates. */
    public long snap(double lat, double lon) {
        return snap(new Fix(lat, lon, Double.NaN));
    }

    /** As {@link #snap(double, double)}. */
    public long snap(Fix fix) {
        Search search = new Search(fix);
        search.guess();
        return search.findBest();
    }

    /** The roads that fit a fix at most this much worse than the best does, best first. */
    List<Candidate> candidates(Fix fix, double mostExtraMetres) {
        Search search = new Search(fix);
        search.findBest();
        List<Candidate> others = new ArrayList<>(List.of(new Candidate(search.best, 0)));
        search.others = others;
        search.bestMetres = search.limitSteps / STEPS_PER_METRE;
        search.within(search.bestMetres + mostExtraMetres);
        // A line is met in each of its cells.
        return others.stream().distinct().toList();
    }

    /** Measures in a flat map centred on the position, which is true to a millimetre within the reach below 80°. */
    private final class Search {
        final Fix fix;
        final double lat;
        final double bearingEast;
        final double bearingNorth;
        final double metresPerDegreeEast;
        final LineGrid.Scan scan = grid.new Scan();
        double lon;
        int guessed = -1;
        long best = Point.NONE;
        double limitSteps;
        /** Set once the best is known, to gather all other roads within the limit. */
        @Nullable
        List<Candidate> others;

        double bestMetres;
        /** Anything further away than the root of this can neither beat the best nor tie with it. */
        double squaredLimit;
        // That same distance in metres, and in degrees.
        double limitMetres;
        double limitNorth;
        double limitEast;

        Search(Fix fix) {
            this.fix = fix;
            lat = fix.lat();
            bearingEast = StrictMath.sin(Math.toRadians(fix.bearing()));
            bearingNorth = StrictMath.cos(Math.toRadians(fix.bearing()));
            metresPerDegreeEast = Earth.metresPerDegreeEast(lat);
        }

        /** The edge that is tried first, since it usually rules out all others. It is -1 if there is none. */
        int guess() {
            lon = fix.lon();
            startScan(0, LineGrid.indexOf(0, lat), LineGrid.indexOf(0, lon));
            guessed = scan.likeliest();
            return guessed;
        }

        long findBest() {
            within(REACH_METRES + ASKEW_METRES);
            return best;
        }

        void within(double metres) {
            IntArrayList cells = new IntArrayList();
            scan(cells, 0, listCells(cells, metres));
        }

        /** Tries the guess, and adds the cells in which a road could still beat it. Gives the list's new size. */
        int listCells(IntArrayList cells, double metres) {
            if (!(Math.abs(lat) <= 90 && Math.abs(fix.lon()) <= 180)
                    || graph.whyNoSnapping().isPresent()) {
                return cells.size();
            }
            limitTo(metres * STEPS_PER_METRE);
            if (guessed >= 0) {
                consider(guessed);
            }
            for (int turns = -1; turns <= 1; turns++) {
                lon = fix.lon() + 360 * turns;
                for (int level = 0; level < grid.levels() && grid.reaches(lon, limitEast); level++) {
                    if (grid.isNear(level, lat, lon, limitNorth, limitEast)) {
                        listCells(cells, level, turns);
                    }
                }
            }
            return cells.size();
        }

        private void limitTo(double steps) {
            double metres = (Math.min(steps, REACH_METRES * STEPS_PER_METRE) + 1) / STEPS_PER_METRE;
            limitSteps = steps;
            limitMetres = metres;
            squaredLimit = metres * metres;
            limitNorth = metres / Earth.METRES_PER_DEGREE + LineGrid.SLACK_DEGREES;
            limitEast = Math.min(metres / metresPerDegreeEast + LineGrid.SLACK_DEGREES, 720);
        }

        private void listCells(IntArrayList cells, int level, int turns) {
            boolean isOwnCellDone = turns == 0 && level == 0 && scan.othersMetres() > limitMetres;
            int lastRow = LineGrid.indexOf(level, lat + limitNorth);
            int firstColumn = LineGrid.indexOf(level, lon - limitEast);
            int lastColumn = LineGrid.indexOf(level, lon + limitEast);
            for (int row = LineGrid.indexOf(level, lat - limitNorth); row <= lastRow; row++) {
                for (int column = firstColumn; column <= lastColumn; column++) {
                    if (!isOwnCellDone || row != LineGrid.indexOf(0, lat) || column != LineGrid.indexOf(0, lon)) {
                        cells.add(level);
                        cells.add(row);
                        cells.add(column);
                        cells.add(turns);
                    }
                }
            }
        }

        void scan(IntArrayList cells, int from, int to) {
            int[] listed = cells.elements();
            for (int at = from; at < to; at += CELL_VALUES) {
                int turns = listed[at + 3];
                lon = fix.lon() + 360 * turns;
                startScan(listed[at], listed[at + 1], listed[at + 2]);
                for (int edge = scan.nextWithin(limitMetres); edge >= 0; edge = scan.nextWithin(limitMetres)) {
                    if (edge != guessed || turns != 0) {
                        consider(edge);
                    }
                }
            }
        }

        private void startScan(int level, int row, int column) {
            scan.start(level, row, column, lat, lon, metresPerDegreeEast * (1 / Earth.METRES_PER_DEGREE));
        }

        private void consider(int edge) {
            LineGrid.Line line = lines.line(edge);
            double startY = (line.startLat() - lat) * Earth.METRES_PER_DEGREE;
            double startX = (line.startLon() - lon) * metresPerDegreeEast;
            double endY = (line.endLat() - lat) * Earth.METRES_PER_DEGREE;
            double endX = (line.endLon() - lon) * metresPerDegreeEast;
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
            boolean reversed = squaredLength > 0 && lines.isReversed(edge);
            if (!Double.isNaN(fix.bearing())) {
                int oneWay = reversed ? -lines.oneWay(edge) : lines.oneWay(edge);
                steps += Math.rint(askewMetres(alongX, alongY, oneWay) * STEPS_PER_METRE);
            }
            offer(Point.of(edge, (int) Math.round((reversed ? 1 - share : share) * lines.lengthDm(edge))), steps);
        }

        /** It is never negative, so a road beyond the limit still cannot win. */
        private double askewMetres(double east, double north, int oneWay) {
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
