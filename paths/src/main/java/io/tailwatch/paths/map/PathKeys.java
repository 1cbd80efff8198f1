package io.tailwatch.paths.map;

import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.Plane;
import java.util.stream.LongStream;

/**
 * Where a path lies, for the purpose of owning it. Thread-safe.
 *
 * <p>A path's centre is its mean position over the epoch's key ticks. It is taken as the mean of each period's mean,
 * so that a shard can work out a period once and use it in several epochs. Both means round down, so each coordinate
 * is at most the true mean and less than {@link #ROUNDING_DM} below it.
 */
public final class PathKeys {
    static final int ROUNDING_DM = 2;

    private static final int SAMPLED_ROADS = 16_384;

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
     * @param epoch one whose key ticks lie in that window
     */
    public long centre(long[] points, long tick, long epoch) {
        window.checkEpoch(tick, epoch);
        int first = window.size() - 1 - (int) (tick - window.lastKeyTick(epoch)) - periods * period + 1;
        long x = 0;
        long y = 0;
        for (int i = 0; i < periods; i++) {
            long mean = periodMean(points, first + i * period);
            x += Plane.x(mean);
            y += Plane.y(mean);
        }
        return centreOfSums(x, y);
    }

    public Window window() {
        return window;
    }

    /** A centre's place on the {@link Curve}. */
    public long key(long centre) {
        return Curve.key(Curve.cell(Plane.x(centre), sideBits), Curve.cell(Plane.y(centre), sideBits));
    }

    /** The keys of a sample of the roads, sorted: a guess at where vehicles will be. */
    public long[] ofRoads(RoadGraph graph) {
        return LongStream.range(0, SAMPLED_ROADS)
                .map(i -> key(plane.locate(Point.of((int) (i * graph.edgeCount() / SAMPLED_ROADS), 0))))
                .sorted()
                .toArray();
    }

    public Plane plane() {
        return plane;
    }

    /** The key of a trip that starts at this place, no earlier than the last key tick: every slot holds its point. */
    public long keyOfNewTripAt(long place) {
        return key(periods == 0 ? 0 : place);
    }

    /** The centre, given the sums of the periods' means. A window of one tick has no periods, and one centre. */
    public long centreOfSums(long x, long y) {
        return periods == 0 ? 0 : mean(x, y, periods);
    }

    private long periodMean(long[] points, int from) {
        long x = 0;
        long y = 0;
        for (int i = from; i < from + period; i++) {
            long place = plane.locate(points[i]);
            x += Plane.x(place);
            y += Plane.y(place);
        }
        return mean(x, y, period);
    }

    public static long mean(long x, long y, int count) {
        return (x / count) << 32 | (y / count);
    }
}
