package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How far each server's searches are held back, against the others': see {@link Pace}. That is measured directly and says nothing of the paths, so a
 * large change can be followed at once. See journal/shares-by-time.md.
 */
final class Handicaps {
    /** Less has mostly passed by the time that a map starts, and the move then costs more than it saves. */
    private static final double SICK = 2;

    /** The others may be short of time while a server waits for its share. */
    private static final double MENDED = 1.4;

    private static final double USUAL_GAIN = 0.2;
    private static final double GAIN_WHEN_SICK = 0.8;
    private static final double GAIN_WHEN_MENDED = 0.5;

    private final Map<Integer, Double> learnt = new HashMap<>();

    /** 1 is usual. */
    double of(int server) {
        return learnt.getOrDefault(server, 1.0);
    }

    void forget(int server) {
        learnt.remove(server);
    }

    void raise(int server, double factor) {
        learnt.put(server, of(server) * factor);
    }

    /**
     * From reports that it has not seen before.
     *
     * @param lastinglyShort the servers that were cut short in the report before as well
     */
    void learn(Map<Integer, CostProfile> fresh, Set<Integer> lastinglyShort) {
        double usual = Calibration.median(
                fresh.values().stream().map(profile -> profile.pace().handicap()), 1);
        fresh.forEach((server, profile) -> {
            double error = profile.pace().handicap() / usual / of(server);
            if (error > SICK && lastinglyShort.contains(server)) {
                raise(server, Math.pow(error, GAIN_WHEN_SICK));
            } else if (error < 1 / MENDED && of(server) > MENDED) {
                raise(server, Math.pow(error, GAIN_WHEN_MENDED));
            } else {
                raise(server, Math.pow(Math.clamp(error, 1 / SICK, SICK), USUAL_GAIN));
            }
        });
    }
}
