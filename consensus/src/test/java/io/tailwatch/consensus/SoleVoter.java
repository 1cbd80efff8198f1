package io.tailwatch.consensus;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Groups whose one voter is server 0, and which commit at once. */
public final class SoleVoter implements HostedGroups {
    /** Groups that have no leader, and no replica that answers. */
    public final Set<Integer> leaderless;

    /** Whether a group without a leader still has its replica. */
    public final AtomicBoolean replicasSurvive;

    /** Groups that this server is taken to lead, and does not. */
    public final Set<Integer> deposed = new HashSet<>();

    public boolean leads;
    public final Set<Integer> replaying = new HashSet<>();
    public final Set<Integer> moving = new HashSet<>();
    public List<Run> founders = List.of();
    private final int groups;
    private final Map<Integer, Machine> machines = new HashMap<>();
    private IntFunction<Machine> newMachine = _ -> {
        throw new IllegalStateException("not started");
    };
    private long index;

    public SoleVoter(int self, int groups) {
        this(self, groups, new HashSet<>(), new AtomicBoolean());
    }

    private SoleVoter(int self, int groups, Set<Integer> leaderless, AtomicBoolean replicasSurvive) {
        this.replicasSurvive = replicasSurvive;
        leads = self == 0;
        this.groups = leads ? groups : 0;
        this.leaderless = leaderless;
    }

    /** The same groups, on another server. */
    public SoleVoter seenFrom(int server) {
        return new SoleVoter(server, groups, leaderless, replicasSurvive);
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        this.newMachine = newMachine;
        IntStream.range(0, groups).forEach(group -> machines.put(group, newMachine.apply(group)));
    }

    @Override
    public void host(KeptShards shards, Map<Integer, List<Run>> foundersByGroup) {
        if (groups > 0) {
            foundersByGroup.keySet().forEach(group -> machines.computeIfAbsent(group, newMachine::apply));
        }
    }

    /** The group goes on from an empty log, as when an operator accepts the loss of its disks. */
    public void loseAll(int group) {
        Objects.requireNonNull(machines.put(group, newMachine.apply(group))).close();
    }

    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return CompletableFuture.completedFuture(
                Objects.requireNonNull(machines.get(group)).apply(++index, ByteBuffer.wrap(entry)));
    }

    @Override
    public boolean leads(int group) {
        return leads && !leaderless.contains(group) && !deposed.contains(group);
    }

    @Override
    public OptionalInt leader(int group) {
        return leaderless.contains(group) ? OptionalInt.empty() : OptionalInt.of(0);
    }

    @Override
    public boolean isReplaying(int group) {
        return replaying.contains(group);
    }

    @Override
    public List<Run> foundersFor(int shard) {
        return founders;
    }

    @Override
    public List<Integer> replicas(int group) {
        return leaderless.contains(group) && !replicasSurvive.get() ? List.of() : List.of(0);
    }

    @Override
    public boolean hasQuorum(int group) {
        return true;
    }

    @Override
    public List<String> problems() {
        return List.of();
    }

    @Override
    public void place(Set<Integer> retiring, Set<Integer> withoutRegion) {}

    @Override
    public List<Integer> voters(int group) {
        return List.of(0);
    }

    @Override
    public boolean hasVotersToMove(int group) {
        return moving.contains(group);
    }

    @Override
    public boolean diskFails() {
        return false;
    }

    @Override
    public long diskWaitMillis() {
        return 0;
    }

    @Override
    public boolean holdsReplicas(int server) {
        return server == 0;
    }

    @Override
    public List<Integer> absentFrom(int group) {
        return List.of();
    }

    @Override
    public boolean ready() {
        return true;
    }
}
