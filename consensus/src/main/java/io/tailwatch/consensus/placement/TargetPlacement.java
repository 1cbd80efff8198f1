package io.tailwatch.consensus.placement;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.consensus.Run;
import io.tailwatch.consensus.ShardRange;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@link Placement} for the servers that are available now. */
public final class TargetPlacement {
    /** See {@link Placement#of}. */
    private record Available(List<Integer> up, List<Integer> down) {}

    /** For so long after it came up, a server may be taking back a voter slot that it has lost. */
    private static final int RETURNING_MILLIS = 60_000;

    private final ClusterConfig config;
    private final Liveness liveness;
    private final Duration replaceAfter;
    private final Map<Integer, Long> upAt = new HashMap<>();
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private final Map<Integer, Long> deadAt = new HashMap<>();
    private volatile Set<Integer> dead = Set.of();
    private volatile Set<Integer> givenUp = Set.of();
    private volatile Set<Integer> returning = Set.of();
    private volatile List<Object> placedFor = List.of();
    private volatile Set<Integer> retiring = Set.of();
    private volatile Set<Integer> withoutRegion = Set.of();
    private volatile Set<Integer> countedOn = Set.of();
    private volatile KeptShards shards;
    private volatile Available placedOn;

    /** By the group of generation 0. A forgotten shard keeps its last. */
    private final Map<Integer, List<Integer>> groups = new ConcurrentHashMap<>();

    /** The count that {@link #groups} were placed for. */
    private volatile int replicas;

    /**
     * A server may be down for {@code replaceAfter} before its shards' replicas move. The control group's small one moves
     * after a third of that.
     */
    public TargetPlacement(ClusterConfig config, Liveness liveness, Duration replaceAfter) {
        this.config = config;
        this.liveness = liveness;
        this.replaceAfter = replaceAfter;
        shards = KeptShards.atFounding(config.shards());
        replicas = config.shardReplicas();
        placedOn =
                new Available(config.members().stream().map(Member::id).sorted().toList(), List.of());
        List<List<Integer>> founding = founding(config);
        IntStream.range(0, founding.size()).forEach(group -> groups.put(group, founding.get(group)));
    }

    /** New shards have their places once this returns. On the thread that refreshes. */
    public void keep(KeptShards kept) {
        kept.all().filter(range -> !shards.has(range.first())).forEach(this::placeShards);
        shards = kept;
    }

    private void placeShards(ShardRange range) {
        List<List<Integer>> placed = placesOf(range.count());
        range.shards().forEach(shard -> groups.put(Groups.of(shard, 0), placed.get(shard - range.first())));
    }

    private List<List<Integer>> placesOf(int count) {
        Available on = placedOn;
        return Placement.of(count, replicas, on.up(), on.down(), Zones.of(liveness.members()))
                .subList(1, 1 + count);
    }

    public static List<List<Integer>> founding(ClusterConfig config) {
        return Placement.of(
                config.shards(),
                config.shardReplicas(),
                config.members().stream().map(Member::id).sorted().toList(),
                List.of(),
                Zones.of(config.members()));
    }

    /** See {@link HostedGroups#place}. */
    public void place(Set<Integer> retiring, Set<Integer> withoutRegion) {
        this.retiring = retiring;
        this.withoutRegion = withoutRegion;
    }

