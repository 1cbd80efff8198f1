package io.tailwatch.roads;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Lists, for each cell of a grid of latitude and longitude, the edges whose straight lines cross it. The cells are hashed,
 * so empty land takes no room. Longer lines go in coarser grids, the <em>levels</em>, so that none is in more than about
 * 50 cells, even if junk coordinates stretch it across the globe.
 */
final class LineGrid {
    /** A line runs from its edge's lower node to the other. It takes the short way round, so it may end beyond longitude 180. */
    record Line(double startLat, double startLon, double endLat, double endLon) {
        static Line of(RoadGraph graph, int edge) {
            int start = Math.min(graph.from(edge), graph.to(edge));
            int end = Math.max(graph.from(edge), graph.to(edge));
            double turn = graph.lon(end) - graph.lon(start);
            double endLon = Math.abs(turn) <= 180 ? graph.lon(end) : graph.lon(end) - Math.copySign(360, turn);
            return new Line(graph.lat(start), graph.lon(start), graph.lat(end), endLon);
        }
    }

    private static final int LEVELS = 5;

    /** Far more than rounding can take from a difference of coordinates. */
    static final double SLACK_DEGREES = 1e-9;

    /** The finest cells are 108 m high. A power of two, so that scaling by it is exact. */
    private static final double FINEST_CELLS_PER_DEGREE = 1024;

    /** A line spans at most this many cells of its level each way, and the next level's cells are this much larger. */
    private static final int SPAN_BITS = 4;

    /** A line's ends are within 17 cells of a cell that it crosses, so they fit in a short. */
    private static final int PARTS = 1024;

    /** Rounding moves each end, and so each point of a line, by at most half a part each way. */
    private static final double SKETCH_ERROR_PARTS = 0.75;

    /** Three cache lines hold a usual bucket. */
    private static final int FETCHED_VALUES = 24;

    /** Nearer a pole, 50 m can be any number of degrees east. Lines there go in a level with few columns. */
    private static final double POLAR_LAT = 85;

    private static final int POLAR_LEVEL = 3;

    /** For each level, the box round its lines: south, west, north, east. */
    private final double[] bounds = new double[4 * LEVELS];

    /** Where each bucket's entries start, and where the last one's end. */
    private final int[] starts;

    /**
     * Two values an entry. The first is a cell's name, above an edge that crosses it. The second is a sketch of the line:
     * its ends as four shorts, in {@link #PARTS} of the cell from its corner. That rules out most lines without reading
     * the graph, where each costs several cache misses.
     */
    private final long[] entries;

    private double westmost = Double.MAX_VALUE;
    private double eastmost = -Double.MAX_VALUE;
    private int levels;

