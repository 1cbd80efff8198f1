package io.tailwatch.consensus.placement;

import io.tailwatch.transport.Zones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where replicas and leaders belong: a pure function of who is available, so every leader steers towards the same
 * placement without asking anyone.
 *
 * <p>It is built by replaying a history in which servers join in order of id, and then the unavailable ones
 * leave. Each step moves only what evenness needs, so one server more or less changes little else. Zones come before
 * evenness: a group's replicas are in as many zones as there are.
 */
public final class Placement {
    public static final int CONTROL_VOTERS = 5;

    /** Of the unused ids below a server's, only so many are replayed, or a large id would take minutes. */
    private static final int LONGEST_GAP = 32;

    /** Each shard's servers, leader first. */
    private final List<List<Integer>> shards = new ArrayList<>();

    private final List<Integer> servers = new ArrayList<>();
    private final int copies;

    /** By server, the lowest id in its zone. */
    private final int[] zoneOf;

    private Placement(int shardCount, int copies, int highest, Zones zones) {
        this.copies = copies;
        Map<String, Integer> firsts = new HashMap<>();
        zoneOf = IntStream.rangeClosed(0, highest)
                .map(server -> firsts.computeIfAbsent(zones.nameOf(server), _ -> server))
                .toArray();
        for (int shard = 0; shard < shardCount; shard++) {
            shards.add(new ArrayList<>());
        }
    }

    /**
     * Each group's servers, with its leader first.
     *
     * @param up the servers that should hold replicas, in order of id
     * @param down servers that hold replicas only where there are too few others
     */
    public static List<List<Integer>> of(int shards, int replicas, List<Integer> up, List<Integer> down, Zones zones) {
        List<Integer> all = Stream.concat(up.stream(), down.stream()).toList();
        int copies = Math.min(replicas, all.size());
        List<Integer> used = all.subList(0, Math.max(copies, up.size()));
        int highest = Collections.max(all);
        Placement placement = new Placement(shards, copies, highest, zones);
        int[] history = all.stream()
                .flatMapToInt(server -> IntStream.rangeClosed(Math.max(0, server - LONGEST_GAP), server))
                .distinct()
                .sorted()
                .toArray();
        for (int server : history) {
            placement.servers.add(server);
            placement.even();
        }
        for (int server : history) {
            if (!used.contains(server)) {
                placement.leave(server);
            }
        }
        placement.evenLeaders(up);

        List<List<Integer>> groups = new ArrayList<>();
        groups.add(placement.controlVoters(up, all));
        placement.shards.forEach(holders -> groups.add(List.copyOf(holders)));
        return groups;
    }

    /** The first servers that are up, taken from each zone in turn. Any three of four vouch for each other after a restart. */
    private List<Integer> controlVoters(List<Integer> up, List<Integer> all) {
        List<Integer> voters = new ArrayList<>();
        while (voters.size() < Math.min(CONTROL_VOTERS, all.size())) {
            voters.add(all.stream()
                    .filter(server -> !voters.contains(server))
                    .min(Comparator.<Integer, Boolean>comparing(server -> !up.contains(server))
                            .thenComparingInt(server -> inZoneOf(server, voters)))
                    .orElseThrow());
        }
        return List.copyOf(voters);
    }

    private int inZoneOf(int server, List<Integer> holders) {
        int count = 0;
        for (int holder : holders) {
            count += zoneOf[holder] == zoneOf[server] ? 1 : 0;
        }
        return count;
    }

    private void leave(Integer server) {
        servers.remove(/* element */ server);
        shards.forEach(holders -> holders.remove(/* element */ server));
        even();
    }

