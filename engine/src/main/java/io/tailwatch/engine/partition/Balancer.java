package io.tailwatch.engine.partition;

import io.tailwatch.paths.RegionMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides the next region map from the regions' profiles. A new one soon learns each server's speed again. One thread at a time. */
public final class Balancer {
    /** Nothing moves until a server is expected to be this far above the mean, so noise causes no moves. */
    static final double TOLERATED_STRAIN = 1.03;

    static final double URGENT_STRAIN = 1.15;

    /** A server that is this many times as far below the mean calls for a new map too. */
    private static final double IDLENESS_PER_STRAIN = 10;

    /** A new map must remove this much overload, or a path too heavy for any server would be passed round for ever. */
    private static final double MIN_RELIEF = 0.02;

    private final Calibration calibration = new Calibration();

    /**
     * A map for these servers, numbered one above the current one, or nothing if that will do. When servers have only
     * been lost, their ranges are shared out and no other path moves. With the same servers, nothing moves until one's
     * expected time is the tolerated strain times the mean.
     *
     * @param profiles by server. Between them they have every path about once, though perhaps under an older map.
     */
    public Optional<RegionMap> next(
            RegionMap current, Map<Integer, CostProfile> profiles, int[] servers, double toleratedStrain) {
        calibration.learn(profiles);
        int[] joiners = IntStream.of(servers)
                .filter(server -> !current.includes(server))
                .toArray();
        IntStream.of(joiners).forEach(calibration::join);
        int lost = current.servers().length + joiners.length - servers.length;
        MapBuilder draft = new MapBuilder(profiles.values(), current, servers, calibration);
        if (lost > 0) {
            Inheritance.share(draft, lost);
        }
        if (joiners.length > 0) {
            new Leveller(draft).level();
        }
        boolean changed = lost > 0 || joiners.length > 0 || rebalance(draft, toleratedStrain);
        return changed ? Optional.of(draft.toMap(current.number() + 1)) : Optional.empty();
    }

    /** The time that a server takes for a unit of predicted cost, where about 1 is usual. */
    public double slowness(int server) {
        return calibration.slowness(server);
    }

    private static boolean rebalance(MapBuilder draft, double toleratedStrain) {
        double leastStrain = 1 - IDLENESS_PER_STRAIN * (toleratedStrain - 1);
        if (IntStream.range(0, draft.serverCount())
                .mapToDouble(draft::strain)
                .allMatch(strain -> strain >= leastStrain && strain <= toleratedStrain)) {
            return false;
        }
        double before = overload(draft);
        new Leveller(draft).level();
        return overload(draft) < before - MIN_RELIEF;
    }

    private static double overload(MapBuilder draft) {
        return IntStream.range(0, draft.serverCount())
                .mapToDouble(server -> Math.max(0, draft.strain(server) - 1))
                .sum();
    }
}
