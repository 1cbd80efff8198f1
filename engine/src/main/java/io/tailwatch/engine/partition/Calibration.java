package io.tailwatch.engine.partition;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Learns how long each server takes for a unit of predicted cost, against the others: its {@link Handicaps handicap}, times the CPU time that it needs.
 * It learns that slowly, as a sudden change is more often in the work than in the machine. That is put down to the region's paths instead, so whoever
 * takes some is not given too many.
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

    /** A region that was cut short, beside others that were not, is taken to need at least this many times their time. */
    private static final double LEAST_SHORTFALL = 1.2;

    private final Map<Integer, Double> cpuTimes = new HashMap<>();
    private final Map<Integer, Long> learntTicks = new HashMap<>();
    private final Set<Integer> wereCutShort = new HashSet<>();
    private final Handicaps handicaps = new Handicaps();
    private final SlowStart slowStart;

    Calibration(double tickNanos) {
        slowStart = new SlowStart(tickNanos);
    }

    double slowness(int server) {
        return Math.clamp(cpuTime(server) * handicaps.of(server), 1 / MAX_SLOWNESS, MAX_SLOWNESS);
    }

    /** What its share goes by. */
    double trustedSpeed(int server) {
        return Math.min(1 / slowness(server), slowStart.part(server) < 1 ? slowStart.part(server) : MAX_SLOWNESS);
    }

    private double cpuTime(int server) {
        return cpuTimes.getOrDefault(server, 1.0);
    }

    /** What was learnt before it left may have been the fault that it left for. */
    void join(int server, Collection<CostProfile> others) {
        cpuTimes.remove(server);
        handicaps.forget(server);
        slowStart.begin(
                server,
                median(
                        others.stream()
                                .filter(profile -> profile.predictedNanos() > 0 && profile.measuredNanos() > 0)
                                .map(profile -> (double) profile.measuredNanos()),
                        0));
    }

    /**
     * Takes each server's latest profile, which it may have seen before.
     *
     * @param withCpuTimes false if those include the loading of a map
     */
    void learn(Map<Integer, CostProfile> latest, boolean withCpuTimes) {
        Map<Integer, CostProfile> fresh = new TreeMap<>();
        latest.forEach((server, profile) -> {
            boolean isNew = !Long.valueOf(profile.tick()).equals(learntTicks.put(server, profile.tick()));
            if (isNew && profile.predictedNanos() > 0) {
                fresh.put(server, profile);
            }
        });
        Set<Integer> lastinglyShort = noteCutShort(fresh);
        handicaps.learn(fresh, lastinglyShort);
        fresh.forEach(slowStart::note);
        cpuTimes.keySet().retainAll(latest.keySet());
        if (withCpuTimes) {
            learnCpuTimes(wholeAndTimed(fresh));
            relieve(fresh, lastinglyShort);
        }
    }

    /** Gives those that were cut short in two reports running. One says little, since a move or a recovery does that to its takers. */
    private Set<Integer> noteCutShort(Map<Integer, CostProfile> fresh) {
        Set<Integer> lasting = new HashSet<>();
        fresh.forEach((server, profile) -> {
            if (!profile.isCutShort()) {
                wereCutShort.remove(server);
            } else if (!wereCutShort.add(server)) {
                lasting.add(server);
            }
        });
        return lasting;
    }

    private void learnCpuTimes(Map<Integer, CostProfile> fresh) {
        double measured =
                fresh.values().stream().mapToDouble(Calibration::cpuNanos).sum();
        double expected = fresh.entrySet().stream()
                .mapToDouble(each -> expectedCpu(each.getKey(), each.getValue()))
                .sum();
        double usualTime = usualTime(fresh);
        fresh.forEach((server, profile) -> {
            double part = expectedCpu(server, profile) / expected;
            double error = Math.log(Math.clamp(cpuNanos(profile) / measured / part, 1 / MAX_ERROR, MAX_ERROR));
            // Fixed overheads swamp the time of a region with little to do, and a region with far too much to do is
            // cut short. Neither says much about how the server would do with a fair share.
            double share = expectedTime(server, profile) / usualTime;
            double trust = Math.pow(Math.min(share, 1 / share), 2);
            double gain = Math.clamp(GAIN_PER_ERROR * (Math.abs(error) - NOISE), MIN_GAIN, MAX_GAIN);
            cpuTimes.put(server, cpuTime(server) * Math.exp(error * gain * trust));
        });
        // Only ratios matter. Without this they could all drift to a limit together.
        double usual = Math.exp(
                cpuTimes.values().stream().mapToDouble(Math::log).average().orElse(0));
        cpuTimes.replaceAll((_, value) -> Math.clamp(value / usual, 1 / MAX_SLOWNESS, MAX_SLOWNESS));
    }

    /** A region that is cut short takes no longer than the others, however much it lacks. */
    private void relieve(Map<Integer, CostProfile> fresh, Set<Integer> lastinglyShort) {
        double least = LEAST_SHORTFALL * usualTime(fresh);
        fresh.forEach((server, profile) -> {
            if (lastinglyShort.contains(server)) {
                double most = Math.max(1, MAX_SLOWNESS / slowness(server));
                handicaps.raise(server, Math.clamp(least / expectedTime(server, profile), 1, most));
            }
        });
    }

    /** Of the regions that have time for all of their work; 0 if there are none. */
    private double usualTime(Map<Integer, CostProfile> profiles) {
        return median(
                profiles.entrySet().stream()
                        .filter(each -> !each.getValue().isCutShort())
                        .map(each -> expectedTime(each.getKey(), each.getValue())),
                0);
    }

    private static Map<Integer, CostProfile> wholeAndTimed(Map<Integer, CostProfile> profiles) {
        Map<Integer, CostProfile> timed = new TreeMap<>(profiles);
        timed.values()
                .removeIf(profile ->
                        profile.isCutShort() || profile.measuredNanos() == 0 || profile.predictedNanos() == 0);
        return timed;
    }

    /** The profiles, each made as much dearer as its region has lately been slower than its cost and its server's speed explain. */
    Map<Integer, CostProfile> corrected(Map<Integer, CostProfile> profiles) {
        double usual = median(
                wholeAndTimed(profiles).entrySet().stream().map(each -> surprise(each.getKey(), each.getValue())),
                Double.POSITIVE_INFINITY);
        Map<Integer, CostProfile> corrected = new TreeMap<>(profiles);
        corrected.replaceAll(
                (server, profile) -> profile.times(Math.max(1, surprise(server, profile) / usual / LEAST_SURPRISE)));
        return corrected;
    }

    /** The lower one. */
    static double median(Stream<Double> values, double ofNone) {
        List<Double> sorted = values.sorted().toList();
        return sorted.isEmpty() ? ofNone : sorted.get((sorted.size() - 1) / 2);
    }

    private static double cpuNanos(CostProfile profile) {
        return (double) profile.measuredNanos() / profile.pace().stretch();
    }

    private double surprise(int server, CostProfile profile) {
        return profile.predictedNanos() == 0 ? 0 : cpuNanos(profile) / expectedCpu(server, profile);
    }

    private double expectedTime(int server, CostProfile profile) {
        return (double) profile.predictedNanos() * slowness(server);
    }

    private double expectedCpu(int server, CostProfile profile) {
        return (double) profile.predictedNanos() * cpuTime(server);
    }
}