    /** Whether a server that leads so many shards should give one to another. Every change of leader costs a little, so few do. */
    public boolean wantsLeadMoved(long leads, int to) {
        Map<Integer, Long> wanted = shards.current().stream()
                .flatMapToInt(ShardRange::shards)
                .mapToObj(shard -> of(Groups.of(shard, 0)))
                .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()));
        return !withoutRegion.contains(to) && leads > Collections.max(wanted.values());
    }

    /** How many a shard should have, if there are so many servers. */
    public int replicas() {
        return replicas;
    }

    /** The servers that should hold the group, with its leader first. All generations of a shard have the same. */
    public List<Integer> of(int group) {
        return groups.getOrDefault(group == Groups.CONTROL ? group : Groups.of(Groups.shardOf(group), 0), List.of());
    }

    /** See {@link HostedGroups#foundersFor}. Servers that stand in come from other zones if they can, and differ by shard. */
    public List<Run> foundersFor(int shard, IntFunction<OptionalLong> runOf) {
        return founders(shard, of(Groups.of(shard, 0)), runOf);
    }

    /** See {@link HostedGroups#foundersOfNewShards}. */
    public List<List<Run>> foundersOfNewShards(int count, IntFunction<OptionalLong> runOf) {
        List<List<Integer>> placed = placesOf(count);
        return IntStream.range(0, count)
                .mapToObj(index -> founders(index, placed.get(index), runOf))
                .toList();
    }

    private List<Run> founders(int shard, List<Integer> wanted, IntFunction<OptionalLong> runOf) {
        List<Run> able = new ArrayList<>();
        for (Member member : liveness.members()) {
            runOf.apply(member.id()).ifPresent(id -> able.add(new Run(member.id(), id)));
        }
        Collections.rotate(able, -shard);
        Zones zones = Zones.of(liveness.members());
        List<Run> founders = new ArrayList<>();
        while (founders.size() < replicas && !able.isEmpty()) {
            Run next = Collections.min(
                    able,
                    Comparator.<Run, Boolean>comparing(run -> !wanted.contains(run.server()))
                            .thenComparing(run -> !countsOn(run.server()))
                            .thenComparingLong(run -> founders.stream()
                                    .filter(other -> zones.same(other.server(), run.server()))
                                    .count()));
            able.remove(next);
            founders.add(next);
        }
        int majority = replicas / 2 + 1;
        if (founders.size() < Math.min(majority, liveness.members().size())) {
            return List.of();
        }
        // Two of three voters are a majority, so three would put a position on fewer disks than five promise.
        wanted.stream()
                .filter(server -> founders.stream().noneMatch(run -> run.server() == server))
                .findFirst()
                .filter(_ -> founders.size() / 2 + 1 < majority)
                .ifPresent(server -> founders.add(Run.absent(server)));
        return List.copyOf(founders);
    }

    /** Whether the placement takes the server for available, as it does for a while after it has gone down. */
    public boolean countsOn(int server) {
        return countedOn.contains(server);
    }

    /** Whether a group may stop counting on the server's return. */
    public boolean isDead(int server) {
        return dead.contains(server) && !liveness.isUp(server);
    }

    /** Whether it has been down for so long that its replicas move. */
    boolean isGivenUp(int server) {
        return givenUp.contains(server) && !liveness.isUp(server);
    }

    /** Whether it is retiring as well, so that no group should keep a slot for it. */
    public boolean isGoneForGood(int server) {
        return retiring.contains(server) && isGivenUp(server);
    }

    /** How long a shard waits for a replica before another takes its place. */
    public long replaceAfterMillis() {
        return replaceAfter.toMillis();
    }

    /** How long a voter may be silent before it counts as dead. */
    public long patienceMillis() {
        return replaceAfter.toMillis() / 3;
    }

    /** Whether the group could take one more voter, and should, without needing more of them for a majority. */
    public boolean hasFreeVoterSlot(int group, List<Integer> voters) {
        return voters.size() % 2 == 0 && voters.size() < of(group).size();
    }

    /** Whether it may have come back just now from an absence that cost it its voter slots. */
    public boolean isReturning(int server) {
        return returning.contains(server);
    }

    /** The server that is to have that voter slot at once, since it has just come back. */
    public Optional<Integer> returningTo(int group, List<Integer> voters, Predicate<Integer> answers) {
        return of(group).stream()
                .filter(server -> hasFreeVoterSlot(group, voters) && !voters.contains(server))
                .filter(server -> isReturning(server) && answers.test(server))
                .findFirst();
    }

    /** Whether a group with these voters is to gain or lose one. It may, until new zones or replicas have been taken in. */
    public boolean moves(int group, List<Integer> voters) {
        return !placedFor.contains(Zones.of(liveness.members()))
                || !placedFor.contains(liveness.memberList().shardReplicas(config))
                || voters.size() > of(group).size()
                || of(group).stream().anyMatch(server -> !voters.contains(server) && liveness.isUp(server));
    }

    public void refresh(long nowMillis) {
        MemberList list = liveness.memberList();
        List<Integer> members = list.members().stream().map(Member::id).toList();
        int count = list.shardReplicas(config);
        for (int server : members) {
            // Without a majority, this server cannot tell who is down.
            boolean up = liveness.isUp(server) || !liveness.hasMajority();
            note(upAt, server, up, nowMillis);
            note(heardAt, server, up || liveness.serves(server) || liveness.standsAside(server), nowMillis);
        }
        givenUp = those(members, server -> since(upAt, server, nowMillis) >= replaceAfter.toMillis());
        long soon = patienceMillis();
        // A silent process may only be cut off, and could vote again with no proof. One that has ended never can.
        dead = those(
                members, server -> since(heardAt, server, nowMillis) >= (liveness.hasEnded(server) ? soon / 4 : soon));
        dead.forEach(server -> deadAt.put(server, nowMillis));
        deadAt.values().removeIf(at -> nowMillis - at >= RETURNING_MILLIS);
        // Where each server is in every group, a voter slot can be nobody else's, though this one has not seen it lost.
        returning = Set.copyOf(members.size() <= count ? members : deadAt.keySet());

        List<Integer> staying =
                members.stream().filter(server -> !retiring.contains(server)).toList();
        Available forShards =
                available(staying, count, server -> since(upAt, server, nowMillis) < replaceAfter.toMillis());
        Available forControl = available(
                staying,
                count,
                server -> since(upAt, server, nowMillis) < replaceAfter.toMillis()
                        && since(heardAt, server, nowMillis) < soon);
        Zones zones = Zones.of(list.members());
        List<Object> placeFor = List.of(forShards, forControl, zones, count);
        if (!forControl.up().isEmpty() && !placedFor.equals(placeFor)) {
            replicas = count;
            placedOn = forShards;
            shards.all().forEach(this::placeShards);
            groups.put(
                    Groups.CONTROL,
                    Placement.of(0, count, forControl.up(), forControl.down(), zones)
                            .getFirst());

            countedOn = Set.copyOf(forShards.up());
            placedFor = placeFor;
        }
    }

    private static void note(Map<Integer, Long> lastAt, int server, boolean isSo, long nowMillis) {
        if (isSo || !lastAt.containsKey(server)) {
            lastAt.put(server, nowMillis);
        }
    }

    private static long since(Map<Integer, Long> lastAt, int server, long nowMillis) {
        return nowMillis - lastAt.getOrDefault(server, nowMillis);
    }

    private static Set<Integer> those(List<Integer> servers, Predicate<Integer> test) {
        return servers.stream().filter(test).collect(Collectors.toUnmodifiableSet());
    }

    private Available available(List<Integer> servers, int count, Predicate<Integer> isUp) {
        List<Integer> up = new ArrayList<>(servers.stream().filter(isUp).toList());
        List<Integer> drained = drained(up, count);
        up.removeAll(drained);
        return new Available(
                up,
                Stream.concat(drained.stream(), servers.stream().filter(isUp.negate()))
                        .toList());
    }

    /** As many of those that want no replicas as leaves a place for each of a shard's. Those that are well again come last. */
    private List<Integer> drained(List<Integer> up, int count) {
        Map<Integer, Drain> drains =
                up.stream().collect(Collectors.toMap(server -> server, server -> Drain.of(liveness, server)));
        return drains.entrySet().stream()
                .filter(server -> server.getValue().givesUp(Drain.Work.REPLICAS))
                .sorted(Comparator.<Map.Entry<Integer, Drain>, Boolean>comparing(
                                server -> server.getValue().cause() == Drain.Cause.NONE)
                        .thenComparing(Map.Entry::getKey))
                .map(Map.Entry::getKey)
                .limit(Math.max(0, up.size() - count))
                .toList();
    }
}
