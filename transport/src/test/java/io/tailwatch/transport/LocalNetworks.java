package io.tailwatch.transport;

import io.tailwatch.model.Schedule;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Networks in this process, on real loopback sockets, each with its own thread. */
public final class LocalNetworks implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(12_000, 28_000));

    private final Path folder;
    private final Map<Integer, Vertx> threads = new HashMap<>();
    private final Map<Integer, Network> running = new HashMap<>();

    public LocalNetworks(Path folder) {
        this.folder = folder;
    }

    public static Member member(int id) {
        return new Member(id, HOST, freePort(), freePort());
    }

    public static ClusterConfig config(int servers, int shards, int window, Schedule schedule) {
        List<Member> members =
                IntStream.range(0, servers).mapToObj(LocalNetworks::member).toList();
        return new ClusterConfig(ClusterConfig.FORMAT, "test", members, shards, window, schedule, "cost");
    }

    public static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("Never happened: " + what);
            }
            LockSupport.parkNanos(2_000_000);
        }
    }

    public Path dataDir(int id) {
        return folder.resolve("server-" + id);
    }

    public Network start(ClusterConfig config, Member self) {
        return start(config, self, "graph", null, InstantSource.system());
    }

    public Network start(ClusterConfig config, Member self, String graph, @Nullable Keys keys, InstantSource wall) {
        return run(new Network(vertx(self.id()), config, self, dataDir(self.id()), graph, keys, wall));
    }

    public Network start(ClusterConfig config, Member self, Founding founding) {
        return run(new Network(
                vertx(self.id()), config, self, dataDir(self.id()), "graph", null, InstantSource.system(), founding));
    }

    private Network run(Network network) {
        running.put(network.self(), network);
        return network;
    }

    public Vertx vertx(int id) {
        return threads.computeIfAbsent(id, _ -> Network.newVertx());
    }

    public Network get(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    public void stop(int id) {
        get(id).close();
        running.remove(id);
    }

    /** Waits until every running server sees every other as up. */
    public void awaitAllUp() {
        await(
                "all up",
                () -> running.values().stream()
                        .allMatch(network -> running.keySet().stream().allMatch(network.liveness()::isUp)));
    }

    @Override
    public void close() {
        running.values().forEach(Network::close);
        threads.values().forEach(vertx -> vertx.close().await());
    }

    static int freePort() {
        while (true) {
            int port = NEXT_PORT.getAndIncrement();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return port;
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
    }
}