    LineGrid(RoadGraph graph) {
        Arrays.setAll(bounds, i -> i % 4 < 2 ? Double.MAX_VALUE : -Double.MAX_VALUE);
        var crossings = new LongArrayList(5 * graph.edgeCount());
        for (int edge = 0; edge < graph.edgeCount(); edge++) {
            trace(edge, Line.of(graph, edge), crossings);
        }
        starts = new int[crossings.size() / 8 + 2];
        for (int i = 0; i < crossings.size(); i += 2) {
            starts[bucket(cellOf(crossings.getLong(i)))] += 2;
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        entries = new long[crossings.size() + FETCHED_VALUES];
        for (int i = crossings.size() - 2; i >= 0; i -= 2) {
            int at = starts[bucket(cellOf(crossings.getLong(i)))] -= 2;
            crossings.getElements(i, entries, at, 2);
        }
    }

    /** The row or column of a coordinate. It never falls as that rises. */
    static int indexOf(int level, double degrees) {
        return (int) Math.floor(degrees * FINEST_CELLS_PER_DEGREE) >> (SPAN_BITS * level);
    }

    /** Two cells may have one name, which only gives each the other's edges too. */
    static int cell(int level, int row, int column) {
        return (int) HashCommon.murmurHash3((long) level << 60 ^ (long) row << 30 ^ (column & 0x3FFF_FFFF));
    }

    private static int cellOf(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    /** Whether the level may have a line within these many degrees of a place. */
    boolean isNear(int level, double lat, double lon, double north, double east) {
        return lat + north >= bounds[4 * level]
                && lon + east >= bounds[4 * level + 1]
                && lat - north <= bounds[4 * level + 2]
                && lon - east <= bounds[4 * level + 3];
    }

    /** Whether any level may have a line within so many degrees of this longitude. */
    boolean reaches(double lon, double east) {
        return lon + east >= westmost && lon - east <= eastmost;
    }

    /** The levels from this one on are empty. */
    int levels() {
        return levels;
    }

    /** Where the entries of a cell are, among others. */
    int start(int cell) {
        return starts[bucket(cell)];
    }

    /** Brings the entries from there on into the cache, and gives nothing of use. */
    long fetch(int start) {
        return entries[start] + entries[start + FETCHED_VALUES / 3] + entries[start + 2 * FETCHED_VALUES / 3];
    }

    /** One cell's lines as they are seen from a place, one after another. */
    final class Scan {
        private int cell;
        private int at;
        private int end;
        private double north;
        private double east;
        private double partMetres;
        private double narrowing;
        private double othersMetres;

        /** @param narrowing a degree east there, over a degree north */
        void start(int level, int row, int column, double lat, double lon, double narrowing) {
            cell = cell(level, row, column);
            at = starts[bucket(cell)] - 2;
            end = starts[bucket(cell) + 1];
            north = partsFrom(level, row, lat);
            east = partsFrom(level, column, lon);
            partMetres = cellDegrees(level) * (Earth.METRES_PER_DEGREE / PARTS);
            this.narrowing = narrowing;
        }

        /** The next edge that may be within so many metres, or -1. */
        int nextWithin(double metres) {
            double parts = metres / partMetres + SKETCH_ERROR_PARTS;
            while ((at += 2) < end) {
                if (cellOf(entries[at]) == cell && squaredParts(entries[at + 1]) <= parts * parts) {
                    return (int) entries[at];
                }
            }
            return -1;
        }

        /** The edge that seems nearest, or -1. The scan does not move on. */
        int likeliest() {
            // Doubles that are not negative are in the order of their bits, so this has no branch to guess.
            long least = Long.MAX_VALUE;
            long second = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
            for (int i = at + 2; i < end; i += 2) {
                long rank = Double.doubleToRawLongBits(squaredParts(entries[i + 1])) >>> 32 << 32;
                long foreign = (0L - Integer.toUnsignedLong(cellOf(entries[i]) ^ cell)) >> 63 >>> 1;
                long ranked = rank | (entries[i] & 0xFFFF_FFFFL) | foreign;
                long lowering = (ranked - least) & (ranked - least) >> 63;
                least += lowering;
                long beyondSecond = ranked - lowering - second;
                second += beyondSecond & beyondSecond >> 63;
            }
            othersMetres = (Math.sqrt(Double.longBitsToDouble(second >>> 32 << 32)) - SKETCH_ERROR_PARTS) * partMetres;
            return (int) least;
        }

        /** No line of its cell but the {@link #likeliest} is nearer than this. */
        double othersMetres() {
            return othersMetres;
        }

        private double squaredParts(long sketch) {
            double startY = (short) (sketch >> 48) - north;
            double startX = ((short) (sketch >> 32) - east) * narrowing;
            double alongY = (short) (sketch >> 16) - (short) (sketch >> 48);
            double alongX = ((short) sketch - (short) (sketch >> 32)) * narrowing;
            double beyond = -(startX * alongX + startY * alongY) / (alongX * alongX + alongY * alongY + 1e-9);
            // Clamped to 0..1, without the tests for NaN and -0 that min and max make.
            double share = (Math.abs(beyond) - Math.abs(beyond - 1) + 1) / 2;
            double x = startX + share * alongX;
            double y = startY + share * alongY;
            return x * x + y * y;
        }
    }

    private int bucket(int cell) {
        return (int) ((Integer.toUnsignedLong(cell) * (starts.length - 1)) >>> Integer.SIZE);
    }

    private void trace(int edge, Line line, LongArrayList crossings) {
        double south = Math.min(line.startLat, line.endLat);
        double north = Math.max(line.startLat, line.endLat);
        double west = Math.min(line.startLon, line.endLon);
        double east = Math.max(line.startLon, line.endLon);
        int level = Math.max(north, -south) > POLAR_LAT ? POLAR_LEVEL : 0;
        while (level < LEVELS - 1 && Math.max(north - south, east - west) > cellDegrees(level + 1)) {
            level++;
        }
        levels = Math.max(levels, level + 1);
        westmost = Math.min(westmost, west);
        eastmost = Math.max(eastmost, east);
        bounds[4 * level] = Math.min(bounds[4 * level], south);
        bounds[4 * level + 1] = Math.min(bounds[4 * level + 1], west);
        bounds[4 * level + 2] = Math.max(bounds[4 * level + 2], north);
        bounds[4 * level + 3] = Math.max(bounds[4 * level + 3], east);
        for (int column = indexOf(level, west); column <= indexOf(level, east); column++) {
            double enters = west == east ? south : latAt(line, Math.max(west, column * cellDegrees(level)));
            double leaves = west == east ? north : latAt(line, Math.min(east, (column + 1) * cellDegrees(level)));
            int lastRow = indexOf(level, Math.max(enters, leaves) + SLACK_DEGREES);
            for (int row = indexOf(level, Math.min(enters, leaves) - SLACK_DEGREES); row <= lastRow; row++) {
                crossings.add((long) cell(level, row, column) << Integer.SIZE | edge);
                crossings.add(part(level, row, line.startLat) << 48
                        | part(level, column, line.startLon) << 32
                        | part(level, row, line.endLat) << 16
                        | part(level, column, line.endLon));
            }
        }
    }

    private static long part(int level, int index, double degrees) {
        return Math.round(partsFrom(level, index, degrees)) & 0xFFFF;
    }

    private static double partsFrom(int level, int index, double degrees) {
        return (degrees * (FINEST_CELLS_PER_DEGREE / (1 << (SPAN_BITS * level))) - index) * PARTS;
    }

    private static double latAt(Line line, double lon) {
        return line.startLat + (lon - line.startLon) / (line.endLon - line.startLon) * (line.endLat - line.startLat);
    }

    private static double cellDegrees(int level) {
        return (1 << (SPAN_BITS * level)) / FINEST_CELLS_PER_DEGREE;
    }
}
