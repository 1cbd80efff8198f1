package io.tailwatch.benchmarks.matching;

import io.tailwatch.paths.PathSink;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;

/** Holds back a random share of a load's points, to amend it with. */
final class Stragglers {
    private final double share;
    private final SplittableRandom random = new SplittableRandom(1);
    private final IntArrayList slots = new IntArrayList();
    private final LongArrayList points = new LongArrayList();

    Stragglers(double share) {
        this.share = share;
    }

    /** Returns the points that are on time. */
    synchronized long[] holdBack(int[] appended, long[] all, int count) {
        if (share == 0) {
            return all;
        }
        long[] onTime = all.clone();
        for (int i = 0; i < count; i++) {
            if (all[i] != Point.NONE && random.nextDouble() < share) {
                slots.add(appended[i]);
                points.add(all[i]);
                onTime[i] = Point.NONE;
            }
        }
        return onTime;
    }

    synchronized void deliver(PathSink sink) {
        sink.amend(slots.elements(), points.elements(), slots.size());
        slots.clear();
        points.clear();
    }
}
