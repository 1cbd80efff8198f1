package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Advice;
import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.Run;
import io.tailwatch.consensus.disk.DataStamp;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.Founder;
import io.tailwatch.consensus.disk.FoundingRecord;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.placement.KeptGroups;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.Runs;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.CopyQueue;
import io.tailwatch.consensus.repair.SpareTime;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.links.Founding;
import io.tailwatch.transport.links.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's groups on Apache Ratis. docs/replication.md describes how they are placed, trusted and repaired. */
public final class RatisGroups implements HostedGroups, AutoCloseable {
    private record Named(KeptShards shards, Map<Integer, List<Run>> founders) {}

    interface Chore {
        void run() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(RatisGroups.class);
    private static final String FOLDER = "raft";
    private static final int POKE_MILLIS = 200;
    private static final int RECORD_MILLIS = 500;
    private static final int DISK_CHECK_MILLIS = 50;
    private static final int COMPLAIN_MILLIS = 10_000;
    private static final int COMPLAIN_AGAIN_MILLIS = 60_000;

    private final LocalServer local;
    private final Peers peers;
    private final Path folder;
    private final Set<Integer> foundAtStart;
    private final Runs runs;
    private final CopyQueue copies;
    private final Founder founder;
    private final DiskCheck diskCheck;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    /** A thread for each chore that waits for the disk. */
    private final ScheduledExecutorService chores = threads(3, "groups-disk-");

    /** Must never wait. */
    private final ScheduledExecutorService poker = threads(1, "groups-poke-");

    private final Map<String, String> failingChores = new ConcurrentHashMap<>();
    private final Map<Integer, Group> groups = new ConcurrentSkipListMap<>();
    private volatile @Nullable IntFunction<Machine> newMachine;
    private volatile @Nullable Named named;
    private @Nullable Named hosted;
    private final AtomicBoolean pokeDue = new AtomicBoolean();
    private final AtomicBoolean recordDue = new AtomicBoolean();
    private volatile long controlLedAt = LocalServer.millis();
    private long complainAt = LocalServer.millis() + COMPLAIN_MILLIS;

    /**
     * Raft traffic travels over the network's connections, so it has their address and their TLS.
     *
     * @param configFolder where the {@link FoundingRecord} is
     * @param network was started with {@link #foundingIn} the data folder
     * @param lostStamp from {@link DataStamp#require}
     * @param hasIdleCore whether the tick's work leaves a core to replicas that catch up, at this moment
     * @throws BadInputException if the folder belongs to another server or cluster, or has a newer format
     */
    public RatisGroups(
            ClusterConfig config,
            Path dataDir,
            Path configFolder,
            Network network,
            Optional<DataStamp.Lost> lostStamp,
            BooleanSupplier hasIdleCore) {
        this(config, dataDir, configFolder, network, network, lostStamp, hasIdleCore, Tuning.DEFAULT);
    }

    /** For a folder that needs no stamp. */
    public RatisGroups(ClusterConfig config, Path dataDir, Path configFolder, Network network) {
        this(config, dataDir, configFolder, network, Optional.empty(), () -> true);
    }

