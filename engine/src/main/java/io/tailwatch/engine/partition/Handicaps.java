package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * How far each server's searches are held back, against the others': see {@link Pace}. That is measured directly and says nothing of the paths, so a
 * large change can be followed at once. See journal/shares-by-time.md.
 */
final class Handicaps {
    /** Less has mostly passed by the time that a map starts, and the move then costs more than it saves. */
    private static final double SICK = 2;

    private static final double USUAL_GAIN = 0.2;
    private static final double GAIN_WHEN_SICK = 0.8;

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

    /** From reports that it has not seen before. */
    void learn(Map<Integer, CostProfile> fresh) {
        double usual = Calibration.median(
                fresh.values().stream().map(profile -> profile.pace().handicap()), 1);
        fresh.forEach((server, profile) -> {
            double error = profile.pace().handicap() / usual / of(server);
            double gain = error > SICK && profile.isCutShort() ? GAIN_WHEN_SICK : USUAL_GAIN;
            raise(server, Math.pow(error, gain));
        });
    }
}
