package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * The part of its share that a server gets after it has joined. Its code may be cold and its replicas behind, so it begins with little, and gets
 * more with each report that shows it keeping up. See journal/shares-by-time.md.
 */
final class SlowStart {
    /** Of a tick, on a usual server. A returned one has needed five times as long. */
    private static final double FIRST_TIME = 0.1;

    private static final double LEAST_PART = 0.15;
    private static final double GROWTH = 2;

    private final Map<Integer, Double> parts = new HashMap<>();
    private final double tickNanos;

    SlowStart(double tickNanos) {
        this.tickNanos = tickNanos;
    }

    double part(int server) {
        return parts.getOrDefault(server, 1.0);
    }

    void begin(int server, double usualNanos) {
        parts.put(server, Math.clamp(FIRST_TIME * tickNanos / usualNanos, LEAST_PART, 1));
    }

    void note(int server, CostProfile fresh) {
        if (fresh.measuredNanos() > 0 && !fresh.isCutShort()) {
            parts.put(server, Math.min(1, GROWTH * part(server)));
        }
    }
}
