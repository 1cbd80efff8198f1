package io.tailwatch.paths.map;

import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;

/**
 * Finds the regions that a query must visit. Thread-safe.
 *
 * <p>The lower bound. The key ticks are slots of the window and no term is negative, so a score is at least the sum of their
 * distances. Each distance is at least |x(rider) - x(vehicle)|, so that sum is at least keyTicks times the difference
 * of the mean x; likewise y. A path scoring at most L therefore has true means within L / keyTicks of the rider's. Both
 * centres are rounded down by less than {@link PathKeys#ROUNDING_DM}, which the square searched here adds.
 */
public final class Cover {
    /** A square of the curve's cells, with the servers that own any of it. It is divided only if they are several. */
    private record Square(int x, int y, int side, int[] servers, Square[] quarters) {}

    private record Box(int west, int east, int south, int north) {
        boolean misses(Square square) {
            return square.x > east
                    || square.x + square.side <= west
                    || square.y > north
                    || square.y + square.side <= south;
        }

        boolean holds(Square square) {
            return square.x >= west
                    && square.x + square.side - 1 <= east
                    && square.y >= south
                    && square.y + square.side - 1 <= north;
        }
    }

    private static final int[] NOBODY = {};

    private final Window window;
    private final Plane plane;
    private final int keyTicks;
    private final int side;
    private final int sideBits;
    private final RegionMap map;
    private final Square root;

    public Cover(Window window, Plane plane, RegionMap map) {
        this.window = window;
        this.plane = plane;
        keyTicks = window.keyTicks();
        side = plane.side();
        sideBits = Integer.numberOfTrailingZeros(side);
        this.map = map;
        root = square(map, 0, 0, 1 << Curve.BITS);
    }

    public RegionMap map() {
        return map;
    }

    /**
     * Every server that may own a path scoring at most the limit, in ascending order. The array may be shared, and must not be changed.
     *
     * @param riderCentre for the same epoch as the paths' keys
     */
    public int[] reached(long riderCentre, long limitDm) {
        int x = Plane.x(riderCentre);
        int y = Plane.y(riderCentre);
        return reached(x, x, y, y, limitDm);
    }

    /**
     * The same for a trail query. In each period of the key ticks, a path's point lies no further outside the box round the places
     * that it is compared with than its term. So its true mean lies within L / keyTicks of the mean box. Rounding that box's sides
     * and the radius down loses less than two decimetres, and the centre's own rounding only lowers it.
     *
     * @param trail the rider's places in the 2W ticks that end with {@code tick}
     */
    public int[] reached(long[] trail, long tick, long epoch, long limitDm) {
        int periods = keyTicks / window.period();
        long[] places = new long[trail.length];
        plane.locate(trail, trail.length, places);
        long[] sums = new long[4];
        int first = window.size() - (int) (tick - window.lastKeyTick(epoch)) - keyTicks;
        for (int from = first; from < first + keyTicks; from += window.period()) {
            int west = side;
            int east = 0;
            int south = side;
            int north = 0;
            for (int u = from; u < from + window.period() + window.size(); u++) {
                west = Math.min(west, Plane.x(places[u]));
                east = Math.max(east, Plane.x(places[u]));
                south = Math.min(south, Plane.y(places[u]));
                north = Math.max(north, Plane.y(places[u]));
            }
            sums[0] += west;
            sums[1] += east;
            sums[2] += south;
            sums[3] += north;
        }
        Arrays.setAll(sums, i -> sums[i] / Math.max(1, periods));
        return reached(sums[0], sums[1], sums[2], sums[3], limitDm);
    }

    private int[] reached(long west, long east, long south, long north, long limitDm) {
        // With no key ticks there is no lower bound.
        long radius = keyTicks == 0 ? side : Math.clamp(limitDm / keyTicks, 0, side) + PathKeys.ROUNDING_DM;
        int left = cell(west - radius);
        int right = cell(east + radius);
        int bottom = cell(south - radius);
        int top = cell(north + radius);
        int straddled = (left ^ right) | (bottom ^ top);
        Square square = root;
        while (square.quarters.length > 0 && straddled < square.side / 2) {
            int half = square.side / 2;
            square = square.quarters[((left & half) == 0 ? 0 : 1) + ((bottom & half) == 0 ? 0 : 2)];
        }
        return square.quarters.length == 0
                ? square.servers
                : collect(square, new Box(left, right, bottom, top), NOBODY);
    }

    private int cell(long coordinate) {
        return Curve.cell(Math.clamp(coordinate, 0, side - 1), sideBits);
    }

    private static int[] collect(Square square, Box box, int[] found) {
        if (square.quarters.length == 0 || box.holds(square)) {
            return union(found, square.servers);
        }
        int[] all = found;
        for (Square quarter : square.quarters) {
            if (!box.misses(quarter)) {
                all = collect(quarter, box, all);
            }
        }
        return all;
    }

    private static int[] union(int[] some, int[] others) {
        if (some.length == 0) {
            return others;
        }
        int[] all = some;
        for (int server : others) {
            int at = ~Arrays.binarySearch(all, server);
            if (at >= 0) {
                all = Arrays.copyOf(all, all.length + 1);
                System.arraycopy(all, at, all, at + 1, all.length - 1 - at);
                all[at] = server;
            }
        }
        return all;
    }

    private static Square square(RegionMap map, int x, int y, int side) {
        long keyCount = (long) side * side;
        long firstKey = Curve.key(x, y) & -keyCount;
        int firstRange = map.rangeOf(firstKey, 0);
        int lastRange = map.rangeOf(firstKey + keyCount - 1, Long.MAX_VALUE);
        int[] servers = Arrays.stream(map.owners(), firstRange, lastRange + 1)
                .distinct()
                .sorted()
                .toArray();
        Square[] quarters = new Square[servers.length > 1 && side > 1 ? 4 : 0];
        int half = side / 2;
        Arrays.setAll(quarters, i -> square(map, x + (i & 1) * half, y + (i >> 1) * half, half));
        return new Square(x, y, side, servers, quarters);
    }
}
