package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far each zone is from this server: about the shortest of the first round trips to any of its servers. Later ones do not count, so a
 * link that becomes slow is told from one that is long. See journal/three-sites.md. Written on one thread, and read on any.
 */
final class ZoneDistances {
    /** Round trips count by the shortest of each so many. The few to a server that is no neighbour are made when something is slow. */
    private static final int BATCH = 20;

    /** About a minute's beats. */
    private static final int MOST_BATCHES = 50;

    /** A suspend, or a leap of either clock, makes the round trips that span it seem short. So the shortest batches are ignored. */
    private static final int IGNORED_BATCHES = 4;

    /** No tick is in time over more. */
    private static final long MOST_NANOS = 150 * MILLI;

    private static final class Zone {
        private final List<Long> shortestOfBatches = new ArrayList<>();
        private long shortest = MOST_NANOS;
        private int samples;
        private volatile long nanos;

        void add(long roundTripNanos) {
            if (roundTripNanos < 0 || shortestOfBatches.size() == MOST_BATCHES) {
                return;
            }
            shortest = Math.min(shortest, roundTripNanos);
            if (++samples % BATCH == 0) {
                shortestOfBatches.add(shortest);
                Collections.sort(shortestOfBatches);
                nanos = shortestOfBatches.get(Math.min(IGNORED_BATCHES, (shortestOfBatches.size() - 1) / 2));
                shortest = MOST_NANOS;
            }
        }
    }

    private final Map<String, Zone> byName = new ConcurrentHashMap<>();

    void add(String zone, long roundTripNanos) {
        byName.computeIfAbsent(zone, _ -> new Zone()).add(roundTripNanos);
    }

    /** 0 until it has been measured. */
    long nanosTo(String zone) {
        Zone known = byName.get(zone);
        return known == null ? 0 : known.nanos;
    }
}
