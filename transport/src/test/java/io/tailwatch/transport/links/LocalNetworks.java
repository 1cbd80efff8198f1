package io.tailwatch.transport.links;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Networks in this process, on real loopback sockets, each with its own thread. */
public final class LocalNetworks implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    /** Below the ports of the tools and of other modules' tests. */
    private static final int FIRST_PORT = 2000;

    private static final int END_PORT = 10_000;
    private static final int BLOCK = 100;

    /** Modules are tested side by side. Each process claims blocks of ports by holding their first, so none takes a stopped server's. */
    private static final Deque<ServerSocket> CLAIMS = new ArrayDeque<>();

    private static final Deque<Integer> UNUSED_PORTS = new ArrayDeque<>();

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
        return start(config, self, founding, List.of());
    }

    Network start(ClusterConfig config, Member self, Founding founding, List<Member> described) {
        return run(new Network(
                vertx(self.id()),
                config,
                self,
                dataDir(self.id()),
                "graph",
                null,
                InstantSource.system(),
                founding,
                described));
    }

    Network start(ClusterConfig config, Member self, SlowClock clock) {
        return start(config, self, clock, clock);
    }

    Network start(ClusterConfig config, Member self, SlowClock clock, InstantSource wall) {
        return run(new Network(
                vertx(self.id()),
                config,
                self,
                dataDir(self.id()),
                "graph",
                null,
                wall,
                new Founding(null),
                List.of(),
                clock::nanos));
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

    static synchronized int freePort() {
        while (true) {
            if (UNUSED_PORTS.isEmpty()) {
                claimBlock();
            }
            int port = UNUSED_PORTS.remove();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return port;
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
    }

    private static void claimBlock() {
        for (int first = FIRST_PORT; first < END_PORT; first += BLOCK) {
            try {
                CLAIMS.add(new ServerSocket(first, 1, InetAddress.getLoopbackAddress()));
                IntStream.range(first + 1, first + BLOCK).forEach(UNUSED_PORTS::add);
                return;
            } catch (IOException _) {
                // Claimed: try the next.
            }
        }
        throw new IllegalStateException("every block of ports is claimed");
    }
}
