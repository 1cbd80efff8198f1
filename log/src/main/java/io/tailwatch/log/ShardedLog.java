package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.paths.Scratch;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The position log as one server takes part in it: as a gateway to every shard, as the leader of some, and as a replica
 * of a few more.
 */
public final class ShardedLog implements PositionLog, AutoCloseable {
    /** What the log needs of the disk, besides its Raft groups. */
    public record Storage(Supplier<DiskWatch.Disk> disk, IntFunction<Scratch> scratchOfShard) {
        public static Storage in(Path dataDir) {
            return new Storage(
                    () -> DiskWatch.Disk.of(dataDir),
                    shard -> new ScratchFiles(dataDir.resolve("scratch").resolve("shard-" + shard)));
        }
    }

    private static final Duration DISK_CHECKS = Duration.ofMillis(200);
    private static final long BEHIND_TICKS = 2;

    private final ClusterConfig config;
    private final Plane plane;
    private final Platform platform;
    private final Peers peers;
    private final Storage storage;
    private final Loop loop;

    /** Finds and lists the outcomes of positions that are not simply saved. With one thread, it takes a core at most. */
    private final Loop refusals;

    private final LocalReplicas replicas = new LocalReplicas();
    /** Each shard's newest, or the first that was found damaged. */
    private final Map<Integer, Scratch> scratches = new ConcurrentHashMap<>();

    private final Shards shards;
    private final TickClock clock;
    private final DiskWatch disks;
    private final Forwarder forwarder;
    private final Proposer proposer;
    private final LogReads reads;
    private volatile Consumer<Set<Integer>> shortOfDisk = _ -> {};
    private volatile Loop.Timer diskChecks = () -> {};

    public ShardedLog(
            ClusterConfig config,
            RoadIndex roads,
            Platform platform,
            Peers peers,
            Liveness liveness,
            Groups groups,
            TickClock clock,
            VehicleRoom room,
            Storage storage) {
        this.config = config;
        this.platform = platform;
        this.peers = peers;
        this.storage = storage;
        loop = platform.newLoop("log");
        refusals = platform.newLoop("log-refusals");
        plane = roads.plane();
        shards = new Shards(config.shards(), groups, liveness);
        this.clock = clock;
        disks = new DiskWatch(shards, replicas, storage.disk(), platform::nanos);
        forwarder = new Forwarder(shards, clock, peers, loop, platform::nanos);
        var parts = new ShardLeader.Parts(shards, clock, replicas, disks, loop, platform::nanos, refusals);
        List<ShardLeader> leaders = IntStream.range(0, config.shards())
                .mapToObj(shard -> new ShardLeader(
                        shard, parts, new ShardAdmission(room, Retention.secondsKept(config), platform::nanos)))
                .toList();
        proposer = new Proposer(leaders, clock, loop);
        reads = new LogReads(shards, clock, replicas, proposer::barrier, peers, platform, loop, config.window());
    }

    /** A fresh replica of the shard, which is group {@code shard + 1}. It takes the place of any earlier one. */
    public Machine newMachine(int shard) {
        Scratch scratch = storage.scratchOfShard().apply(shard);
        scratches.merge(shard, scratch, (before, _) -> before.damage().isPresent() ? before : scratch);
        var machine = new ShardMachine(config, plane, scratch, platform, reads::sealed);
        replicas.put(shard, machine);
        return machine;
    }

    public void start() {
        peers.serve(Topic.SAVE_POSITIONS, (_, request) -> proposer.serve(request));

        reads.start();
        proposer.start();
        // On a loop of its own, since asking a disk can block.
        diskChecks = platform.newLoop("disk-watch").every(DISK_CHECKS, () -> {
            disks.check();
            shortOfDisk.accept(serversShortOfDisk());
        });
    }

    @Override
    public CompletableFuture<byte[]> save(long tick, long[] vehicles, long[] points) {
        var save = new Save(tick, vehicles, points);
        if (save.count() > PackedPositions.MAX_COUNT) {
            throw new IllegalArgumentException(save.count() + " positions in one request");
        }
        // The caller lists each position that is not accepted, and a flood of such lists must not hold up saving.
        return forwarder
                .save(save)
                .thenCompose(outcomes -> CompletableFuture.supplyAsync(
                        () -> save.answer(outcomes), outcomes.isAllAccepted() ? Runnable::run : refusals));
    }

    @Override
    public CompletableFuture<List<Saved>> recent(long vehicle) {
        return reads.recent(vehicle);
    }

    @Override
    public CompletableFuture<byte[]> readPaths(int shard, long tick, byte[] request) {
        return reads.ask(new PathQuestion(shard, tick, PathQuestion.Kind.PATHS, request));
    }

    @Override
    public CompletableFuture<Long> firstNotSilent(int shard, long from, long closed) {
        return reads.ask(PathQuestion.firstNotSilent(shard, from, closed), PathQuestion::tickIn);
    }

    @Override
    public CompletableFuture<TickPositions> readTick(int shard, long tick) {
        return reads.ask(PathQuestion.positions(shard, tick), PathQuestion::positionsIn);
    }

    @Override
    public long readCpuNanos() {
        return reads.cpuNanos();
    }

    /** The newest tick that this server's replica has sealed; -1 if none, or if it has no replica of the shard. */
    public long sealedThrough(int shard) {
        ShardMachine machine = replicas.get(shard);
        return machine == null ? -1 : machine.table().sealed();
    }

    /** The most vehicles that a replica on this server holds. */
    public int fullestShard() {
        return replicas.open().stream()
                .mapToInt(ShardMachine::vehicleCount)
                .max()
                .orElse(0);
    }

    /** Whether a replica here has yet to apply ticks that its leader should have sealed a while ago. */
    public boolean isBehind() {
        long recent = clock.closed() - BEHIND_TICKS;
        return IntStream.range(0, shards.count())
                .filter(shards::canCommit)
                .anyMatch(shard -> shards.replicas(shard).contains(peers.self()) && sealedThrough(shard) < recent);
    }

    /** What an operator should know about positions that are being refused, and about the disk. */
    public List<String> problems() {
        Stream<String> leaderless = IntStream.range(0, shards.count())
                .filter(shard -> shards.liveness().hasMajority() && shards.leader(shard) == Shards.NOBODY)
                .mapToObj(shard -> "shard " + shard + " has no leader, so its vehicles' positions are refused");
        return Stream.concat(leaderless, scratches.values().stream().flatMap(Scratch::problems))
                .toList();
    }

    /** Servers whose disks are nearly full or lately were, and so should hold no replicas. */
    public Set<Integer> serversShortOfDisk() {
        return disks.serversShortOfDisk();
    }

    /** Tells the listener {@link #serversShortOfDisk} several times a second. */
    public void onShortOfDisk(Consumer<Set<Integer>> listener) {
        shortOfDisk = listener;
    }

    @Override
    public void close() {
        proposer.close();
        diskChecks.cancel();
        reads.close();
    }
}
