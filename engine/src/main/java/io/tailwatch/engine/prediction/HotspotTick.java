package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Where the members of a {@link Hotspot} were in one tick. They share a few <em>stretches</em>: edges, or 1.6 km of longer ones. */
final class HotspotTick {
    static final int OFFSET_BITS = 14;
    static final int LONGEST = (1 << OFFSET_BITS) - 1;

    /** With the room that lists keep for growing. */
    private static final int BYTES_PER_STRETCH = 160;

    /** By member: its stretch's number, above its offset there. */
    final IntArrayList places = new IntArrayList();

    /** Each stretch's first and last point. */
    final LongArrayList ends = new LongArrayList();

    /** By landmark, those points' readings. */
    final List<IntArrayList> readings =
            Stream.generate(IntArrayList::new).limit(LANDMARKS).toList();

    private final RoadIndex roads;
    private final Long2IntOpenHashMap stretches = new Long2IntOpenHashMap();

    HotspotTick(RoadIndex roads) {
        this.roads = roads;
        stretches.defaultReturnValue(Hotspot.NONE);
    }

    /** Takes the next member's point. */
    void add(long point) {
        int stretch = stretchOf(point);
        if (stretch == Hotspot.NONE) {
            stretch = stretches.size();
            long edgeEnd = Point.of(Point.edge(point), roads.graph().lengthDm(Point.edge(point)));
            long[] own = {point & ~LONGEST, Math.min(point | LONGEST, edgeEnd)};
            int[] read = new int[own.length * LANDMARKS];
            roads.landmarks().read(own, own.length, 0, read);
            stretches.put(own[0], stretch);
            ends.addElements(ends.size(), own);
            for (int i = 0; i < read.length; i++) {
                readings.get(i % LANDMARKS).add(read[i]);
            }
        }
        places.add(stretch << OFFSET_BITS | offsetOf(point));
    }

    /** Or {@link Hotspot#NONE}. */
    int stretchOf(long point) {
        return stretches.get(point & ~LONGEST);
    }

    static int offsetOf(long point) {
        return (int) point & LONGEST;
    }

    long bytes() {
        return (long) Integer.BYTES * places.elements().length + (long) BYTES_PER_STRETCH * stretches.size();
    }
}
