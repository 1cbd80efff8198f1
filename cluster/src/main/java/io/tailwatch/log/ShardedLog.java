package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.net.Deadlines;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.Scratch;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The position log as one server takes part in it: as a gateway to every shard, as the leader of some, and as a replica
 * of a few more.
 */
public final class ShardedLog implements PositionLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardedLog.class);
    private static final long TEND_MILLIS = 20;
    private static final long ROOM_MILLIS = 200;
    private static final long BEHIND_TICKS = 2;

    private final ClusterConfig config;
    private final Plane plane;
    private final Platform platform;
    private final Loop loop;
    private final IntFunction<Scratch> scratchOfShard;
    private final Peers peers;
    private final LocalReplicas replicas = new LocalReplicas();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log-timer").daemon().factory());
    /** Its queue is bounded by those who fill it. */
    private final ExecutorService lookups = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-lookup").daemon().factory());

    private final Deadlines deadlines = new Deadlines();
    private final Shards shards;
    private final Closings closings;
    private final Room room;
    private final Forwarder forwarder;
    private final Proposer proposer;
    private final LogReads reads;

    public ShardedLog(
            ClusterConfig config,
            RoadIndex roads,
            Platform platform,
            Peers peers,
            Liveness liveness,
            Groups groups,
            ManualTicks manual,
            Path dataDir) {
        this(
                config,
                roads,
                platform,
                peers,
                liveness,
                groups,
                manual,
                () -> Room.Disk.of(dataDir),
                shard -> new ScratchFiles(dataDir.resolve("scratch").resolve("shard-" + shard)));
    }

    ShardedLog(
            ClusterConfig config,
            RoadIndex roads,
            Platform platform,
            Peers peers,
            Liveness liveness,
            Groups groups,
            ManualTicks manual,
            Supplier<Room.Disk> disk,
            IntFunction<Scratch> scratchOfShard) {
        this.config = config;
        this.platform = platform;
        this.scratchOfShard = scratchOfShard;
        this.peers = peers;
        loop = platform.newLoop("log");
        plane = roads.plane();
        shards = new Shards(config.shards(), groups, liveness);
        closings = new Closings(config.schedule(), liveness, manual);
        room = new Room(shards, replicas, disk);
        forwarder = new Forwarder(shards, closings, peers);
        proposer = new Proposer(shards, closings, replicas, room, lookups, deadlines);
        reads = new LogReads(shards, closings, replicas, proposer::barrier, peers, platform, loop, config.window());
    }

    /** A fresh replica of the shard, which is group {@code shard + 1}. It takes the place of any earlier one. */
    public Machine newMachine(int shard) {
        var machine = new ShardMachine(config, plane, scratchOfShard.apply(shard), platform, reads::sealed);
        replicas.put(shard, machine);
        return machine;
    }

    public void start() {
        peers.serve(Topic.SAVE_POSITIONS, proposer::serve);
        peers.serve(Topic.RELAY_POSITIONS, (_, request) -> forwarder.relay(request));
        reads.start();
        forwarder.start();
        proposer.start();
        repeat(ROOM_MILLIS, room::check);
        repeat(TEND_MILLIS, deadlines::check);
    }

    @Override
    public CompletableFuture<byte[]> save(long tick, long[] vehicles, long[] points) {
        return forwarder.save(tick, vehicles, points);
    }

    @Override
    public CompletableFuture<List<Saved>> recent(long vehicle) {
        return reads.recent(vehicle);
    }

    @Override
    public CompletableFuture<byte[]> readPaths(int shard, long tick, byte[] request) {
        return readPaths(shard, tick, request, Priority.LIVE);
    }

    @Override
    public CompletableFuture<byte[]> readPaths(int shard, long tick, byte[] request, Priority priority) {
        return reads.ask(new PathQuestion(shard, tick, PathQuestion.Kind.PATHS, priority, request));
    }

    @Override
    public CompletableFuture<byte[]> readPathsEarly(int shard, long tick, byte[] request) {
        return reads.ask(new PathQuestion(shard, tick, PathQuestion.Kind.PATHS_OR_DRAFT, Priority.LIVE, request));
    }

    @Override
    public CompletableFuture<Long> firstNotSilent(int shard, long from, long closed) {
        return reads.ask(PathQuestion.firstNotSilent(shard, from, closed), PathQuestion::tickIn);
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

    /** Whether a replica here has yet to apply ticks that closed a while ago. */
    public boolean isBehind() {
        long recent = closings.closed() - BEHIND_TICKS;
        return IntStream.range(0, shards.count())
                .anyMatch(shard -> shards.replicas(shard).contains(peers.self()) && sealedThrough(shard) < recent);
    }

    /** Servers whose disks are nearly full or lately were, and so should hold no replicas. */
    public Set<Integer> serversShortOfDisk() {
        return room.serversShortOfDisk();
    }

    /** Tells the listener {@link #serversShortOfDisk} several times a second. */
    public void onShortOfDisk(Consumer<Set<Integer>> listener) {
        repeat(ROOM_MILLIS, () -> listener.accept(serversShortOfDisk()));
    }

    @Override
    public void close() {
        timer.shutdownNow();
        forwarder.close();
        proposer.close();
        deadlines.close();
        reads.close();
        lookups.shutdownNow();
    }

    private void repeat(long millis, Runnable task) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error("Unexpected failure in the log's timer", e);
            }
        };
        var _ = timer.scheduleWithFixedDelay(guarded, 0, millis, TimeUnit.MILLISECONDS);
    }
}
