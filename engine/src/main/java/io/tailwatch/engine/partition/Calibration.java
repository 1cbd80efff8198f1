package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns how long each server takes for a unit of predicted cost, against the others. A slow machine, one that is busy with
 * other work and a district that the cost model underrates look the same here, and call for the same cure: less cost on that server.
 */
final class Calibration {
    /** The part of an error that one report corrects: little if it could be noise, more if it is far beyond that. */
    private static final double MIN_GAIN = 0.1;

    private static final double MAX_GAIN = 0.6;
    private static final double GAIN_PER_ERROR = 4;
    private static final double NOISE = 0.05;
    private static final double MAX_ERROR = 2;
    private static final double MAX_SLOWNESS = 5;

    private final Map<Integer, Double> slowness = new HashMap<>();
    private final Map<Integer, Long> learntTicks = new HashMap<>();

    double slowness(int server) {
        return slowness.getOrDefault(server, 1.0);
    }

    /** What was learnt before it left may have been the fault that it left for. */
    void join(int server) {
        slowness.remove(server);
    }

    /** Takes each server's latest profile, which it may have seen before. */
    void learn(Map<Integer, CostProfile> latest) {
        Map<Integer, CostProfile> fresh = new TreeMap<>();
        latest.forEach((server, profile) -> {
            boolean isNew = !Long.valueOf(profile.tick()).equals(learntTicks.put(server, profile.tick()));
            if (isNew && profile.measuredNanos() > 0 && profile.predictedNanos() > 0) {
                fresh.put(server, profile);
            }
        });
        double measured =
                fresh.values().stream().mapToDouble(CostProfile::measuredNanos).sum();
        double expected = fresh.entrySet().stream()
                .mapToDouble(each -> expected(each.getKey(), each.getValue()))
                .sum();
        fresh.forEach((server, profile) -> {
            double part = expected(server, profile) / expected;
            double error =
                    Math.log(Math.clamp((double) profile.measuredNanos() / measured / part, 1 / MAX_ERROR, MAX_ERROR));
            // Fixed overheads swamp the time of a region with little to do, and a region with far too much to do is
            // cut short. Neither says much about how the server would do with a fair share.
            double share = part * fresh.size();
            double trust = Math.pow(Math.min(share, 1 / share), 2);
            double gain = Math.clamp(GAIN_PER_ERROR * (Math.abs(error) - NOISE), MIN_GAIN, MAX_GAIN);
            slowness.put(server, slowness(server) * Math.exp(error * gain * trust));
        });
        // Only ratios matter. Without this they could all drift to a limit together.
        slowness.keySet().retainAll(latest.keySet());
        double usual = Math.exp(
                slowness.values().stream().mapToDouble(Math::log).average().orElse(0));
        slowness.replaceAll((_, value) -> Math.clamp(value / usual, 1 / MAX_SLOWNESS, MAX_SLOWNESS));
    }

    private double expected(int server, CostProfile profile) {
        return (double) profile.predictedNanos() * slowness(server);
    }
}
