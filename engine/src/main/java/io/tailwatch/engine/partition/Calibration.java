package io.tailwatch.engine.partition;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Learns how much CPU each server takes for a unit of predicted cost, against the others. A slow machine and a district
 * that the cost model underrates look the same here, and call for the same cure: less predicted cost on that server.
 */
final class Calibration {
    /** The part of an error that one report corrects: little if it could be noise, more if it is far beyond that. */
    private static final double MIN_GAIN = 0.08;

    private static final double MAX_GAIN = 0.6;
    private static final double GAIN_PER_ERROR = 5;

    /** The same work takes this much more or less time from one epoch to the next, with what else the cores are doing. */
    private static final double NOISE = 0.04;

    private static final double MAX_ERROR = 2;
    private static final double MAX_SLOWNESS = 5;

    /** A measurement is a mean over about the time of the last two profiles. */
    private static final int PROFILES_MEASURED = 2;

    /** In the time measured, the predicted cost lay between two bounds. Only a measurement outside them is news. */
    private record Evidence(int server, long tick, double measured, double least, double most) {
        double middle() {
            return (least + most) / 2;
        }
    }

    private final Map<Integer, Double> slowness = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, Double>> logErrorsByTick = new HashMap<>();
    private final Map<Integer, ArrayDeque<Long>> recentPredictions = new HashMap<>();

    double slowness(int server) {
        return slowness.getOrDefault(server, 1.0);
    }

    /** Takes profiles that it has not seen before. */
    void learn(Map<Integer, CostProfile> fresh) {
        List<Evidence> evidence = new ArrayList<>();
        fresh.forEach((server, profile) -> {
            ArrayDeque<Long> recent = recentPredictions.computeIfAbsent(server, _ -> new ArrayDeque<>());
            recent.add(profile.predictedNanos());
            if (recent.size() > PROFILES_MEASURED) {
                recent.remove();
            }
            if (profile.measuredNanos() > 0 && profile.predictedNanos() > 0) {
                evidence.add(new Evidence(
                        server,
                        profile.tick(),
                        profile.measuredNanos(),
                        Collections.min(recent),
                        Collections.max(recent)));
            }
        });
        double measured = evidence.stream().mapToDouble(Evidence::measured).sum();
        double expected = evidence.stream()
                .mapToDouble(each -> each.middle() * slowness(each.server))
                .sum();
        for (Evidence each : evidence) {
            double implied = each.measured * expected / measured / slowness(each.server);
            double error = Math.clamp(implied / Math.clamp(implied, each.least, each.most), 1 / MAX_ERROR, MAX_ERROR);
            // Fixed overheads swamp the time of a region with little to do, and a region with far too much to do is
            // slowed by its own size. Neither says much about how the server would do with a fair share.
            double share = each.middle() * slowness(each.server) * evidence.size() / expected;
            double trust = Math.pow(Math.min(share, 1 / share), 2);
            double logError = Math.log(error);
            double gain = Math.min(MAX_GAIN, MIN_GAIN + GAIN_PER_ERROR * Math.max(0, lasting(each, logError) - NOISE));
            double corrected = slowness(each.server) * Math.exp(logError * gain * trust);
            slowness.put(each.server, corrected);
        }
        // Only ratios matter. Without this they could all drift to a limit together, or away from a newcomer's 1.
        double usual = Math.exp(
                slowness.values().stream().mapToDouble(Math::log).average().orElse(0));
        slowness.replaceAll((_, value) -> Math.clamp(value / usual, 1 / MAX_SLOWNESS, MAX_SLOWNESS));
    }

    /**
     * How much of an error the newest measurement of other ticks showed too. One slow spell is no reason to move anything,
     * and two reports in a row both contain it.
     */
    private double lasting(Evidence evidence, double logError) {
        NavigableMap<Long, Double> byTick = logErrorsByTick.computeIfAbsent(evidence.server, _ -> new TreeMap<>());
        byTick.put(evidence.tick, logError);
        Map.Entry<Long, Double> earlier =
                byTick.floorEntry(evidence.tick - PROFILES_MEASURED * Cadence.TICKS_PER_REPORT);
        if (earlier == null) {
            return 0;
        }
        double before = earlier.getValue();
        byTick.headMap(earlier.getKey()).clear();
        return logError * before > 0 ? Math.min(Math.abs(logError), Math.abs(before)) : 0;
    }

    void keepOnly(Set<Integer> servers) {
        slowness.keySet().retainAll(servers);
        logErrorsByTick.keySet().retainAll(servers);
        recentPredictions.keySet().retainAll(servers);
    }
}
