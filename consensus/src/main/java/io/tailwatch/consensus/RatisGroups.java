package io.tailwatch.consensus;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Founding;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Network;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's groups on Apache Ratis. docs/replication.md describes how they are placed, trusted and repaired. */
public final class RatisGroups implements HostedGroups, AutoCloseable {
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
    private final List<ReplicaFolder> folders;
    private final DiskCheck diskCheck;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    /** A thread for each chore that waits for the disk. */
    private final ScheduledExecutorService chores = threads(2, "groups-disk-");

    /** Must never wait. */
    private final ScheduledExecutorService poker = threads(1, "groups-poke-");

    private final Map<String, String> failingChores = new ConcurrentHashMap<>();
    private volatile List<Group> groups = List.of();
    private final AtomicBoolean pokeDue = new AtomicBoolean();
    private final AtomicBoolean recordDue = new AtomicBoolean();
    private volatile List<Path> lost;
    private long listBrokenAtMillis;
    private long complainAt = LocalServer.millis() + COMPLAIN_MILLIS;

    /**
     * Raft traffic travels over the network's connections, so it has their address and their TLS.
     *
     * @param configFolder where the {@link FoundingRecord} is
     * @param network was started with {@link #foundingIn} the data folder
     * @throws BadInputException if the folder belongs to another server or cluster, or has a newer format
     */
    public RatisGroups(ClusterConfig config, Path dataDir, Path configFolder, Network network) {
        this(config, dataDir, configFolder, network, network, Tuning.DEFAULT);
    }

