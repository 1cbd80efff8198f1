package io.tailwatch.consensus;

import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** The {@link Placement} for the servers that are available now. */
final class TargetPlacement {
    private final int shards;
    private final Liveness liveness;
    private final Duration replaceAfter;
    private final Map<Integer, Long> upAt = new HashMap<>();
    private volatile List<Object> placedFor = List.of();
    private volatile Set<Integer> retiring = Set.of();
    private volatile Set<Integer> withoutRegion = Set.of();
    private volatile Set<Integer> countedOn = Set.of();
    private volatile List<List<Integer>> groups;

    /** @param replaceAfter how long a server may be down before its replicas move */
    TargetPlacement(ClusterConfig config, Liveness liveness, Duration replaceAfter) {
        this.liveness = liveness;
        this.replaceAfter = replaceAfter;
        shards = config.shards();
        groups = founding(config);
    }

    static List<List<Integer>> founding(ClusterConfig config) {
        return Placement.of(
                config.shards(),
                config.members().stream().map(Member::id).sorted().toList(),
                List.of(),
                Zones.of(config.members()));
    }

    /** See {@link HostedGroups#place}. */
    void place(Set<Integer> retiring, Set<Integer> withoutRegion) {
        this.retiring = retiring;
        this.withoutRegion = withoutRegion;
    }

    /** Whether a server that leads so many shards should give one to another. Every change of leader costs a little, so few do. */
    boolean wantsLeadMoved(long leads, int to) {
        Map<Integer, Long> wanted =
                groups.stream().skip(1).collect(Collectors.groupingBy(List::getFirst, Collectors.counting()));
        return !withoutRegion.contains(to) && leads > Collections.max(wanted.values());
    }

    /** The servers that should hold the group, with its leader first. All generations of a shard have the same. */
    List<Integer> of(int group) {
        return groups.get(group == Groups.CONTROL ? 0 : 1 + Groups.shardOf(group));
    }

    /** See {@link HostedGroups#foundersFor}. Servers that stand in come from other zones if they can, and differ by shard. */
    List<Run> foundersFor(int shard, IntFunction<OptionalLong> runOf) {
        List<Integer> wanted = of(Groups.of(shard, 0));
        List<Run> able = new ArrayList<>();
        for (Member member : liveness.members()) {
            runOf.apply(member.id()).ifPresent(id -> able.add(new Run(member.id(), id)));
        }
        Collections.rotate(able, -shard);
        Zones zones = Zones.of(liveness.members());
        List<Run> founders = new ArrayList<>();
        while (founders.size() < Placement.SHARD_REPLICAS && !able.isEmpty()) {
            Set<String> taken =
                    founders.stream().map(run -> zones.nameOf(run.server())).collect(Collectors.toSet());
            Run next = Collections.min(
                    able,
                    Comparator.<Run, Boolean>comparing(run -> !wanted.contains(run.server()))
                            .thenComparing(run -> !countsOn(run.server()))
                            .thenComparing(run -> taken.contains(zones.nameOf(run.server()))));
            able.remove(next);
            founders.add(next);
        }
        return List.copyOf(founders);
    }

    /** Whether the placement takes the server for available, as it does for a while after it has gone down. */
    boolean countsOn(int server) {
        return countedOn.contains(server);
    }

    /** Whether a group with these voters is to gain or lose one. It may, until new zones have been taken in. */
    boolean moves(int group, List<Integer> voters) {
        return !placedFor.contains(Zones.of(liveness.members()))
                || voters.size() > of(group).size()
                || of(group).stream().anyMatch(server -> !voters.contains(server) && liveness.isUp(server));
    }

    void refresh(long nowMillis) {
        List<Integer> up = new ArrayList<>();
        List<Integer> down = new ArrayList<>();
        for (Member member : liveness.members()) {
            int server = member.id();
            // Without a majority, this server cannot tell who is down.
            if (liveness.isUp(server) || !liveness.hasMajority()) {
                upAt.put(server, nowMillis);
            }
            long silent = nowMillis - upAt.computeIfAbsent(server, _ -> nowMillis);
            if (!retiring.contains(server)) {
                (silent < replaceAfter.toMillis() ? up : down).add(server);
            }
        }
        List<Integer> drained = drained(up);
        up.removeAll(drained);
        down.addAll(0, drained);
        Zones zones = Zones.of(liveness.members());
        if (!up.isEmpty() && !placedFor.equals(List.of(up, down, zones))) {
            groups = Placement.of(shards, up, down, zones);
            countedOn = Set.copyOf(up);
            placedFor = List.of(up, down, zones);
        }
    }

    /** As many of those that want no replicas as leaves a place for each of a shard's. Those that are well again come last. */
    private List<Integer> drained(List<Integer> up) {
        Map<Integer, Drain> drains =
                up.stream().collect(Collectors.toMap(server -> server, server -> Drain.of(liveness, server)));
        return drains.entrySet().stream()
                .filter(server -> server.getValue().givesUp(Drain.Work.REPLICAS))
                .sorted(Comparator.<Map.Entry<Integer, Drain>, Boolean>comparing(
                                server -> server.getValue().cause() == Drain.Cause.NONE)
                        .thenComparing(Map.Entry::getKey))
                .map(Map.Entry::getKey)
                .limit(Math.max(0, up.size() - Placement.SHARD_REPLICAS))
                .toList();
    }
}
