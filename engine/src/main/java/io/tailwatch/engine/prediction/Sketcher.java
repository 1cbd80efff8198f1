package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;

/** Draws sketches of blocks of points, many blocks at a time. One thread at a time. */
final class Sketcher {
    private final Landmarks landmarks;
    private final Plane plane;
    private final Scale scale;
    private final long[] points;
    private final int[] sums;
    private final Prefetch prefetch = new Prefetch();

    Sketcher(RoadIndex roads, Scale scale, int mostBlocks) {
        landmarks = roads.landmarks();
        plane = roads.plane();
        this.scale = scale;
        points = new long[mostBlocks * scale.period()];
        sums = new int[mostBlocks * LANDMARKS];
    }

    /** Where the caller puts the blocks, one after another. */
    long[] points() {
        return points;
    }

    /** Takes in so many blocks. Each lies on few edges, and its first and last points bring most of them into the cache. */
    void read(int blocks) {
        long words = 0;
        for (int first = 0; first < blocks * scale.period(); first += scale.period()) {
            long last = points[first + scale.period() - 1];
            words += landmarks.touch(points[first]) + landmarks.touch(last);
            words += plane.locate(points[first]) + plane.locate(last);
        }
        prefetch.keep(words);
        landmarks.sum(points, blocks, scale.period(), scale.cap(), sums);
    }

    /** Writes a block's readings as one column of a sketch that has {@code step} of them. */
    void draw(int block, short[] sketch, int at, int step) {
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            sketch[at + landmark * step] = (short) (sums[block * LANDMARKS + landmark] >> scale.readingShift());
        }
    }

    /** The mean place of a block of one period, rounded down. */
    int place(int block) {
        int period = scale.period();
        long x = 0;
        long y = 0;
        for (int i = block * period; i < (block + 1) * period; i++) {
            long located = plane.locate(points[i]);
            x += Plane.x(located);
            y += Plane.y(located);
        }
        return Grid.place((int) (x >> scale.placeShift()) / period, (int) (y >> scale.placeShift()) / period);
    }
}
