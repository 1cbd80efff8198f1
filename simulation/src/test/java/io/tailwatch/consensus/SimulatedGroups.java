package io.tailwatch.consensus;

import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The groups as one process sees them. It learns of other leaders as a real one does, from their heartbeats. */
final class SimulatedGroups implements HostedGroups {
    final Jvm jvm;
    final Liveness liveness;
    final SimulatedLoop thread;

    /** The groups that it believes it leads. */
    final Map<Integer, Reign> reigns = new TreeMap<>();

    private final SimulatedConsensus consensus;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private IntFunction<Machine> newMachine;
    private Set<Integer> withoutRegion = Set.of();

    SimulatedGroups(SimulatedConsensus consensus, Jvm jvm, Liveness liveness) {
        this.consensus = consensus;
        this.jvm = jvm;
        this.liveness = liveness;
        thread = jvm.newLoop("groups");
        directory = new LeaderDirectory(consensus.config, liveness);
        placement =
                new TargetPlacement(consensus.config, liveness, Duration.ofMillis((long) consensus.replaceAfterMillis));
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        this.newMachine = newMachine;
        consensus.groups.forEach(group -> group.reopen(this));
        thread.every(Duration.ofMillis(SimulatedConsensus.HEARTBEAT_MILLIS), this::announce);
        thread.every(Duration.ofMillis(500), () -> placement.refresh(jvm.world.millis()));
        thread.every(
                Duration.ofMillis((long) consensus.checkpointMillis),
                () -> consensus.groups.forEach(group -> group.checkpoint(id())));
    }

    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return leads(group) && entry.length <= MAX_ENTRY_BYTES
                ? reigns.get(group).propose(entry)
                : CompletableFuture.failedFuture(new NotProposedException("server " + id() + " does not lead"));
    }

    @Override
    public boolean leads(int group) {
        Reign reign = reigns.get(group);
        return reign != null && reign.isEstablished();
    }

    @Override
    public OptionalInt leader(int group) {
        Reign followed = consensus.groups.get(group).followedBy(id());
        return followed != null && followed.term >= directory.term(group)
                ? OptionalInt.of(followed.server.id())
                : directory.leader(group);
    }

    @Override
    public List<Integer> replicas(int group) {
        return directory.replicas(group);
    }

    @Override
    public List<String> problems() {
        return List.of();
    }

    @Override
    public void place(Set<Integer> retiring, Set<Integer> withoutRegion) {
        this.withoutRegion = withoutRegion;
        placement.place(retiring, withoutRegion);
    }

    @Override
    public List<Integer> voters(int group) {
        return directory.voters(group);
    }

    @Override
    public boolean diskFails() {
        return false;
    }

    @Override
    public long diskWaitMillis() {
        return jvm.host.diskWaitMillis();
    }

    @Override
    public boolean holdsReplicas(int server) {
        return consensus.groups.stream().anyMatch(group -> directory.involves(group.number, server));
    }

    @Override
    public List<Integer> absentFrom(int group) {
        return directory.absentFrom(group, wanted(group));
    }

    @Override
    public boolean ready() {
        return directory.isReady(id(), placement);
    }

    @Override
    public boolean hasQuorum(int group) {
        return directory.hasQuorum(group);
    }

    int id() {
        return jvm.host.id;
    }

    Machine newMachine(int group) {
        return newMachine.apply(group);
    }

    boolean isWarmingUp(int server) {
        return withoutRegion.contains(server);
    }

    /** The servers that should hold the group, with its leader first. */
    List<Integer> wanted(int group) {
        return placement.of(group);
    }

    void announce() {
        List<LeaderDirectory.Claim> claims = new ArrayList<>();
        for (Reign reign : reigns.values()) {
            if (reign.isEstablished()) {
                claims.add(reign.claim);
            }
        }
        directory.refresh(claims);
    }
}
