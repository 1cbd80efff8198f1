package io.tailwatch.engine.partition;

import io.tailwatch.paths.map.RegionMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Decides the next region map from the regions' profiles. A new one soon learns each server's speed again. One thread at a time. */
public final class Balancer {
    /** For regions that have all the time they need, as on the manual clock. */
    public static final Duration ENDLESS_TICK = Duration.ofDays(1);

    /** Nothing moves until a server is expected to be this far above the mean, so noise causes no moves. */
    static final double TOLERATED_STRAIN = 1.03;

    static final double URGENT_STRAIN = 1.15;

    /** A server that has less than this calls for a new map too, but not for an urgent one. */
    private static final double IDLE_STRAIN = 0.8;

    /** A new map must remove this much overload, or a path too heavy for any server would be passed round for ever. */
    private static final double MIN_RELIEF = 0.02;

    /** Regions differ by this much from one epoch to the next under any map, so less is levelled only if it holds up a tick. */
    private static final double PASSING_STRAIN = 1.1;

    /** The part of a tick by which the busiest server may then be behind the mean. */
    private static final double TOLERATED_DELAY = 0.025;

    /** More would not be fetched in time by a server that turns out slow, and would then hold up a tick. Their shards work for them too. */
    private static final double GAINED_PATHS_A_SECOND = 150_000;

    private final Calibration calibration;
    private final double tickNanos;
    private final IntToLongFunction pathRoom;

    public Balancer() {
        this(ENDLESS_TICK);
    }

    /** No server is given more in one map than it can load in the pauses between ticks of this length. */
    public Balancer(Duration tick) {
        this(tick, _ -> Long.MAX_VALUE);
    }

    /** Nor is a server given more paths than its room, as far as the profiles tell and another has any. */
    public Balancer(Duration tick, IntToLongFunction pathRoom) {
        tickNanos = (double) tick.toNanos();
        calibration = new Calibration(tickNanos);
        this.pathRoom = pathRoom;
    }

    /**
     * A map for these servers, numbered one above the current one, or nothing if that will do. When servers have only
     * been lost, their ranges are shared out and no other path moves. With the same servers, nothing moves until one's
     * expected time is the tolerated strain times the mean. An urgent map goes by predicted cost and handicaps alone: the CPU times before it include the last map's loading, so each
     * map would call for the next.
     *
     * @param profiles by server. Between them they have every path about once, though perhaps under an older map.
     */
    public Optional<RegionMap> next(
            RegionMap current, Map<Integer, CostProfile> profiles, int[] servers, double toleratedStrain) {
        boolean byCostAlone = toleratedStrain >= URGENT_STRAIN && Arrays.equals(servers, current.servers());
        calibration.learn(profiles, !byCostAlone);
        int[] joiners = IntStream.of(servers)
                .filter(server -> !current.includes(server))
                .toArray();
        IntStream.of(joiners).forEach(joiner -> calibration.join(joiner, profiles.values()));
        int lost = current.servers().length + joiners.length - servers.length;
        Map<Integer, CostProfile> corrected = byCostAlone ? profiles : calibration.corrected(profiles);
        MapBuilder builder = new MapBuilder(
                corrected, current, servers, calibration, new Loading(corrected, calibration, tickNanos), pathRoom);
        if (lost > 0) {
            RangeReassignment.share(builder, lost);
        }
        if (joiners.length > 0) {
            new Leveller(builder).level();
        }
        boolean changed = lost > 0 || joiners.length > 0 || rebalance(builder, toleratedStrain, profiles);
        builder.spill();
        return changed ? Optional.of(builder.toMap(current.number() + 1)) : Optional.empty();
    }

    /** The time that a server takes for a unit of predicted cost, where about 1 is usual. */
    public double slowness(int server) {
        return calibration.slowness(server);
    }

    private boolean rebalance(MapBuilder builder, double toleratedStrain, Map<Integer, CostProfile> profiles) {
        double mostStrain = Math.max(toleratedStrain, harmlessStrain(profiles));
        double leastStrain = toleratedStrain < URGENT_STRAIN ? IDLE_STRAIN : 0;
        if (IntStream.range(0, builder.serverCount())
                .mapToDouble(builder::strain)
                .allMatch(strain -> strain >= leastStrain && strain <= mostStrain)) {
            return false;
        }
        double before = overload(builder);
        builder.gainAtMost(GAINED_PATHS_A_SECOND * tickNanos / 1e9);
        new Leveller(builder).level();
        return overload(builder) < before - MIN_RELIEF;
    }

    /** Endless ticks follow each other at the pace of the busiest server, so there all strain counts. */
    private double harmlessStrain(Map<Integer, CostProfile> profiles) {
        double meanNanos = profiles.values().stream()
                .mapToLong(CostProfile::measuredNanos)
                .average()
                .orElse(0);
        return tickNanos >= (double) ENDLESS_TICK.toNanos()
                ? 1
                : Math.min(PASSING_STRAIN, 1 + TOLERATED_DELAY * tickNanos / meanNanos);
    }

    private static double overload(MapBuilder builder) {
        return IntStream.range(0, builder.serverCount())
                .mapToDouble(server -> Math.max(0, builder.strain(server) - 1))
                .sum();
    }
}
