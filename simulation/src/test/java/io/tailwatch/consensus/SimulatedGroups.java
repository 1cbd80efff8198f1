package io.tailwatch.consensus;

import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.Runs;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.CopyQueue;
import io.tailwatch.consensus.repair.Moves;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The groups as one process sees them. It learns of other leaders as a real one does, from their heartbeats. */
final class SimulatedGroups implements HostedGroups {
    final Jvm jvm;
    final Liveness liveness;
    final SimulatedLoop thread;
    final Seams seams;

    /** The groups that it believes it leads. */
    final Map<Integer, Reign> reigns = new TreeMap<>();

    private final SimulatedConsensus consensus;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private final Runs runs;

    /** The groups whose messages it answers. */
    private final Set<Integer> hosted = new TreeSet<>();

    private Map<Integer, List<Run>> named = Map.of();
    private KeptShards namedShards;
    private IntFunction<Machine> newMachine;

    SimulatedGroups(SimulatedConsensus consensus, Jvm jvm, Liveness liveness, Seams seams) {
        this.seams = seams;
        this.consensus = consensus;
        this.jvm = jvm;
        this.liveness = liveness;
        thread = jvm.newLoop("groups");
        runs = new Runs(new Run(id(), jvm.world.random().nextLong()), liveness);
        directory = new LeaderDirectory(consensus.config, liveness);
        placement =
                new TargetPlacement(consensus.config, liveness, Duration.ofMillis((long) consensus.replaceAfterMillis));
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        this.newMachine = newMachine;
        for (SimulatedGroup group : consensus.groups.values()) {
            if (Groups.generationOf(group.number) == 0
                    || (group.hasFilesAt(id()) && !wanted(group.number).isEmpty())) {
                hosted.add(group.number);
                group.reopen(this);
            }
        }
        thread.every(Duration.ofMillis(SimulatedConsensus.HEARTBEAT_MILLIS), this::announce);
        thread.every(Duration.ofMillis(500), () -> placement.refresh(jvm.world.millis()));
        thread.every(
                Duration.ofMillis((long) consensus.checkpointMillis),
                () -> consensus.groups.values().forEach(group -> group.checkpoint(id())));
    }

    @Override
    public void host(KeptShards shards, Map<Integer, List<Run>> foundersByGroup) {
        if (!foundersByGroup.equals(named) || !shards.equals(namedShards)) {
            namedShards = shards;
            named = foundersByGroup;
            thread.later(jvm.world.between(0.1, 20), this::hostNamed);
        }
    }

    private void hostNamed() {
        directory.keep(namedShards, named, runs.own());
        placement.keep(directory.kept().shards());
        named.forEach((number, founders) -> {
            List<Integer> servers = founders.stream().map(Run::server).toList();
            SimulatedGroup group = consensus.groups.computeIfAbsent(
                    number, _ -> new SimulatedGroup(consensus, number, servers, SimulatedReplica.EMPTY));
            if (!directory.kept().isForgotten(number) && hosted.add(number)) {
                if (founders.contains(runs.own())) {
                    group.begin(this);
                } else if (group.hasFilesAt(id())) {
                    group.reopen(this);
                }
            }
        });
        consensus.groups.forEach((number, group) -> {
            if (directory.kept().isForgotten(number) && (hosted.remove(number) || group.hasFilesAt(id()))) {
                group.forgetAt(this);
            }
        });
    }

    @Override
    public IntStream current(int foundingShards) {
        return directory.kept().current().stream().mapToInt(Integer::intValue);
    }

    @Override
    public List<List<Run>> foundersOfNewShards(int count) {
        return placement.foundersOfNewShards(count, runs::idOf);
    }

    @Override
    public int newestOf(int shard) {
        return directory.kept().newestOf(shard);
    }

    @Override
    public OptionalLong runOf(int server) {
        return runs.idOf(server);
    }

    @Override
    public List<Run> foundersFor(int shard) {
        return placement.foundersFor(shard, runs::idOf);
    }

    @Override
    public boolean isReplaying(int group) {
        return runs.anyReplays(group);
    }

    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return leads(group) && entry.length <= MAX_ENTRY_BYTES
                ? reigns.get(group).propose(entry)
                : CompletableFuture.failedFuture(new NotProposedException("server " + id() + " does not lead"));
    }

    @Override
    public void hurry(int group) {
        if (hosts(group)) {
            consensus.groups.get(group).hurry();
        }
    }

    @Override
    public boolean leads(int group) {
        Reign reign = reigns.get(group);
        return reign != null && reign.isEstablished();
    }

    @Override
    public OptionalInt leader(int group) {
        Reign followed = hosts(group) ? consensus.groups.get(group).followedBy(id()) : null;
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
        placement.place(retiring, withoutRegion);
    }

    @Override
    public List<Integer> voters(int group) {
        return directory.voters(group);
    }

    @Override
    public boolean diskFails() {
        return hosted.stream().anyMatch(group -> consensus.groups.get(group).awaitsDiskAt(id()));
    }

    @Override
    public long diskWaitMillis() {
        return jvm.host.diskWaitMillis();
    }

    @Override
    public boolean holdsReplicas(int server) {
        return directory.needs(server, placement);
    }

    @Override
    public List<Integer> absentFrom(int group) {
        return directory.absentFrom(group, wanted(group));
    }

    @Override
    public boolean ready() {
        return directory.isReady(
                id(),
                placement,
                group -> hosts(group) && consensus.groups.get(group).isVouchedForAt(id()));
    }

    @Override
    public int majority(int group) {
        return directory.majority(group);
    }

    @Override
    public boolean hasQuorum(int group) {
        return directory.hasQuorum(group);
    }

    int id() {
        return jvm.host.id;
    }

    boolean hosts(int group) {
        return hosted.contains(group);
    }

    Run run() {
        return runs.own();
    }

    TargetPlacement placement() {
        return placement;
    }

    Machine newMachine(int group) {
        return newMachine.apply(group);
    }

    LeaderDirectory directory() {
        return directory;
    }

    Moves newMoves(int group) {
        return new Moves(
                id(),
                group,
                liveness,
                directory,
                placement,
                new CopyQueue(directory, placement, Duration.ofMillis((long) consensus.steadyMillis / 10)),
                consensus.config.schedule(),
                Duration.ofMillis((long) consensus.steadyMillis),
                jvm.world.millis());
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
        runs.announce(
                true,
                hosted.stream()
                        .filter(group -> consensus.groups.get(group).isReplayedAt(id())
                                && directory.leader(group).isEmpty())
                        .toList());
    }
}
