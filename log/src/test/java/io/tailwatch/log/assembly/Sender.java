package io.tailwatch.log.assembly;

import io.tailwatch.model.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;

/** A plain client of a {@link SimulatedLog}: requests come due at a steady rate, and wait for one of a pool of connections. */
public final class Sender {
    record Sent(long tick, long[] vehicles, long[] points, CompletableFuture<byte[]> outcomes) {}

    private record Due(long tick, long firstVehicle) {}

    public final List<Sent> sent = new ArrayList<>();
    public long slowestMillis;
    public int size = 20;
    Duration turnaround = Duration.ofNanos(100_000);
    IntSupplier gateway;

    private final SimulatedLog cluster;
    private final ArrayDeque<Due> due = new ArrayDeque<>();
    private int idleConnections;
    private boolean writing;

    public Sender(SimulatedLog cluster, int connections) {
        this.cluster = cluster;
        idleConnections = connections;
        gateway = () -> cluster.random.nextInt(cluster.servers.size());
    }

    /** The same vehicles in every tick, from the start of the next. Each request is delayed by the supplier's milliseconds. */
    public Sender plan(long firstVehicle, int perTick, int ticks, IntSupplier delayMillis) {
        long length = cluster.config.schedule().tickMillis();
        for (long tick = cluster.tick() + 1; tick <= cluster.tick() + ticks; tick++) {
            Duration start =
                    Duration.ofMillis(tick * length - cluster.time.wall().millis());
            for (int i = 0; i < perTick; i++) {
                var request = new Due(tick, firstVehicle + (long) i * size);
                Duration at = start.plusNanos(i * length * 1_000_000 / perTick).plusMillis(delayMillis.getAsInt());
                cluster.world.after(at, () -> {
                    due.add(request);
                    sendNext();
                });
            }
        }
        return this;
    }

    public List<Outcome> outcomes() {
        return sent.stream()
                .flatMap(request -> Town.outcomes(request.outcomes().resultNow()).stream())
                .distinct()
                .toList();
    }

    private void sendNext() {
        if (writing || idleConnections == 0 || due.isEmpty()) {
            return;
        }
        Due request = due.remove();
        idleConnections--;
        writing = true;
        cluster.world.after(turnaround, () -> {
            long[] vehicles = LongStream.range(request.firstVehicle, request.firstVehicle + size)
                    .toArray();
            long[] points = Town.points(cluster.random, size);
            long sentAt = cluster.time.nanos();
            var outcomes = cluster.log(gateway.getAsInt()).save(request.tick, vehicles, points);
            sent.add(new Sent(request.tick, vehicles, points, outcomes));
            var _ = outcomes.whenComplete((_, _) -> {
                slowestMillis = Math.max(slowestMillis, (cluster.time.nanos() - sentAt) / 1_000_000);
                idleConnections++;
                sendNext();
            });
            writing = false;
            sendNext();
        });
    }
}
