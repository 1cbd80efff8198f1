package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;
import static io.tailwatch.roads.distance.Landmarks.SUMMARY;

import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;

/** Draws sketches of blocks of points, many blocks at a time. One thread at a time. */
final class Sketcher {
    private final Landmarks landmarks;
    private final Plane plane;
    private final Scale scale;
    private final long[] points;
    private final int[] summaries;
    private final Prefetch prefetch = new Prefetch();

    Sketcher(RoadIndex roads, Scale scale, int mostBlocks, int mostPoints) {
        landmarks = roads.landmarks();
        plane = roads.plane();
        this.scale = scale;
        points = new long[mostPoints];
        summaries = new int[mostBlocks * SUMMARY];
    }

    /** Where the caller puts the blocks, one after another. */
    long[] points() {
        return points;
    }

    /** A block's points lie on few edges, and its first and last points bring most of them into the cache. */
    void fetch(int blocks, int ticks, boolean placesToo) {
        long words = 0;
        for (int first = 0; first < blocks * ticks; first += ticks) {
            long last = points[first + ticks - 1];
            words += landmarks.touch(points[first]) + landmarks.touch(last);
            words += placesToo ? plane.locate(points[first]) + plane.locate(last) : 0;
        }
        prefetch.keep(words);
    }

    /** Takes in blocks that start at this point, and numbers them from 0. */
    void summarise(int from, int blocks, int ticks) {
        landmarks.summarise(points, from, blocks, ticks, scale.cap(), summaries);
    }

    /** Writes one column of a sketch that has {@code step} of them: the block's mean lanes, then its span. */
    void draw(int block, int ticks, short[] sketch, int at, int step) {
        int span = 0;
        for (int lane = 0; lane < LANES; lane++) {
            sketch[at + lane * step] = Scale.pack(scale.mean(summaries[block * SUMMARY + lane], ticks));
            span = Math.max(span, highest(block, lane) - lowest(block, lane));
        }
        sketch[at + LANES * step] = Scale.pack(span);
    }

    /** In units. */
    int lowest(int block, int lane) {
        return scale.units(summaries[block * SUMMARY + LANES + lane]);
    }

    int highest(int block, int lane) {
        return scale.units(summaries[block * SUMMARY + 2 * LANES + lane]);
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
