package io.tailwatch.benchmarks.regions;

import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The way of taking over a region that lost; see journal/own-results-first.md. Every path is also loaded and indexed by the server that would
 * inherit it, which therefore sends no probe for it. Only the queries start cold: warm ones would mean doing all matching twice.
 *
 * @param heirs the second holder of each place
 */
record SecondHolders(RegionMap map, RegionMap heirs) implements Holding {
    private static final int MOST_HEIRS = 8;

    /** The servers that follow an owner get equal parts of its roads, so that a small change of the map is a small change of heirs. */
    static SecondHolders of(RegionMap map, long[] roadKeys) {
        int[] servers = map.servers();
        int parts = Math.min(MOST_HEIRS, servers.length - 1);
        TreeMap<Cut, Integer> heirFrom = new TreeMap<>();
        for (int i = 0; i < servers.length; i++) {
            int owner = servers[i];
            Cut[] places = Stream.concat(starts(map), Arrays.stream(roadKeys).mapToObj(key -> new Cut(key, 0)))
                    .filter(place -> map.owner(place.key(), place.vehicle()) == owner)
                    .sorted()
                    .toArray(Cut[]::new);
            for (int at = 0; at < places.length; at++) {
                heirFrom.put(places[at], servers[(i + 1 + at * parts / places.length) % servers.length]);
            }
        }
        return new SecondHolders(map, RegionMap.of(map.number(), servers, heirFrom));
    }

    @Override
    public RegionMap seenBy(int server) {
        return choose(map.servers(), (owner, heir) -> heir == server && map.includes(server) ? heir : owner);
    }

    /** No survivor has anything to load. New second holders come with the next map. */
    SecondHolders without(int lost) {
        int[] survivors =
                Arrays.stream(map.servers()).filter(server -> server != lost).toArray();
        return new SecondHolders(
                choose(survivors, (owner, heir) -> owner == lost ? heir : owner).renumbered(map.number() + 1), heirs);
    }

    private RegionMap choose(int[] servers, IntBinaryOperator ofOwnerAndHeir) {
        TreeMap<Cut, Integer> from = new TreeMap<>();
        Stream.concat(starts(map), starts(heirs))
                .forEach(cut -> from.put(
                        cut,
                        ofOwnerAndHeir.applyAsInt(
                                map.owner(cut.key(), cut.vehicle()), heirs.owner(cut.key(), cut.vehicle()))));
        return RegionMap.of(map.number(), servers, from);
    }

    private static Stream<Cut> starts(RegionMap map) {
        return IntStream.range(0, map.owners().length).mapToObj(map::start);
    }
}
