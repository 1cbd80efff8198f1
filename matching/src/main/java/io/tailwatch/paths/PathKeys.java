package io.tailwatch.paths;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;

/**
 * Where a path lies, for the purpose of owning it. Thread-safe.
 *
 * <p>A path's centre is its mean position over the epoch's key ticks. It is taken as the mean of each period's mean,
 * so that a shard can work out a period once and use it in several epochs. Both means round down, so each coordinate
 * is at most the true mean and less than {@link #ROUNDING_DM} below it.
 */
public final class PathKeys {
    static final int ROUNDING_DM = 2;

    private final Window window;
    private final Plane plane;
    private final int sideBits;
    private final int period;
    private final int periods;

    public PathKeys(Window window, Plane plane) {
        this.window = window;
        this.plane = plane;
        sideBits = Integer.numberOfTrailingZeros(plane.side());
        period = window.period();
        periods = window.keyTicks() / period;
    }

    /**
     * The centre of a path, packed as {@link Plane#locate} packs a place.
     *
     * @param points its window at {@code tick}, oldest first
     * @param epoch the epoch of {@code tick} or of the tick after it
     */
    public long centre(long[] points, long tick, long epoch) {
        window.checkEpoch(tick, epoch);
        long[] places = points.clone();
        locate(places, 1, places.length);
        return centreOfPlaces(places, tick, epoch);
    }

    /** The same for an epoch whose last key ticks may be still to come, if the vehicle were to stay where it is. */
    public long expectedCentre(long[] points, long tick, long epoch) {
        int ahead = (int) Math.max(0, epoch - 1 - tick);
        long[] later = new long[points.length];
        Arrays.setAll(later, i -> points[Math.min(i + ahead, points.length - 1)]);
        return centre(later, tick + ahead, epoch);
    }

    public Window window() {
        return window;
    }

    /** A centre's place on the {@link Curve}. */
    public long key(long centre) {
        return Curve.key(Curve.cell(Plane.x(centre), sideBits), Curve.cell(Plane.y(centre), sideBits));
    }

    /**
     * Turns rows of points into places, leaving {@code Point.NONE} as it is. It goes down the columns, since neighbours in
     * a row are mostly on one edge, and the cache misses of different edges can overlap.
     */
    void locate(long[] rows, int count, int width) {
        for (int column = 0; column < width; column++) {
            for (int at = column; at < count * width; at += width) {
                rows[at] = rows[at] == Point.NONE ? Point.NONE : plane.locate(rows[at]);
            }
        }
    }

    /** Turns the points at these indexes into places. A loop of nothing else lets their cache misses overlap. */
    void locate(int[] indexes, long[] points) {
        for (int index : indexes) {
            points[index] = plane.locate(points[index]);
        }
    }

    private long centreOfPlaces(long[] places, long tick, long epoch) {
        int first = window.size() - 1 - (int) (tick - epoch) - periods * period;
        long x = 0;
        long y = 0;
        for (int i = 0; i < periods; i++) {
            long mean = periodMean(places, first + i * period);
            x += Plane.x(mean);
            y += Plane.y(mean);
        }
        return centreOfSums(x, y);
    }

    /** The keys of trips that start at these points, no earlier than the last key tick: every slot holds the point. */
    long[] keysOfNewTrips(long[] points) {
        long[] keys = points.clone();
        locate(keys, keys.length, 1);
        for (int i = 0; i < keys.length; i++) {
            keys[i] = key(periods == 0 ? 0 : keys[i]);
        }
        return keys;
    }

    /** The centre, given the sums of the periods' means. A window of one tick has no periods, and one centre. */
    long centreOfSums(long x, long y) {
        return periods == 0 ? 0 : mean(x, y, periods);
    }

    /** The mean of one period's places, of which the first is real; {@code Point.NONE} repeats a place. */
    long periodMean(long[] places, int from) {
        long x = 0;
        long y = 0;
        long place = 0;
        for (int i = from; i < from + period; i++) {
            place = places[i] == Point.NONE ? place : places[i];
            x += Plane.x(place);
            y += Plane.y(place);
        }
        return mean(x, y, period);
    }

    private static long mean(long x, long y, int count) {
        return (x / count) << 32 | (y / count);
    }
}
