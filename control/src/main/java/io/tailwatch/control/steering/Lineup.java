package io.tailwatch.control.steering;

import io.tailwatch.transport.Zones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deals servers out to teams as evenly as whole zones allow, and moves few. So the loss of a zone hits one team. */
final class Lineup {
    private final List<List<List<Integer>>> zonesByTeam;

    private Lineup(int teams) {
        zonesByTeam = IntStream.range(0, teams)
                .<List<List<Integer>>>mapToObj(_ -> new ArrayList<>())
                .toList();
    }

    /**
     * Gives each team's servers. A team gets none if there are too few zones.
     *
     * @param present the servers of the first teams. Those of a team beyond the count are free, as are those of none.
     */
    static List<List<Integer>> of(int count, List<List<Integer>> present, Collection<Integer> servers, Zones zones) {
        Lineup lineup = new Lineup(count);
        List<List<Integer>> teams = present.stream().limit(count).toList();
        List<List<Integer>> free = new ArrayList<>();
        for (List<Integer> zone : servers.stream()
                .collect(Collectors.groupingBy(zones::nameOf, TreeMap::new, Collectors.toList()))
                .values()) {
            IntStream.range(0, teams.size())
                    .boxed()
                    .filter(team -> shared(teams.get(team), zone) > 0)
                    .max(Comparator.comparingLong(team -> shared(teams.get(team), zone)))
                    .map(lineup.zonesByTeam::get)
                    .orElse(free)
                    .add(zone);
        }
        free.sort(Comparator.<List<Integer>>comparingInt(List::size).reversed());
        free.forEach(zone -> lineup.smallest().add(zone));
        lineup.even(teams.stream().flatMap(List::stream).toList());
        return lineup.zonesByTeam.stream()
                .map(team -> team.stream().flatMap(List::stream).sorted().toList())
                .toList();
    }

    private static long shared(List<Integer> some, List<Integer> others) {
        return some.stream().filter(others::contains).count();
    }

    private static int size(List<List<Integer>> team) {
        return team.stream().mapToInt(List::size).sum();
    }

    private List<List<Integer>> smallest() {
        return zonesByTeam.stream().min(Comparator.comparingInt(Lineup::size)).orElseThrow();
    }

    /** Of zones that serve equally well, one that has begun to move goes on. */
    private void even(List<Integer> placed) {
        record Move(List<List<Integer>> from, List<Integer> zone, int least) {}
        while (true) {
            List<List<Integer>> to = smallest();
            Move best = zonesByTeam.stream()
                    .flatMap(from -> from.stream()
                            .map(zone ->
                                    new Move(from, zone, Math.min(size(from) - zone.size(), size(to) + zone.size()))))
                    .filter(move -> move.least > size(to))
                    .max(Comparator.comparingInt(Move::least)
                            .thenComparingInt(move -> size(move.from))
                            .thenComparingLong(move -> move.zone.size() - shared(move.zone, placed))
                            .thenComparingInt(move -> move.zone.getLast()))
                    .orElse(null);
            if (best == null) {
                return;
            }
            best.from.remove(best.zone);
            to.add(best.zone);
        }
    }
}
