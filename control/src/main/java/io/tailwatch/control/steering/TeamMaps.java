package io.tailwatch.control.steering;

import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The maps with which a team begins, and with which teams become one. The balancer takes over from either. */
final class TeamMaps {
    private record Share(int server, int weight) {}

    private final NavigableMap<Cut, Double> costs = new TreeMap<>(Map.of(Cut.FIRST, 0.0));
    private final NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>();

    /** @param profiles have every path about once between them */
    private TeamMaps(Collection<CostProfile> profiles) {
        profiles.forEach(
                profile -> profile.pieces().forEach(piece -> costs.merge(piece.start(), piece.cost(), Double::sum)));
    }

    /** One range of equal cost for each server. */
    static RegionMap first(List<Integer> servers, Collection<CostProfile> profiles) {
        TeamMaps maps = new TeamMaps(profiles);
        maps.divide(
                maps.costs, servers.stream().map(server -> new Share(server, 1)).toList());
        return RegionMap.of(0, servers.stream().mapToInt(Integer::intValue).toArray(), maps.ownerFrom);
    }

    /**
     * Each server keeps a part of the region that it has, so no path is loaded and no query is cold. Every stretch of the curve is divided
     * among its owners by the sizes of their teams, which gives all servers an equal cost if each team's had.
     *
     * @param away servers that get nothing. Some team has none of them, and it takes less of the other stretches for having theirs alone.
     */
    static RegionMap merged(List<RegionMap> teams, Collection<Integer> away, Collection<CostProfile> profiles) {
        TeamMaps maps = new TeamMaps(profiles);
        NavigableSet<Cut> starts = new TreeSet<>();
        teams.forEach(map -> IntStream.range(0, map.owners().length).forEach(range -> starts.add(map.start(range))));
        starts.forEach(start -> maps.costs.putIfAbsent(start, 0.0));
        List<RegionMap> order = teams;
        for (Cut start : starts) {
            Cut end = starts.higher(start);
            maps.divide(
                    maps.costs.subMap(start, true, end == null ? Cut.END : end, false),
                    order.stream()
                            .map(map -> new Share(map.owner(start.key(), start.vehicle()), weight(map, away)))
                            .filter(share -> !away.contains(share.server))
                            .toList());
            // The last owner may then go on into the next stretch, which keeps the ranges few.
            order = order.reversed();
        }
        int[] servers = teams.stream()
                .flatMapToInt(map -> Arrays.stream(map.servers()))
                .filter(server -> !away.contains(server))
                .sorted()
                .toArray();
        return RegionMap.of(0, servers, maps.ownerFrom);
    }

    private static int weight(RegionMap team, Collection<Integer> away) {
        return Math.max(1, team.servers().length - (away.stream().anyMatch(team::includes) ? 0 : away.size()));
    }

    private void divide(NavigableMap<Cut, Double> pieces, List<Share> shares) {
        double unit = pieces.values().stream().mapToDouble(Double::doubleValue).sum()
                / shares.stream().mapToInt(Share::weight).sum();
        int taker = 0;
        double room = unit * shares.getFirst().weight;
        for (Map.Entry<Cut, Double> piece : pieces.entrySet()) {
            while (room < piece.getValue() / 2 && taker + 1 < shares.size()) {
                room += unit * shares.get(++taker).weight;
            }
            room -= piece.getValue();
            ownerFrom.put(piece.getKey(), shares.get(taker).server);
        }
    }
}
