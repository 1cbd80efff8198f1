package io.tailwatch.matching;

import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;

/** Sums lanes and places over blocks of points, many blocks at a time. One thread at a time. */
final class Sketcher {
    private final Landmarks landmarks;
    private final Plane plane;
    private final int period;
    private final long[] points;
    private final int[] laneSums;
    private final Prefetch prefetch = new Prefetch();

    Sketcher(RoadIndex roads, int period, int maxBlocks) {
        landmarks = roads.landmarks();
        plane = roads.plane();
        this.period = period;
        points = new long[maxBlocks * period];
        laneSums = new int[maxBlocks * Landmarks.LANES];
    }

    /** Where the caller puts the blocks, one after another. */
    long[] points() {
        return points;
    }

    void sum(int blocks) {
        // A block's points lie on few edges, and its first and last points bring most of them into the cache.
        long words = 0;
        for (int first = 0; first < blocks * period; first += period) {
            long last = points[first + period - 1];
            words += landmarks.touch(points[first])
                    + landmarks.touch(last)
                    + plane.locate(points[first])
                    + plane.locate(last);
        }
        prefetch.keep(words);
        landmarks.sum(points, blocks, period, laneSums);
    }

    int laneSum(int block, int lane) {
        return laneSums[block * Landmarks.LANES + lane];
    }

    /** A block's mean place, in units of {@code 2^shift} decimetres, rounded down. */
    int place(int block, int shift) {
        long x = 0;
        long y = 0;
        for (int i = block * period; i < (block + 1) * period; i++) {
            long located = plane.locate(points[i]);
            x += Plane.x(located);
            y += Plane.y(located);
        }
        return Grid.place((int) (x >> shift) / period, (int) (y >> shift) / period);
    }
}
