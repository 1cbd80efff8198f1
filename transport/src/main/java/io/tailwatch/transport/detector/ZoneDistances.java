package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far each zone is from this server: the shortest of the first round trips to any of its servers. Later ones do not count, so a
 * link that becomes slow is told from one that is long. See journal/three-sites.md. Written on one thread, and read on any.
 */
final class ZoneDistances {
    /** The few round trips to a server that is no neighbour are made when something is slow. */
    private static final int LEAST_SAMPLES = 20;

    /** About a minute's beats. Over months, a clock that slips would make some round trip seem short. */
    private static final int MOST_SAMPLES = 1_000;

    /** No tick is in time over more. */
    private static final long MOST_NANOS = 150 * MILLI;

    private record Shortest(long nanos, int samples) {}

    private final Map<String, Shortest> byZone = new ConcurrentHashMap<>();

    void add(String zone, long roundTripNanos) {
        Shortest known = byZone.getOrDefault(zone, new Shortest(MOST_NANOS, 0));
        // One that spans a suspend of this machine is negative.
        if (roundTripNanos >= 0 && known.samples < MOST_SAMPLES) {
            byZone.put(zone, new Shortest(Math.min(known.nanos, roundTripNanos), known.samples + 1));
        }
    }

    /** 0 until it has been measured. */
    long nanosTo(String zone) {
        Shortest known = byZone.get(zone);
        return known == null || known.samples < LEAST_SAMPLES ? 0 : known.nanos;
    }
}
