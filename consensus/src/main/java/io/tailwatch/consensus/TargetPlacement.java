package io.tailwatch.consensus;

import io.tailwatch.consensus.HostedGroups.Spared;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The {@link Placement} for the servers that are available now. */
final class TargetPlacement {
    private final LocalServer local;
    private final Map<Integer, Long> upAt = new HashMap<>();
    private List<Object> placedFor = List.of();
    private volatile Spared spared = Spared.NONE;
    private volatile List<List<Integer>> groups;

    TargetPlacement(LocalServer local) {
        this.local = local;
        groups = founding(local.config());
    }

    static List<List<Integer>> founding(ClusterConfig config) {
        return Placement.of(
                config.shards(),
                config.members().stream().map(Member::id).sorted().toList(),
                List.of(),
                Zones.of(config.members()));
    }

    void spare(Spared servers) {
        spared = servers;
    }

    /** Whether a server that leads so many shards should give one to another. Every change of leader costs a little, so few do. */
    boolean wantsLeadMoved(int from, long leads, int to) {
        Map<Integer, Long> wanted =
                groups.stream().skip(1).collect(Collectors.groupingBy(List::getFirst, Collectors.counting()));
        return !spared.warmingUp().contains(to)
                && (spared.avoided().contains(from) || leads > Collections.max(wanted.values()));
    }

    /** The servers that should hold the group, with its leader first. */
    List<Integer> of(int group) {
        return groups.get(group);
    }

    void refresh() {
        long now = LocalServer.millis();
        List<Integer> up = new ArrayList<>();
        List<Integer> down = new ArrayList<>();
        for (int server : local.members()) {
            // Without a majority, this server cannot tell who is down.
            if (local.liveness().isUp(server) || !local.liveness().hasMajority()) {
                upAt.put(server, now);
            }
            long silent = now - upAt.computeIfAbsent(server, _ -> now);
            if (!spared.retiring().contains(server)) {
                (silent < local.tuning().replaceAfter().toMillis() ? up : down).add(server);
            }
        }
        List<Integer> unwanted = up.stream().filter(spared.avoided()::contains).toList();
        // Among three they keep their replicas, but give up the lead. Among more, all shards would crowd onto one.
        if (up.size() - unwanted.size() >= (up.size() > Placement.SHARD_REPLICAS ? Placement.SHARD_REPLICAS : 1)) {
            up.removeAll(unwanted);
            down.addAll(0, unwanted);
        }
        Zones zones = Zones.of(local.liveness().members());
        if (!up.isEmpty() && !placedFor.equals(List.of(up, down, zones))) {
            placedFor = List.of(up, down, zones);
            groups = Placement.of(local.config().shards(), up, down, zones);
        }
    }
}
