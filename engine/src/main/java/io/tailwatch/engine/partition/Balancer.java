package io.tailwatch.engine.partition;

import io.tailwatch.paths.RegionMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides the next region map from the regions' profiles. What it remembers between calls (where the cost lies, and how
 * fast each server is) is soon learnt again by a new one. One thread at a time.
 */
public final class Balancer {
    /** Nothing moves until a server is expected to be this far above the mean, so noise causes no moves. */
    static final double TOLERATED_STRAIN = 1.03;

    static final double URGENT_STRAIN = 1.15;

    /** A new map must remove this much overload, or a path too heavy for any server would be passed round for ever. */
    private static final double MIN_RELIEF = 0.02;

    private final CostPicture picture = new CostPicture();
    private final Calibration calibration = new Calibration();
    private final Map<Integer, Long> profiledTicks = new HashMap<>();

    /**
     * A map for these servers, numbered one above the current one, or nothing if that will do. When servers have only
     * been lost, their ranges are shared out and no other path moves.
     *
     * @param latest by server; any may be missing, already seen, or taken under an older map
     */
    public Optional<RegionMap> next(RegionMap current, Map<Integer, CostProfile> latest, int[] servers) {
        return next(current, latest, servers, TOLERATED_STRAIN);
    }

    /** The same, but with the same servers nothing moves until one's expected time is this many times the mean. */
    public Optional<RegionMap> next(
            RegionMap current, Map<Integer, CostProfile> latest, int[] servers, double toleratedStrain) {
        if (servers.length == 0) {
            throw new IllegalArgumentException("a map needs a server");
        }
        absorb(current, latest);
        Set<Integer> wanted = setOf(servers);
        Set<Integer> present = setOf(current.servers());
        int lost = (int)
                present.stream().filter(server -> !wanted.contains(server)).count();
        boolean joined = !present.containsAll(wanted);
        boolean allProfiled = profiledTicks.keySet().containsAll(present);
        if (lost == 0 && !joined && !allProfiled) {
            return Optional.empty();
        }
        IntPredicate guessFor = server -> !wanted.contains(server) || !profiledTicks.containsKey(server);
        MapBuilder draft = new MapBuilder(picture.under(current, guessFor), current, servers, calibration);
        if (lost > 0) {
            boolean guessed =
                    present.stream().anyMatch(server -> !wanted.contains(server) && !profiledTicks.containsKey(server));
            Inheritance.share(draft, lost, guessed);
        }
        profiledTicks.keySet().retainAll(wanted);
        calibration.keepOnly(wanted);
        if (joined) {
            new Leveller(draft).level();
        }
        boolean changed = lost > 0 || joined || rebalance(draft, toleratedStrain);
        return changed ? Optional.of(draft.toMap(current.number() + 1)) : Optional.empty();
    }

    /** The CPU time that a server takes for a unit of predicted cost, where about 1 is usual. */
    public double slowness(int server) {
        return calibration.slowness(server);
    }

    private void absorb(RegionMap current, Map<Integer, CostProfile> latest) {
        Map<Integer, CostProfile> fresh = new TreeMap<>(latest);
        fresh.entrySet()
                .removeIf(entry -> Objects.equals(
                        profiledTicks.get(entry.getKey()), entry.getValue().tick()));
        fresh.keySet().retainAll(setOf(current.servers()));
        // The profiles of one tick hold each path once between them, and replace what was known of their ranges.
        for (long tick : fresh.values().stream()
                .mapToLong(CostProfile::tick)
                .distinct()
                .sorted()
                .toArray()) {
            Map<Integer, CostProfile> round = new TreeMap<>(fresh);
            round.values().removeIf(profile -> profile.tick() != tick);
            round.forEach((server, profile) -> {
                picture.erase(profile.bounds().isEmpty() ? current.boundsOf(server) : profile.bounds());
                profiledTicks.put(server, tick);
            });
            round.values().forEach(picture::add);
        }
        calibration.learn(fresh);
    }

    private static boolean rebalance(MapBuilder draft, double toleratedStrain) {
        if (IntStream.range(0, draft.serverCount()).allMatch(server -> draft.strain(server) <= toleratedStrain)) {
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

    private static Set<Integer> setOf(int[] servers) {
        return IntStream.of(servers).boxed().collect(Collectors.toSet());
    }
}
