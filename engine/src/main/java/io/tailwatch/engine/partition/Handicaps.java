package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * How far each server's searches are held back, against the others': see {@link Pace}. That is measured directly and says nothing of the paths, so a
 * large change can be followed at once. See journal/shares-by-time.md.
 */
final class Handicaps {
    /** Healthy servers differ by this factor from one report to the next. */
    private static final double NOISE = 1.3;

    private static final double GAIN_FOR_NOISE = 0.15;
    private static final double GAIN_FOR_A_RISE = 0.8;

    /** A server that is given too much again loses results, and one that waits for its share seldom does. */
    private static final double GAIN_FOR_A_FALL = 0.4;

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
            // Single reports are far off now and then, so a rise must be costing results, and a fall must undo one.
            double gain = GAIN_FOR_NOISE;
            if (error > NOISE && profile.isCutShort()) {
                gain = GAIN_FOR_A_RISE;
            } else if (error < 1 / NOISE && of(server) > NOISE) {
                gain = GAIN_FOR_A_FALL;
            }
            raise(server, Math.pow(error, gain));
        });
    }
}
