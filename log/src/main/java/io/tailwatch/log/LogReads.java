package io.tailwatch.log;

import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All reading of the log on one server: what it asks of the shards, and what its replicas answer. */
final class LogReads {
    /** How soon a read notices a new leader or an overdue seal. */
    private static final Duration TEND = Duration.ofMillis(20);

    private final Peers peers;
    private final Platform platform;
    private final Loop loop;
    private final PathReader reader;
    private final PathService service;
    private final Standby standby;
    private final VehicleReads vehicles;
    private Loop.@Nullable Timer tending;

    LogReads(
            Shards shards,
            TickClock clock,
            LocalReplicas replicas,
            VehicleReads.Barrier barrier,
            Peers peers,
            Platform platform,
            Loop loop,
            int window) {
        this.peers = peers;
        this.platform = platform;
        this.loop = loop;
        reader = new PathReader(shards, peers, loop);
        service = new PathService(replicas, clock, platform, loop);
        standby = new Standby(shards, replicas, clock, platform, loop);
        vehicles = new VehicleReads(shards, clock, replicas, barrier, peers, platform, loop, window);
    }

    void start() {
        peers.serve(Topic.READ_PATHS, (_, request) -> service.serve(request));
        peers.serve(Topic.READ_VEHICLE, (_, request) -> vehicles.serve(request));
        tending = loop.every(TEND, () -> {
            service.review();
            reader.tend();
            standby.tend();
        });
    }

    /** From the thread that has applied a seal. */
    void sealed() {
        service.sealed();
    }

    CompletableFuture<byte[]> ask(PathQuestion question) {
        return reader.read(question);
    }

    /** The same with the answer decoded. Cancelling it ends the read. */
    <T> CompletableFuture<T> ask(PathQuestion question, Function<byte[], T> decode) {
        CompletableFuture<byte[]> read = reader.read(question);
        CompletableFuture<T> decoded = read.thenApplyAsync(decode, platform.workers(question.priority()));
        Futures.when(decoded, (_, _) -> read.cancel(false));
        return decoded;
    }

    CompletableFuture<List<PositionLog.Saved>> recent(long vehicle) {
        return vehicles.recent(vehicle);
    }

    long cpuNanos() {
        return service.cpuNanos();
    }

    void close() {
        if (tending != null) {
            tending.cancel();
        }
        loop.execute(() -> {
            reader.close();
            service.close();
        });
    }
}
