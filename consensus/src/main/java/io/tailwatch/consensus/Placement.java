package io.tailwatch.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where replicas and leaders belong: a pure function of who is available, so every leader steers towards the same
 * layout without asking anyone.
 *
 * <p>The layout is built by replaying a history in which servers join in order of id, and then the unavailable ones
 * leave. Each step moves only what evenness needs, so one server more or less changes little else.
 */
final class Placement {
    static final int SHARD_REPLICAS = 3;

    /** Each shard's servers, leader first. */
    private final List<List<Integer>> shards = new ArrayList<>();

    private final List<Integer> servers = new ArrayList<>();
    private final int copies;

    private Placement(int shardCount, int copies) {
        this.copies = copies;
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
    static List<List<Integer>> of(int shards, List<Integer> up, List<Integer> down) {
        List<Integer> all = Stream.concat(up.stream(), down.stream()).toList();
        int copies = Math.min(SHARD_REPLICAS, all.size());
        List<Integer> used = all.subList(0, Math.max(copies, up.size()));
        Placement placement = new Placement(shards, copies);
        int highest = Collections.max(all);
        for (int server = 0; server <= highest; server++) {
            placement.servers.add(server);
            placement.even();
        }
        for (int server = 0; server <= highest; server++) {
            if (!used.contains(server)) {
                placement.leave(server);
            }
        }
        placement.evenLeaders(up);

        List<List<Integer>> layout = new ArrayList<>();
        layout.add(all.subList(0, all.size() >= 5 ? 5 : copies));
        placement.shards.forEach(holders -> layout.add(List.copyOf(holders)));
        return layout;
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
        for (List<Integer> holders : shards) {
            if (holders.size() < Math.min(copies, servers.size())) {
                int least = servers.stream()
                        .filter(s -> !holders.contains(s))
                        .min(byLoad)
                        .orElseThrow();
                holders.add(least);
                load[least]++;
            }
        }
        while (true) {
            int most = Collections.max(servers, byLoad);
            int least = Collections.min(servers, byLoad);
            if (load[most] - load[least] <= 1) {
                break;
            }
            // The fuller server has a shard that the other lacks. Rather one that it does not lead.
            List<Integer> holders = shards.stream()
                    .filter(h -> h.contains(most) && !h.contains(least))
                    .min(Comparator.<List<Integer>, Boolean>comparing(h -> h.getFirst() == most)
                            .thenComparingInt(h -> sharedWith(h, least)))
                    .orElseThrow();
            holders.set(holders.indexOf(most), least);
            load[most]--;
            load[least]++;
        }
        evenLeaders(servers);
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
