package io.tailwatch.engine.prediction;

import static io.tailwatch.engine.prediction.HotspotRoads.ELSEWHERE;
import static io.tailwatch.engine.prediction.HotspotRoads.OFFSET_BITS;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the members of a {@link Hotspot} were in one tick: each on its {@link HotspotRoads roads}, or else a <em>stray</em>, of which only
 * the readings are kept. Before they met and after they parted, all are strays.
 */
final class HotspotTick {
    static final int MOST_BYTES_PER_MEMBER = Integer.BYTES * (2 + LANDMARKS);

    /** A stretch that so many members are on at once becomes one of the hotspot's. */
    private static final int SHARING = 3;

    /** The members are together while one in so many is on the hotspot's roads. */
    private static final int TOGETHER = 2;

    private static final int SETUP_NANOS = 300;

    /** By member: its stretch's number, above its offset there. It is 0 for a stray. */
    final IntArrayList places = new IntArrayList();

    /** Their numbers as members, in order. */
    final IntArrayList strays = new IntArrayList();

    /** By landmark and stray. */
    final List<IntArrayList> readings =
            Stream.generate(IntArrayList::new).limit(LANDMARKS).toList();

    private final HotspotRoads roads;
    private final Landmarks landmarks;

    HotspotTick(HotspotRoads roads, Landmarks landmarks) {
        this.roads = roads;
        this.landmarks = landmarks;
    }

    /** Takes the next members' points, which are {@link Point#NONE} for those that have been removed. */
    void addAll(long[] points) {
        int onRoads = places.size() - strays.size();
        for (long point : points) {
            onRoads += roads.stretchOf(point) == ELSEWHERE ? 0 : 1;
        }
        // A few that pass the spot's place at other times would have every rider measure its way there.
        boolean together = TOGETHER * onRoads >= places.size() + points.length;
        if (together) {
            addSharedStretches(points);
        }
        LongArrayList astray = new LongArrayList();
        for (long point : points) {
            int stretch = together ? roads.stretchOf(point) : ELSEWHERE;
            if (stretch == ELSEWHERE && !(together && point == Point.NONE)) {
                strays.add(places.size());
                astray.add(Math.max(0, point));
            }
            places.add(stretch == ELSEWHERE ? 0 : stretch << OFFSET_BITS | HotspotRoads.offsetOf(point));
        }
        int[] read = new int[astray.size() * LANDMARKS];
        landmarks.read(astray.elements(), astray.size(), 0, read);
        for (int i = 0; i < read.length; i++) {
            readings.get(i % LANDMARKS).add(read[i]);
        }
    }

    private void addSharedStretches(long[] points) {
        Long2IntOpenHashMap sharing = new Long2IntOpenHashMap();
        for (long point : points) {
            if (point != Point.NONE
                    && roads.stretchOf(point) == ELSEWHERE
                    && sharing.addTo(HotspotRoads.firstOf(point), 1) == SHARING - 1) {
                roads.add(point);
            }
        }
    }

    /** Whether any member is on the hotspot's roads. */
    boolean isTogether() {
        return strays.size() < places.size();
    }

    /** How many strays come before this member. */
    int straysBefore(int member) {
        int found = IntArrays.binarySearch(strays.elements(), 0, strays.size(), member);
        return found < 0 ? ~found : found;
    }

    /** Takes each member's new number, which is {@link Hotspot#NONE} to drop it. Their order stays. */
    void renumber(int[] numbers) {
        int kept = 0;
        for (int member = 0; member < places.size(); member++) {
            if (numbers[member] != Hotspot.NONE) {
                places.set(kept++, places.getInt(member));
            }
        }
        places.size(kept);
        for (IntArrayList ofStrays : readings) {
            kept = 0;
            for (int stray = 0; stray < strays.size(); stray++) {
                if (numbers[strays.getInt(stray)] != Hotspot.NONE) {
                    ofStrays.set(kept++, ofStrays.getInt(stray));
                }
            }
            ofStrays.size(kept);
        }
        strays.replaceAll((int member) -> numbers[member]);
        strays.removeIf((int member) -> member == Hotspot.NONE);
    }

    /** About what it takes to add this tick to a tally. */
    long tallyNanos() {
        return SETUP_NANOS + (isTogether() ? places.size() * 2L / 3 : 0) + 2L * strays.size();
    }

    long bytes() {
        return Integer.BYTES * (places.elements().length + (1L + LANDMARKS) * strays.elements().length);
    }
}
