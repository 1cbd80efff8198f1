package io.tailwatch.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Groups whose one voter is server 0, and which commit at once. */
public final class SoleVoter implements HostedGroups {
    public boolean leads;
    private final int groups;
    private List<Machine> machines = List.of();
    private IntFunction<Machine> newMachine = _ -> {
        throw new IllegalStateException("not started");
    };
    private long index;

    public SoleVoter(int self, int groups) {
        leads = self == 0;
        this.groups = leads ? groups : 0;
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        this.newMachine = newMachine;
        machines =
                new ArrayList<>(IntStream.range(0, groups).mapToObj(newMachine).toList());
    }

    /** The group goes on from an empty log, as when an operator accepts the loss of its disks. */
    public void loseAll(int group) {
        machines.set(group, newMachine.apply(group)).close();
    }

    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return CompletableFuture.completedFuture(machines.get(group).apply(++index, ByteBuffer.wrap(entry)));
    }

    @Override
    public boolean leads(int group) {
        return leads;
    }

    @Override
    public OptionalInt leader(int group) {
        return OptionalInt.of(0);
    }

    @Override
    public List<Integer> replicas(int group) {
        return List.of(0);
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
