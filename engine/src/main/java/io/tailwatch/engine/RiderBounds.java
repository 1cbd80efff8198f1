package io.tailwatch.engine;

import static io.tailwatch.engine.BoxTree.FAN_OUT;
import static io.tailwatch.engine.BoxTree.PANEL;
import static io.tailwatch.roads.distance.Landmarks.LANES;

import java.util.Arrays;

/** A rider's window, in the forms in which its lanes are compared with the {@link Forest}'s. One thread at a time. */
final class RiderBounds {
    private static final int MOST_PLACES = 8;

    /** Oldest first. */
    final long[] points;

    private final PathStore paths;
    private final CoarseLanes lanes;
    private final CoarseLanes.Reader reader;
    private final Stays stays;
    private final short[] trace;
    private final short[] summary;
    private final short[] gaps = new short[FAN_OUT];

    // Panels repeat each lane for every child of a node. There is one for each block, and one for each place.
    private final short[] blockPanels;
    private final short[] placePanels = new short[MOST_PLACES * PANEL];

    // By place: the number of ticks there, and their lanes' sums.
    private final int[] ticks = new int[MOST_PLACES];
    private final int[] sums = new int[MOST_PLACES * LANES];
    private int places;

    RiderBounds(CoarseLanes lanes, PathStore paths) {
        this.paths = paths;
        this.lanes = lanes;
        reader = lanes.new Reader(lanes.window);
        points = reader.points;
        stays = new Stays(lanes, MOST_PLACES);
        stays.reserve(1);
        trace = new short[lanes.traceSize()];
        summary = new short[lanes.summarySize()];
        blockPanels = new short[lanes.blocks * PANEL];
    }

    private void draw(Rider rider) {
        rider.copy(0, points.length, points, 0);
        reader.draw(paths.tick(), trace, 0, summary, 0);
    }

    void take(Rider rider) {
        draw(rider);
        findPlaces();
        for (int row = 0; row < places * LANES; row++) {
            repeat((short) (sums[row] / ticks[row / LANES]), placePanels, row);
        }
        for (int row = 0; row < lanes.blocks * LANES; row++) {
            repeat(summary[row], blockPanels, row);
        }
    }

    private static void repeat(short value, short[] panels, int row) {
        Arrays.fill(panels, row * FAN_OUT, (row + 1) * FAN_OUT, value);
    }

    private void findPlaces() {
        stays.draw(0, trace, 0);
        Arrays.fill(ticks, 0);
        Arrays.fill(sums, 0);
        places = 0;
        for (int tick = 0; tick < points.length; tick++) {
            int place = 0;
            while (!stays.has(place, tick)) {
                place++;
            }
            places = Math.max(places, place + 1);
            ticks[place]++;
            for (int lane = 0; lane < LANES; lane++) {
                sums[place * LANES + lane] += trace[lane * lanes.ringSize + tick];
            }
        }
    }

    private boolean apart(int tick, int other) {
        int widest = 0;
        for (int at = 0; at < trace.length; at += lanes.ringSize) {
            widest = Math.max(widest, Math.abs(trace[at + tick] - trace[at + other]));
        }
        return widest > lanes.leap;
    }

    /** Whether this rider leaps from any point to the next. */
    boolean leaps(Rider rider) {
        draw(rider);
        long tick = paths.tick();
        for (int age = 1; age < points.length; age++) {
            if (apart(lanes.placeOf(tick - age), lanes.placeOf(tick - age + 1))) {
                return true;
            }
        }
        return false;
    }

    /**
     * For each child of a node, a floor for a vehicle parked in its box. Over a place's ticks the distances sum to at least
     * their number times the gap from their mean, and rounding the mean down widens that by less than one unit.
     */
    void parkedFloors(BoxTree tree, int level, int node, long[] floors) {
        Arrays.fill(floors, -points.length);
        for (int place = 0; place < places; place++) {
            tree.gaps(level, node, placePanels, place * PANEL, gaps);
            for (int child = 0; child < FAN_OUT; child++) {
                floors[child] += ticks[place] * gaps[child];
            }
        }
        for (int child = 0; child < FAN_OUT; child++) {
            floors[child] = lanes.floorOfTicks(floors[child]);
        }
    }

    /** For each child of a node, a floor for a path whose summary is in its box. */
    void summaryFloors(BoxTree tree, int level, int node, long[] floors) {
        tree.gaps(level, node, blockPanels, 0, gaps);
        for (int child = 0; child < FAN_OUT; child++) {
            floors[child] = lanes.floorOfBlocks(Short.toUnsignedInt(gaps[child]));
        }
    }

    int places() {
        return places;
    }

    long staysFloor(Stays others, int row) {
        return others.floor(row, stays, places);
    }

    /** A floor for the path with this trace. */
    long traceFloor(short[] traces, int at) {
        return lanes.floorOfTicks(LaneGaps.BEST.between(trace, traces, at, lanes.ringSize));
    }
}
