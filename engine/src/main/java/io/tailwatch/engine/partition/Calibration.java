package io.tailwatch.engine.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns how long each server takes for a unit of predicted cost, against the others. It learns slowly, as a sudden change is
 * more often in the work than in the machine. That is put down to the region's paths instead, so whoever takes some is not given too many.
 */
final class Calibration {
    /** The part of an error that one report corrects: little if it could be noise, more if it is far beyond that. */
    private static final double MIN_GAIN = 0.15;

    private static final double MAX_GAIN = 0.5;
    private static final double GAIN_PER_ERROR = 4;
    private static final double NOISE = 0.05;
    private static final double MAX_ERROR = 2;
    private static final double MAX_SLOWNESS = 5;

    /** A region's time may be this many times what was expected from noise alone, or from the first tick after a move. */
    private static final double LEAST_SURPRISE = 1.15;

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

    /** The profiles, each made as much dearer as its region has lately been slower than its cost and its server's speed explain. */
    Map<Integer, CostProfile> corrected(Map<Integer, CostProfile> profiles) {
        Map<Integer, Double> ratios = new TreeMap<>();
        profiles.forEach((server, profile) -> {
            if (profile.measuredNanos() > 0 && profile.predictedNanos() > 0) {
                ratios.put(server, (double) profile.measuredNanos() / expected(server, profile));
            }
        });
        double usual = ratios.values().stream()
                .sorted()
                .skip(Math.max(0, ratios.size() - 1) / 2)
                .findFirst()
                .orElse(1.0);
        Map<Integer, CostProfile> corrected = new TreeMap<>(profiles);
        corrected.replaceAll((server, profile) ->
                profile.times(Math.max(1, ratios.getOrDefault(server, usual) / usual / LEAST_SURPRISE)));
        return corrected;
    }

    private double expected(int server, CostProfile profile) {
        return (double) profile.predictedNanos() * slowness(server);
    }
}
