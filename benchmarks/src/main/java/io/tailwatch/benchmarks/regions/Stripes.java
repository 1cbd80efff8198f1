package io.tailwatch.benchmarks.regions;

import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.engine.partition.CostProfile.Piece;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deals a spot out to all servers in thin stripes, so that whatever its cost does, it does to all alike. The balancer sees only the rest. It lost: see journal/following-a-spot.md. */
final class Stripes {
    /** A square of 128 cells a side. */
    private static final int SQUARE_BITS = 14;
    /** A square with this part of all cost is a spot. */
    private static final double LEAST_SHARE = 0.15;

    private static final int STRIPES_A_SERVER = 4;

    private final Map<Integer, CostProfile> profiles;
    private final Map<Long, List<Piece>> spots;

    Stripes(Map<Integer, CostProfile> profiles) {
        this.profiles = profiles;
        List<Piece> all = profiles.values().stream()
                .flatMap(profile -> profile.pieces().stream())
                .sorted(Comparator.comparing(Piece::start))
                .toList();
        spots = all.stream().collect(Collectors.groupingBy(Stripes::squareOf, TreeMap::new, Collectors.toList()));
        double least = LEAST_SHARE * costOf(all);
        spots.values().removeIf(pieces -> costOf(pieces) < least);
    }

    private static long squareOf(Piece piece) {
        return piece.start().key() >> SQUARE_BITS;
    }

    private static double costOf(List<Piece> pieces) {
        return pieces.stream().mapToDouble(Piece::cost).sum();
    }

    Map<Integer, CostProfile> rest() {
        Map<Integer, CostProfile> rest = new TreeMap<>(profiles);
        rest.replaceAll((_, profile) -> new CostProfile(
                profile.tick(),
                profile.pieces().stream()
                        .filter(piece -> !spots.containsKey(squareOf(piece)))
                        .toList(),
                spots.isEmpty() ? profile.measuredNanos() : 0));
        return rest;
    }

    RegionMap over(RegionMap map) {
        TreeMap<Cut, Integer> ownerFrom = new TreeMap<>();
        IntStream.range(0, map.owners().length).forEach(range -> ownerFrom.put(map.start(range), map.owners()[range]));
        int[] servers = map.servers();
        spots.forEach((square, pieces) -> {
            Cut end = new Cut((square + 1) << SQUARE_BITS, 0);
            ownerFrom.put(end, map.owner(end.key(), 0));
            ownerFrom.subMap(pieces.getFirst().start(), end).clear();
            double stripe = costOf(pieces) / (STRIPES_A_SERVER * servers.length);
            double dealt = 0;
            for (Piece piece : pieces) {
                ownerFrom.put(piece.start(), servers[(int) (dealt / stripe) % servers.length]);
                dealt += piece.cost();
            }
        });
        return RegionMap.of(map.number(), servers, ownerFrom.headMap(Cut.END, false));
    }
}