    private void even() {
        int[] load = new int[Collections.max(servers) + 1];
        shards.forEach(holders -> holders.forEach(server -> load[server]++));
        Comparator<Integer> byLoad = Comparator.comparingInt(server -> load[server]);
        int mostInZone = mostInZone();
        for (List<Integer> holders : shards) {
            // A new zone lowers the most that one may hold.
            for (Integer holder : holders.stream().sorted(byLoad.reversed()).toList()) {
                if (inZoneOf(holder, holders) > mostInZone) {
                    holders.remove(/* element */ holder);
                    load[holder]--;
                }
            }
            while (holders.size() < Math.min(copies, servers.size())) {
                int least = servers.stream()
                        .filter(s -> !holders.contains(s) && inZoneOf(s, holders) < mostInZone)
                        .min(byLoad)
                        .orElseThrow();
                holders.add(least);
                load[least]++;
            }
        }
        boolean moved = true;
        while (moved) {
            moved = moveToEmptier(load, mostInZone);
        }
        evenLeaders(servers);
    }

    /** The fewest replicas of a shard that one zone must be allowed. A small zone cannot take an even share of five. */
    private int mostInZone() {
        Collection<Long> sizes = servers.stream()
                .collect(Collectors.groupingBy(server -> zoneOf[server], Collectors.counting()))
                .values();
        return IntStream.rangeClosed(Math.ceilDiv(copies, sizes.size()), copies)
                .filter(most ->
                        sizes.stream().mapToLong(size -> Math.min(size, most)).sum()
                                >= Math.min(copies, servers.size()))
                .findFirst()
                .orElseThrow();
    }

    /** Moves one replica to a server that has at least two fewer, if the zones allow any such move. */
    private boolean moveToEmptier(int[] load, int mostInZone) {
        Comparator<Integer> byLoad = Comparator.comparingInt(server -> load[server]);
        List<Integer> emptiestFirst = servers.stream().sorted(byLoad).toList();
        for (int from : servers.stream().sorted(byLoad.reversed()).toList()) {
            List<List<Integer>> held =
                    shards.stream().filter(holders -> holders.contains(from)).toList();
            for (int to : emptiestFirst) {
                if (load[from] - load[to] <= 1) {
                    break;
                }
                // Rather a shard that the fuller server does not lead.
                Optional<List<Integer>> shard = held.stream()
                        .filter(h -> !h.contains(to) && (zoneOf[from] == zoneOf[to] || inZoneOf(to, h) < mostInZone))
                        .min(Comparator.<List<Integer>, Boolean>comparing(h -> h.getFirst() == from)
                                .thenComparingInt(h -> sharedWith(h, to)));
                if (shard.isPresent()) {
                    shard.get().set(shard.get().indexOf(from), to);
                    load[from]--;
                    load[to]++;
                    return true;
                }
            }
        }
        return false;
    }

    /** How many shards the server already shares with these; few means that its work spreads widely if it dies. */
    private int sharedWith(List<Integer> holders, int server) {
        return (int) shards.stream()
                .filter(other -> other.contains(server))
                .flatMap(List::stream)
                .filter(holders::contains)
                .count();
    }

    private void evenLeaders(List<Integer> able) {
        int[] led = new int[Collections.max(servers) + 1];
        for (List<Integer> holders : shards) {
            holders.sort(Comparator.comparing(server -> !able.contains(server)));
            led[holders.getFirst()]++;
        }
        boolean moved = true;
        while (moved) {
            moved = false;
            for (int server : able) {
                moved |= led[server] > 1 && shed(server, led[server] - 2, led, new HashSet<>(able));
            }
        }
    }

    /** Passes one lead along a chain of shards to a server that has at most {@code few}. */
    private boolean shed(int from, int few, int[] led, Set<Integer> unvisited) {
        unvisited.remove(from);
        for (boolean direct : new boolean[] {true, false}) {
            for (List<Integer> holders : shards) {
                for (int i = 1; holders.getFirst() == from && i < holders.size(); i++) {
                    int to = holders.get(i);
                    if (unvisited.contains(to) && (direct ? led[to] <= few : shed(to, few, led, unvisited))) {
                        Collections.swap(holders, 0, i);
                        led[from]--;
                        led[to]++;
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
