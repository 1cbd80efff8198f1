package io.tailwatch.engine.partition;

import io.tailwatch.paths.Cut;
import io.tailwatch.paths.RegionMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The predicted cost of the whole curve, pieced together from profiles. It is kept by place and not by server, so a
 * profile taken under an older map still tells what each region of the current one will cost.
 */
final class CostPicture {
    /** What lies between one cut and the next, counted as if it were all at the first. */
    record Piece(double cost, double paths) {
        static final Piece NOTHING = new Piece(0, 0);

        Piece plus(Piece other) {
            return new Piece(cost + other.cost, paths + other.paths);
        }
    }

    static final int GUESSED_PIECES = 64;

    private final TreeMap<Cut, Piece> pieces = new TreeMap<>();

    /** Adds a region's cost. Its neighbours' profiles may put cost in the same places. */
    void add(CostProfile profile) {
        for (int i = 0; i < profile.costs().length; i++) {
            pieces.merge(
                    new Cut(profile.keys()[i], profile.vehicles()[i]),
                    new Piece(profile.costs()[i], profile.paths()[i]),
                    Piece::plus);
        }
    }

    /** Forgets what lay in these ranges. */
    void erase(List<Cut> bounds) {
        for (int i = 0; i < bounds.size(); i += 2) {
            pieces.subMap(bounds.get(i), bounds.get(i + 1)).clear();
        }
    }

    /**
     * The pieces, with one at the start of each of the map's ranges. A region to guess for that has no known cost is
     * given the mean of those that have, spread evenly along its ranges.
     */
    NavigableMap<Cut, Piece> under(RegionMap map, IntPredicate guessFor) {
        TreeMap<Cut, Piece> all = new TreeMap<>(pieces);
        Map<Integer, Double> costByServer = new HashMap<>();
        pieces.forEach((start, piece) -> {
            if (piece.cost > 0) {
                costByServer.merge(map.owner(start.key(), start.vehicle()), piece.cost, Double::sum);
            }
        });
        double mean = costByServer.values().stream()
                .mapToDouble(cost -> cost)
                .average()
                .orElse(1);
        for (int server : map.servers()) {
            if (guessFor.test(server) && !costByServer.containsKey(server)) {
                spread(mean, map.boundsOf(server), all);
            }
        }
        for (int range = 0; range < map.owners().length; range++) {
            all.putIfAbsent(map.start(range), Piece.NOTHING);
        }
        return all;
    }

    private static void spread(double cost, List<Cut> bounds, Map<Cut, Piece> into) {
        Set<Cut> starts = new HashSet<>();
        for (int i = 0; i < bounds.size(); i += 2) {
            Cut from = bounds.get(i);
            long keys = bounds.get(i + 1).key() - from.key();
            for (int piece = 0; piece < GUESSED_PIECES; piece++) {
                long key = from.key() + keys * piece / GUESSED_PIECES;
                starts.add(key == from.key() ? from : new Cut(key, 0));
            }
        }
        starts.forEach(start -> into.put(start, new Piece(cost / starts.size(), 1)));
    }
}
