package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Landmarks;

/**
 * Floors for the head and tail terms that pairs lack, from their readings. When a crowd has just gathered or parted, thousands of keys
 * look alike, and only the ends tell the paths apart. Those are far from each other, so their exact terms are dear. One thread at a time.
 */
final class EndFloors {
    private static final int FETCHED = 16;

    private final PathStore paths;
    private final Landmarks landmarks;
    private final Prefetch prefetch = new Prefetch();
    private final int ends;
    private final int[] slots = new int[FETCHED];
    private final long[] points;
    private final int[] riderReadings;
    private final int[] readings;
    private final long[] terms;

    EndFloors(Indexes indexes) {
        paths = indexes.paths;
        landmarks = indexes.roads.landmarks();
        ends = indexes.horizon.window() - indexes.horizon.keyTicks();
        points = new long[FETCHED * ends];
        riderReadings = new int[ends * LANDMARKS];
        readings = new int[FETCHED * ends * LANDMARKS];
        terms = new long[ends];
    }

    /**
     * Takes off the list, from this place on, the pairs that score above the bar even by those floors. They keep the floors.
     *
     * @param ticksAhead 1 if the bar is for the next tick, and else 0
     */
    void thin(Forecast forecast, Listing due, int first, long bar, int ticksAhead) {
        if (ends == 0) {
            // A window of one tick is all key.
            return;
        }
        Pairs pairs = forecast.pairs;
        int head = forecast.index.head();
        // In a ring the head and the tail are next to each other.
        int from = paths.window() - head;
        forecast.question.rider.copy(from, ends, points, 0);
        landmarks.read(points, ends, 0, riderReadings);
        int kept = first;
        for (int done = first; done < due.size; done += FETCHED) {
            int count = Math.min(FETCHED, due.size - done);
            for (int i = 0; i < count; i++) {
                slots[i] = pairs.slot(due.pairs[done + i]);
            }
            readEnds(count, from);
            for (int i = 0; i < count; i++) {
                int pair = due.pairs[done + i];
                findTerms(i);
                long floor = pairs.keyAndHead(pair);
                long unread = 0;
                for (int tick = pairs.headRead(pair); tick < head; tick++) {
                    unread += terms[tick];
                }
                for (int tick = head + ticksAhead; tick < ends; tick++) {
                    floor += terms[tick];
                }
                if (floor + unread > bar) {
                    pairs.setEndFloors(pair, head, terms, head, ends - head, unread);
                } else {
                    due.pairs[kept++] = pair;
                }
            }
        }
        due.size = kept;
    }

    private void readEnds(int count, int from) {
        prefetch.keep(paths.touch(slots, count, from % paths.window(), (from + ends - 1) % paths.window()));
        long words = 0;
        for (int i = 0; i < count; i++) {
            paths.copy(slots[i], from, ends, points, i * ends);
            words += landmarks.touch(points[i * ends]) + landmarks.touch(points[(i + 1) * ends - 1]);
        }
        prefetch.keep(words);
        landmarks.read(points, count * ends, 0, readings);
    }

    private void findTerms(int path) {
        for (int tick = 0; tick < ends; tick++) {
            int widest = 0;
            for (int at = tick * LANDMARKS; at < (tick + 1) * LANDMARKS; at++) {
                widest = Math.max(widest, Math.abs(riderReadings[at] - readings[path * ends * LANDMARKS + at]));
            }
            terms[tick] = widest;
        }
    }
}
