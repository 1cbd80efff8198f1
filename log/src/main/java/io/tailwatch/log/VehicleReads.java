package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads one vehicle's positions from its shard's leader, after an entry has proved that it still leads. */
final class VehicleReads {
    /** Commits an entry, after which this replica holds every position acknowledged before the call. */
    interface Barrier {
        CompletableFuture<?> commit(int shard, long closed);
    }

    /** A fraction of an election. */
    private static final Duration RETRY = Duration.ofMillis(25);
    /** Each costs a Raft entry, so a flood of them must not crowd out the saves. */
    private static final int MAX_SERVED_AT_ONCE = 32;

    private final Shards shards;
    private final TickClock clock;
    private final LocalReplicas replicas;
    private final Barrier barrier;
    private final Peers peers;
    private final Platform platform;
    private final Loop loop;
    private final int window;
    private final AtomicInteger serving = new AtomicInteger();

    VehicleReads(
            Shards shards,
            TickClock clock,
            LocalReplicas replicas,
            Barrier barrier,
            Peers peers,
            Platform platform,
            Loop loop,
            int window) {
        this.shards = shards;
        this.clock = clock;
        this.replicas = replicas;
        this.barrier = barrier;
        this.peers = peers;
        this.platform = platform;
        this.loop = loop;
        this.window = window;
    }

    /** Fails if no leader answers within about a second. */
    CompletableFuture<List<PositionLog.Saved>> recent(long vehicle) {
        return ask(vehicle, platform.nanos() + Rounds.PATIENCE.toNanos()).thenApply(reply -> {
            var saved = new ArrayList<PositionLog.Saved>();
            for (var in = new ByteReader(reply); in.hasMore(); ) {
                saved.add(new PositionLog.Saved(in.unsigned(), in.unsigned()));
            }
            return saved;
        });
    }

    /** The window of the last closed tick, and whatever is saved for ticks still open. */
    CompletableFuture<byte[]> serve(byte[] request) {
        var in = new ByteReader(request);
        long vehicle = in.unsigned();
        int shard = shards.of(vehicle);
        ShardMachine machine = replicas.get(shard);
        if (machine == null || serving.get() >= MAX_SERVED_AT_ONCE) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("shard " + shard + " cannot be read here now"));
        }
        serving.incrementAndGet();
        return Futures.after(
                barrier.commit(shard, in.signed())
                        .thenApplyAsync(_ -> positions(machine, vehicle), platform.workers(Priority.SAVING)),
                (_, _) -> serving.decrementAndGet());
    }

    private byte[] positions(ShardMachine machine, long vehicle) {
        var out = new ByteWriter(16 * window);
        long from = machine.table().sealed() - window + 1;
        machine.table()
                .positions(
                        vehicle,
                        from,
                        Long.MAX_VALUE,
                        (tick, point) -> out.unsigned(tick).unsigned(point));
        if (machine.isClosed()) {
            throw new IllegalStateException("the replica is gone");
        }
        return out.toArray();
    }

    private CompletableFuture<byte[]> ask(long vehicle, long giveUpAt) {
        byte[] request =
                new ByteWriter(16).unsigned(vehicle).signed(clock.toldClosed()).toArray();
        int leader = shards.leader(shards.of(vehicle));
        CompletableFuture<byte[]> call = leader == Shards.NOBODY
                ? CompletableFuture.failedFuture(new NotSentException("the vehicle's shard has no leader within reach"))
                : peers.call(leader, Topic.READ_VEHICLE, request, Rounds.PATIENCE);
        return call.exceptionallyComposeAsync(
                failure -> platform.nanos() - giveUpAt < 0
                        ? ask(vehicle, giveUpAt)
                        : CompletableFuture.failedFuture(failure),
                retry -> loop.after(RETRY, retry));
    }
}