    RatisGroups(ClusterConfig config, Path dataDir, Path configFolder, Peers peers, Network network, Tuning tuning) {
        this.peers = peers;
        Liveness liveness = network.liveness();
        folder = dataDir.resolve(FOLDER);
        directory = new LeaderDirectory(config, liveness);
        try {
            DiskRecord diskRecord = new DiskRecord(folder, config.clusterId(), network.self());
            local = new LocalServer(
                    config,
                    network.self(),
                    liveness,
                    new Messenger(peers, liveness, directory::allowsFromAside),
                    diskRecord,
                    new History(network.founding(), diskRecord, liveness),
                    new AcceptedLoss(folder, config.shards() + 1),
                    new Solitude(folder, liveness),
                    tuning,
                    this::pokeSoon);
            lost = ReplicaFolder.setAsideIn(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use " + folder + ": " + e, e);
        }
        folders = IntStream.range(0, local.groups())
                .mapToObj(group -> new ReplicaFolder(folder, config.clusterId(), group))
                .toList();
        diskCheck = new DiskCheck(
                local, new Founder(new FoundingRecord(configFolder, config.clusterId()), dataDir), folders);
        placement = new TargetPlacement(config, liveness, tuning.replaceAfter());
    }

    /** The founding that the replicas in a data folder come from, if it has any. */
    public static Founding foundingIn(Path dataDir) {
        try {
            return new Founding(DiskRecord.foundingIdIn(dataDir.resolve(FOLDER)));
        } catch (IOException e) {
            throw new BadInputException("cannot read the data folder " + dataDir + ": " + e, e);
        }
    }

    @Override
    public void start(IntFunction<Machine> newMachine) {
        AtomicBoolean feeding = new AtomicBoolean();
        groups = IntStream.range(0, local.groups())
                .mapToObj(number -> {
                    ReplicaKeeper keeper = new ReplicaKeeper(
                            local,
                            number,
                            folders.get(number),
                            new Takeover(number, local.liveness(), directory),
                            newMachine);
                    return new Group(local, number, keeper, directory, placement, feeding, poker);
                })
                .toList();
        peers.serve(Topic.REPLICAS, this::handle);
        peers.serve(Topic.REPLICA_SEEDS, this::handle);
        repeat(poker, "tend the groups", POKE_MILLIS, this::poke);
        local.liveness().onVerdict(this::pokeSoon);
        local.liveness().onAnnouncement(LeaderDirectory.SUBJECT, this::pokeSoon);
        local.liveness().onAnnouncement(History.SUBJECT, this::pokeSoon);
        local.liveness().onAnnouncement(Drain.SUBJECT, this::pokeSoon);
        // Reading the logs overlaps the wait for other servers.
        if (local.diskRecord().founding() != null) {
            groups.forEach(Group::preload);
        }
        chores.execute(this::enter);
        repeat(chores, "save checkpoints", local.tuning().checkpointEvery().toMillis(), this::checkpoint);
    }

    @Override
    public void place(Set<Integer> retiring, Set<Integer> withoutRegion) {
        placement.place(retiring, withoutRegion);
    }

    @Override
    public long diskWaitMillis() {
        long longest = local.diskRecord().syncWaitMillis();
        for (Group group : groups) {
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
                || groups.stream().anyMatch(group -> group.keeper().diskFails());
    }

    @Override
    public boolean holdsReplicas(int server) {
        return IntStream.range(0, local.groups()).anyMatch(group -> directory.involves(group, server));
    }

    /** The entry, of at most 4 MiB, is not copied and must not be changed afterwards. */
    @Override
    public CompletableFuture<byte[]> propose(int group, byte[] entry) {
        Replica replica = replica(group);
        if (entry.length > MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(
                    new NotProposedException("an entry of " + entry.length + " bytes is too large"));
        }
        if (replica == null || !leads(group)) {
            return CompletableFuture.failedFuture(
                    new NotProposedException("server " + local.self() + " does not lead " + Groups.name(group)));
        }
        return replica.propose(entry);
    }

    @Override
    public boolean leads(int group) {
        Replica replica = replica(group);
        return replica != null && replica.leads() && !local.awaitsWitnesses();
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
        return directory.replicas(group).stream()
                .filter(server -> server == local.self() || !local.solitude().isAnnouncedBy(server))
                .toList();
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
        return takesPart() && directory.isReady(local.self());
    }

    @Override
    public LogPlace applied(int group) {
        return groups.isEmpty() ? LogPlace.NONE : keeper(group).applied();
    }

    @Override
    public boolean wasUndone(int group, LogPlace place) {
        TermIndex entry = TermIndex.valueOf(place.term(), place.index());
        return local.diskRecord().restarts(group).stream().anyMatch(restart -> restart.undid(entry))
                || (!groups.isEmpty() && keeper(group).worksWithoutLeapTo(place.term()));
    }

    @Override
    public Optional<String> history() {
        return Optional.ofNullable(local.history().name());
    }

    @Override
    public long brokenAtMillis() {
        return local.diskRecord().brokenAtMillis();
    }

    /** In {@link Solitude} this server must still take the list of members of any that it has forgotten. */
    @Override
    public long resumedAtMillis(int group) {
        return local.solitude().lasts() ? 0 : HostedGroups.super.resumedAtMillis(group);
    }

    @Override
    public List<String> problems() {
        List<String> problems = new ArrayList<>(failingChores.values());
        if (!takesPart()) {
            problems.add("waiting for " + diskCheck.waitingFor());
        }
        local.history().founding().problem().ifPresent(problems::add);
        lost.forEach(files -> problems.add("saved data was lost: its group went on without entries that are in " + files
                + ". Results since then may be wrong; move the folder away to end this report"));
        groups.forEach(group -> group.problem().ifPresent(problems::add));
        IntStream.range(0, local.groups())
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
        groups.stream().map(Group::close).toList().forEach(CompletableFuture::join);
        if (diskCheck.admitted()) {
            attempt("write to " + folder, diskCheck::advance);
        }
    }

    @Nullable
    Replica replica(int group) {
        return groups.isEmpty() ? null : keeper(group).replica();
    }

    ReplicaKeeper keeper(int group) {
        return groups.get(group).keeper();
    }

    private CompletableFuture<byte[]> handle(int caller, byte[] request) {
        if (Messenger.kind(request) == Messenger.Kind.HELLO) {
            return CompletableFuture.completedFuture(Json.write(diskCheck.hello(caller)));
        }
        // A server that a restore has left out may have later terms. It may only ask.
        boolean heeded = local.isMember(caller) || Messenger.kind(request) == Messenger.Kind.STATUS;
        return heeded && diskCheck.admitted() && !local.solitude().lasts()
                ? groups.get(Messenger.group(request)).handle(request)
                : CompletableFuture.completedFuture(Messenger.REFUSED);
    }

    private boolean takesPart() {
        return diskCheck.admitted() && !local.awaitsWitnesses();
    }

    /** A server that is added again before it meets the restored cluster is never without membership, yet its history is lost. */
    private void leaveLostHistory() {
        long brokenAt = local.listBrokenAtMillis();
        if (brokenAt > listBrokenAtMillis) {
            listBrokenAtMillis = brokenAt;
            groups.forEach(Group::dropFenceIfLeftOut);
            directory.forgetLeadersUnless(local::countsMostOf);
        }
    }

    private void poke() {
        local.history().refresh();
        leaveLostHistory();
        var claims = groups.stream().flatMap(group -> group.claim().stream()).toList();
        if (!local.isMember(local.self())) {
            directory.forget();
        } else if (local.solitude().lasts()) {
            directory.refreshInSilence(local.self(), claims);
        } else {
            directory.refresh(claims);
        }
        if (takesPart()) {
            placement.refresh(LocalServer.millis());
            groups.forEach(Group::poke);
        }
    }

    private void pokeSoon() {
        soon(poker, pokeDue, "tend the groups", this::poke);
    }

    private void enter() {
        boolean wasAdmitted = diskCheck.admitted();
        if (!takesPart()) {
            attempt("write to " + folder, () -> diskCheck.tryToEnter(this::setAsideFork));
            if (takesPart()) {
                pokeSoon();
            }
        }
        if (diskCheck.admitted() && !wasAdmitted) {
            repeat(chores, "write to " + folder, RECORD_MILLIS, this::record);
            local.diskRecord().onUrgent(() -> soon(chores, recordDue, "write to " + folder, this::record));
        }
        if (takesPart()) {
            complainAt = LocalServer.millis() + COMPLAIN_MILLIS;
        } else if (LocalServer.millis() >= complainAt) {
            LOG.warn("Waiting for {}", diskCheck.waitingFor());
            complainAt = LocalServer.millis() + COMPLAIN_AGAIN_MILLIS;
        }
        if (!diskCheck.admitted() || local.solitude().lasts()) {
            var _ = chores.schedule(this::enter, DISK_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void setAsideFork() throws IOException {
        for (Group group : groups) {
            group.setAsideFork();
        }
        lost = ReplicaFolder.setAsideIn(folder);
    }

    private void record() throws IOException {
        diskCheck.advance();
        local.acceptedLoss().read();
        lost = ReplicaFolder.setAsideIn(folder);
    }

    private void checkpoint() {
        for (int group = 0; group < groups.size(); group++) {
            Replica replica = replica(group);
            attempt("save a checkpoint of " + Groups.name(group), replica == null ? () -> {} : replica::checkpoint);
        }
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