    RatisGroups(
            ClusterConfig config,
            Path dataDir,
            Path configFolder,
            Peers peers,
            Network network,
            Optional<DataStamp.Lost> lostStamp,
            BooleanSupplier hasIdleCore,
            Tuning tuning) {
        if (config.shards() > MAX_SHARDS) {
            throw new BadInputException("a cluster has at most " + MAX_SHARDS + " shards, not " + config.shards());
        }
        this.peers = peers;
        Liveness liveness = network.liveness();
        folder = dataDir.resolve(FOLDER);
        directory = new LeaderDirectory(config, liveness);
        try {
            DiskRecord diskRecord = new DiskRecord(folder, config.clusterId(), network.self());
            if (diskRecord.wasUnversioned()) {
                DiskCheck.requireNeverGrown(config, liveness.memberList(), folder);
            }
            String onDisk = diskRecord.foundingId();
            if (onDisk != null && !network.founding().adopt(onDisk)) {
                throw new IllegalStateException("the network was started without this disk's founding");
            }
            local = new LocalServer(
                    config,
                    network.self(),
                    liveness,
                    new Messenger(peers, liveness, directory::allowsFromAside),
                    diskRecord,
                    network.founding(),
                    network.divergenceCheck(),
                    tuning,
                    new SpareTime(config.schedule(), liveness::nowMillis, hasIdleCore),
                    this::pokeSoon);
            foundAtStart = ReplicaFolder.groupsIn(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use " + folder + ": " + e, e);
        }
        runs = new Runs(network.self(), liveness);
        List<ReplicaFolder> folders =
                IntStream.range(0, local.groups()).mapToObj(this::folderOf).toList();
        founder = new Founder(new FoundingRecord(configFolder, config.clusterId()), dataDir, config.foundingTime());
        diskCheck = new DiskCheck(local, founder, folders, lostStamp);
        placement = new TargetPlacement(config, liveness, tuning.replaceAfter());
        copies = new CopyQueue(directory, placement, tuning.notice());
    }

    /** The founding that the replicas in a data folder come from, if it has any. */
    public static Founding foundingIn(Path dataDir) {
        try {
            String id = DiskRecord.foundingIdIn(dataDir.resolve(FOLDER));
            // Release 0.4.0 noted here what now stops a server.
            Path displaced = dataDir.resolve(FOLDER).resolve("displaced");
            if (Files.exists(displaced) && Files.readString(displaced).equals(id)) {
                throw new BadInputException(
                        ("the cluster was founded twice, and the other founding has counted this server as"
                                        + " its own. Start it with an empty data folder or, if its history is the one to keep, delete %s")
                                .formatted(displaced));
            }
            return new Founding(id);
        } catch (IOException e) {
            throw new BadInputException("cannot read the data folder " + dataDir + ": " + e, e);
        }
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        this.newMachine = newMachine;
        Stream.concat(directory.kept().current().stream(), foundAtStart.stream())
                .forEach(number -> groups.computeIfAbsent(number, this::newGroup));
        peers.serve(Topic.REPLICAS, this::handle);
        peers.serve(Topic.REPLICA_SEEDS, (caller, request) -> {
            local.spareTime().charge(request.length, LocalServer.millis());
            return handle(caller, request);
        });
        repeat(poker, "tend the groups", POKE_MILLIS, this::poke);
        local.liveness().onVerdict(this::pokeSoon);
        local.liveness().onAnnouncement(LeaderDirectory.SUBJECT, this::pokeSoon);
        local.liveness().onAnnouncement(Drain.SUBJECT, this::pokeSoon);
        // Reading the logs overlaps the wait for other servers.
        if (local.diskRecord().founding() != null) {
            foundAtStart.stream().map(groups::get).filter(Objects::nonNull).forEach(Group::preload);
        }
        chores.execute(this::enter);
        repeat(chores, "save checkpoints", local.tuning().checkpointEvery().toMillis(), this::checkpoint);
        repeat(chores, "delete a forgotten generation", RECORD_MILLIS, this::deleteForgotten);
    }

    @Override
    public boolean agreeToFound(Instant at) {
        return founder.takeOrder(at);
    }

    @Override
    public void host(KeptShards shards, Map<Integer, List<Run>> foundersByGroup) {
        var now = new Named(shards, Map.copyOf(foundersByGroup));
        if (!now.equals(named)) {
            named = now;
            if (newMachine != null) {
                pokeSoon();
            }
        }
    }

    @Override
    public int newestOf(int shard) {
        return directory.kept().newestOf(shard);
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
    public void place(Set<Integer> retiring, Set<Integer> withoutRegion) {
        placement.place(retiring, withoutRegion);
    }

    @Override
    public long diskWaitMillis() {
        long longest = local.diskRecord().syncWaitMillis();
        for (Group group : groups.values()) {
            Replica replica = group.keeper().replica();
            longest = Math.max(longest, replica == null ? 0 : replica.flushWaitMillis());
        }
        return longest;
    }

    @Override
    public List<Integer> voters(int group) {
        return directory.voters(group);
    }

    @Override
    public boolean hasVotersToMove(int group) {
        return placement.moves(group, voters(group));
    }

    @Override
    public boolean diskFails() {
        return failingChores.containsKey("write to " + folder)
                || groups.values().stream().anyMatch(group -> group.keeper().diskFails());
    }

    @Override
    public boolean holdsReplicas(int server) {
        return directory.needs(server, placement);
    }

    /** The entry, of at most 4 MiB, is not copied and must not be changed afterwards. */
    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        return propose(group, entry, false);
    }

    @Override
    public CompletableFuture<byte[]> proposeAwaited(int group, byte[] entry) {
        return propose(group, entry, true);
    }

    @Override
    public void hurry(int group) {
        if (takesPart()) {
            Optional.ofNullable(groups.get(group)).ifPresent(Group::hurry);
        }
    }

    private CompletableFuture<byte[]> propose(int group, byte[] entry, boolean awaited) {
        Replica replica = replica(group);
        if (entry.length > MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(
                    new NotProposedException("an entry of " + entry.length + " bytes is too large"));
        }
        if (replica == null || !leads(group)) {
            return CompletableFuture.failedFuture(
                    new NotProposedException("server " + local.self() + " does not lead " + Groups.name(group)));
        }
        return awaited ? replica.proposeAwaited(entry) : replica.propose(entry);
    }

    @Override
    public boolean leads(int group) {
        Replica replica = replica(group);
        return replica != null && replica.leads() && !local.divergenceCheck().isTripped();
    }

    @Override
    public OptionalInt leader(int group) {
        Replica replica = replica(group);
        if (replica != null && replica.info().getCurrentTerm() >= directory.term(group)) {
            OptionalInt known = replica.leader();
            if (known.isPresent()) {
                return known;
            }
        }
        return directory.leader(group);
    }

    @Override
    public List<Integer> replicas(int group) {
        return directory.replicas(group);
    }

    @Override
    public int majority(int group) {
        return directory.majority(group);
    }

    @Override
    public boolean hasQuorum(int group) {
        return directory.hasQuorum(group);
    }

    @Override
    public List<Integer> absentFrom(int group) {
        return directory.absentFrom(group, placement.of(group));
    }

    @Override
    public boolean ready() {
        return takesPart() && directory.isReady(local.self(), placement, this::isVouchedFor);
    }

    @Override
    public boolean hasReplayed() {
        return takesPart()
                && directory.awaited(local.self(), placement, this::isVouchedFor).stream()
                        .allMatch(group -> group != CONTROL
                                && directory.leader(group).isPresent()
                                && replicas(group).size() >= majority(group)
                                && keeperOf(group)
                                        .filter(ReplicaKeeper::hasReplayed)
                                        .isPresent());
    }

    private boolean isVouchedFor(int group) {
        return keeperOf(group).filter(ReplicaKeeper::isVouchedFor).isPresent();
    }

    @Override
    public LogPlace applied(int group) {
        return keeperOf(group).map(ReplicaKeeper::applied).orElse(LogPlace.NONE);
    }

    @Override
    public boolean wasUndone(int group, LogPlace place) {
        return local.diskRecord().restarts(group).stream().anyMatch(restart -> restart.undid(place))
                || keeperOf(group)
                        .filter(keeper -> keeper.worksWithoutBumpTo(place.term()))
                        .isPresent();
    }

    @Override
    public Optional<String> history() {
        // Archives of earlier releases know the cluster by both parts.
        return Optional.ofNullable(local.founding().id()).map(founded -> founded + "-" + brokenAtMillis());
    }

    @Override
    public long brokenAtMillis() {
        return local.diskRecord().brokenAtMillis();
    }

    @Override
    public List<String> problems() {
        List<String> problems = new ArrayList<>(failingChores.values());
        if (!diskCheck.admitted()) {
            problems.add("waiting for " + diskCheck.waitingFor());
        }
        local.founding().problem().ifPresent(problems::add);
        if (local.founding().id() != null && LocalServer.millis() - controlLedAt >= COMPLAIN_MILLIS) {
            problems.add(Advice.withoutControl(
                    voters(CONTROL),
                    folder.resolveSibling(".").toAbsolutePath().normalize(),
                    keeperOf(CONTROL).flatMap(ReplicaKeeper::lastKnownEntry).map(RatisNames::place)));
        }
        List<Integer> current = directory.kept().current();
        current.stream()
                .map(groups::get)
                .filter(Objects::nonNull)
                .flatMap(Group::problems)
                .forEach(problems::add);
        current.stream()
                .filter(directory::isStalled)
                .forEach(group -> problems.add(Groups.name(group)
                        + " takes no entry: its leader cannot get one onto a majority of its disks"));
        return problems;
    }

    @Override
    public void close() {
        if (chores.isShutdown()) {
            return;
        }
        poker.close();
        chores.close();
        groups.values().stream().map(Group::close).toList().forEach(CompletableFuture::join);
        if (diskCheck.admitted()) {
            attempt("write to " + folder, diskCheck::advance);
        }
    }

    @Nullable
    Replica replica(int group) {
        return keeperOf(group).map(ReplicaKeeper::replica).orElse(null);
    }

    ReplicaKeeper keeper(int group) {
        return keeperOf(group).orElseThrow();
    }

    private Optional<ReplicaKeeper> keeperOf(int group) {
        return Optional.ofNullable(groups.get(group)).map(Group::keeper);
    }

    private ReplicaFolder folderOf(int group) {
        return new ReplicaFolder(folder, local.config().clusterId(), group);
    }

    private Group newGroup(int number) {
        var takeover = new Takeover(number, local.liveness(), directory);
        var keeper = new ReplicaKeeper(local, number, folderOf(number), takeover, Objects.requireNonNull(newMachine));
        return new Group(local, number, keeper, takeover, directory, placement, copies, poker);
    }

    /** A group is made once in a run, and is begun before any request can reach it. */
    private void hostNamed() {
        Named now = named;
        if (now == null || now.equals(hosted)) {
            return;
        }
        hosted = now;
        directory.keep(now.shards, now.founders, runs.own());
        placement.keep(directory.kept().shards());
        now.founders.forEach((number, founders) -> {
            if (!directory.kept().isForgotten(number) && !groups.containsKey(number)) {
                Group group = newGroup(number);
                if (founders.contains(runs.own())) {
                    group.begin(founders.stream().map(Run::server).toList());
                }
                groups.put(number, group);
            }
        });
    }

    /** Until the control group's replica here has been compared with the others, their view may be of another history. */
    private boolean mayHeedTheView() {
        return !local.divergenceCheck().isTripped() && !keeper(CONTROL).awaitsProof();
    }

    private void deleteForgotten() throws IOException {
        if (!mayHeedTheView()) {
            return;
        }
        KeptGroups kept = directory.kept();
        for (int group : groups.keySet().stream().filter(kept::isForgotten).toList()) {
            // A replica that fails to close has nothing left to save.
            Objects.requireNonNull(groups.get(group))
                    .close()
                    .exceptionally(_ -> null)
                    .join();
            ReplicaFolder files = folderOf(group);
            files.delete();
            files.deleteReplaced();
            groups.remove(group);
            failingChores.remove(checkpointOf(group));
        }
        local.diskRecord().forgetGroups(kept::isForgotten);
    }

    private CompletableFuture<byte[]> handle(int caller, byte[] request) {
        if (Messenger.kind(request) == Messenger.Kind.HELLO) {
            return CompletableFuture.completedFuture(Json.write(diskCheck.hello(caller)));
        }
        if (Messenger.kind(request) == Messenger.Kind.SPARE_TIME) {
            return CompletableFuture.completedFuture(
                    local.spareTime().isNow(LocalServer.millis()) ? new byte[1] : Messenger.REFUSED);
        }
        // A retired server may run on from an old disk, in later terms. It may only ask, and not a server that is
        // alone.
        boolean heeded = local.isMember(caller)
                || (Messenger.kind(request) == Messenger.Kind.STATUS && !local.countsOnlyItself());
        // An idle replica answers on a disk that cannot be written, but only until the next vote.
        boolean unfit = Messenger.kind(request) == Messenger.Kind.ROLL_CALL && !hasWorkingDisk();
        Group group = groups.get(Messenger.group(request));
        return group != null && isPlaced(Messenger.group(request)) && heeded && !unfit && takesPart()
                ? group.handle(request)
                : CompletableFuture.completedFuture(Messenger.REFUSED);
    }

    /** A shard whose files are here may not yet be in this server's view. Its log is read meanwhile. */
    private boolean isPlaced(int group) {
        return !placement.of(group).isEmpty();
    }

    private boolean takesPart() {
        return diskCheck.admitted() && !local.divergenceCheck().isTripped();
    }

    private void poke() {
        hostNamed();
        var claims = groups.values().stream()
                .flatMap(group -> group.claim().stream())
                .toList();
        directory.refresh(claims);
        if (directory.leader(CONTROL).isPresent() || isReplaying(CONTROL)) {
            controlLedAt = LocalServer.millis();
        }
        if (takesPart()) {
            placement.refresh(LocalServer.millis());
            groups.forEach((number, group) -> {
                if (isPlaced(number)) {
                    group.poke();
                }
            });
        }
        List<Integer> replaying = groups.entrySet().stream()
                .filter(group -> group.getValue().isReplaying()
                        && directory.leader(group.getKey()).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
        runs.announce(takesPart() && !diskFails(), replaying);
    }

    private void pokeSoon() {
        soon(poker, pokeDue, "tend the groups", this::poke);
    }

    private void enter() {
        attempt("write to " + folder, diskCheck::tryToEnter);
        if (diskCheck.admitted()) {
            pokeSoon();
            repeat(chores, "write to " + folder, RECORD_MILLIS, diskCheck::advance);
            local.diskRecord().onUrgent(() -> soon(chores, recordDue, "write to " + folder, diskCheck::advance));
            return;
        }
        if (LocalServer.millis() >= complainAt) {
            LOG.warn("Waiting for {}", diskCheck.waitingFor());
            complainAt = LocalServer.millis() + COMPLAIN_AGAIN_MILLIS;
        }
        var _ = chores.schedule(this::enter, DISK_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkpoint() {
        for (int group : groups.keySet()) {
            Replica replica = replica(group);
            attempt(checkpointOf(group), replica == null ? () -> {} : replica::checkpoint);
        }
    }

    private static String checkpointOf(int group) {
        return "save a checkpoint of " + Groups.name(group);
    }

    private void repeat(ScheduledExecutorService on, String what, long everyMillis, Chore chore) {
        var _ = on.scheduleWithFixedDelay(() -> attempt(what, chore), 0, everyMillis, TimeUnit.MILLISECONDS);
    }

    private void soon(Executor on, AtomicBoolean due, String what, Chore chore) {
        if (due.compareAndSet(false, true)) {
            on.execute(() -> {
                due.set(false);
                attempt(what, chore);
            });
        }
    }

    private static ScheduledExecutorService threads(int count, String name) {
        var threads = new ScheduledThreadPoolExecutor(
                count, Thread.ofPlatform().daemon().name(name, 0).factory(), new ThreadPoolExecutor.DiscardPolicy());
        threads.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return threads;
    }

    /** A disk may recover. */
    private void attempt(String what, Chore chore) {
        Futures.runOrStop(() -> {
            try {
                chore.run();
                failingChores.remove(what);
            } catch (IOException | UncheckedIOException e) {
                if (failingChores.put(what, "cannot " + what + ": " + e) == null) {
                    LOG.warn("Cannot {}: {}", what, e.toString());
                }
            } catch (RuntimeException e) {
                RatisRaces.rethrowIfOurs(e);
            }
        });
    }
}
