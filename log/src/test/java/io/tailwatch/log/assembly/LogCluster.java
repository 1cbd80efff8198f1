package io.tailwatch.log.assembly;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.ratis.RatisGroups;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import io.tailwatch.transport.links.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Servers in this process that run the log alone, on real sockets and disks. */
final class LogCluster implements AutoCloseable {

    record Server(Liveness liveness, RatisGroups groups, ShardedLog log, TickClock clock, AtomicLong freeBytes) {}

    /** The control group needs a machine too. */
    private static final class Idle implements Machine {
        @Override
        public byte[] apply(long index, ByteBuffer entry) {
            return new byte[0];
        }

        @Override
        public Optional<Checkpoint> checkpoint() {
            return Optional.empty();
        }

        @Override
        public void restore(Checkpoint checkpoint) {}

        @Override
        public void close() {}
    }

    static final long DISK_BYTES = 1L << 40;

    final ClusterConfig config;
    private final BiFunction<Integer, ClusterConfig, ClusterConfig> seenBy;
    private final LocalNetworks networks;
    private final Map<Integer, List<FileChannel>> scratchFiles = new ConcurrentHashMap<>();
    private final Platform platform = new ThreadPlatform(2);
    private final Map<Integer, Server> running = new ConcurrentHashMap<>();

    LogCluster(Path folder, int servers, int shards, Schedule schedule) {
        this(folder, servers, shards, schedule, (_, config) -> config);
    }

    /** @param seenBy gives the addresses at which a server dials the others */
    LogCluster(
            Path folder,
            int servers,
            int shards,
            Schedule schedule,
            BiFunction<Integer, ClusterConfig, ClusterConfig> seenBy) {
        this.seenBy = seenBy;
        config = LocalNetworks.config(servers, shards, 6, schedule);
        networks = new LocalNetworks(folder);
        IntStream.range(0, servers).forEach(this::start);
        awaitLeaders();
    }

    Server server(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    ShardedLog log(int id) {
        return server(id).log();
    }

    int leader(int shard) {
        return running.keySet().stream()
                .filter(id -> server(id).groups().leads(Groups.of(shard, 0)))
                .findAny()
                .orElse(Shards.NOBODY);
    }

    void closeTicks(long closed, long published) {
        running.values().forEach(server -> server.clock().advance(closed, published));
    }

    void awaitLeaders() {
        networks.awaitAllUp();
        LocalNetworks.await(
                "leaders known to all",
                () -> IntStream.range(0, config.shards())
                        .allMatch(shard -> running.values().stream()
                                .allMatch(server -> server.groups()
                                        .leader(Groups.of(shard, 0))
                                        .equals(OptionalInt.of(leader(shard))))));
    }

    void start(int id) {
        Member self = config.members().get(id);
        Network network = networks.start(seenBy.apply(id, config), self);
        var groups = new RatisGroups(config, networks.dataDir(id), networks.dataDir(id), network);
        var clock = new TickClock(config.schedule(), network.liveness());
        clock.grant(SimulatedLog.ENDLESS);
        var free = new AtomicLong(DISK_BYTES);
        var log = new ShardedLog(
                config,
                Town.ROADS,
                platform,
                network,
                network.liveness(),
                groups,
                clock,
                VehicleRoom.UNLIMITED,
                new ShardedLog.Storage(
                        () -> new DiskWatch.Disk(free.get(), DISK_BYTES),
                        _ -> new ScratchFiles(_ -> {}, () -> openScratch(id)),
                        networks.dataDir(id)));
        groups.start(group -> group == Groups.CONTROL ? new Idle() : log.newMachine(group));
        log.start();
        running.put(id, new Server(network.liveness(), groups, log, clock, free));
    }

    /** Puts zeros in the place of all that the server has in scratch files, as failed writebacks would. */
    void loseScratch(int id) throws IOException {
        for (FileChannel file : scratchFiles.getOrDefault(id, List.of())) {
            file.write(ByteBuffer.allocate((int) file.size()), 0);
        }
    }

    /** Makes every write to the scratch files that the server now has fail. */
    void closeScratch(int id) throws IOException {
        for (FileChannel file : scratchFiles.get(id)) {
            file.close();
        }
    }

    int scratchFilesOpened(int id) {
        return scratchFiles.getOrDefault(id, List.of()).size();
    }

    private FileChannel openScratch(int id) throws IOException {
        Path name = Files.createTempFile(networks.dataDir(id), "scratch", "");
        FileChannel file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
        scratchFiles.computeIfAbsent(id, _ -> new CopyOnWriteArrayList<>()).add(file);
        return file;
    }

    /** The network goes first, so that the others see a crash and not a farewell. */
    void stop(int id) {
        Server server = Objects.requireNonNull(running.remove(id));
        networks.stop(id);

        server.groups().close();
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::stop);
        networks.close();
        platform.close();
    }
}
