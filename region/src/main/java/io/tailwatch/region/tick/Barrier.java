package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells regions when all have finished a tick, so that none changes its paths while another still needs them. Each calls
 * the tick's host, which replies to all at once. Servers take turns, so one handles two calls a tick on average in a
 * cluster of any size. It only saves results: leaving early makes others' incomplete, never wrong.
 */
final class Barrier {
    private static final byte[] GO = {};

    private record Arrival(RegionVersion version, int[] servers, CompletableFuture<byte[]> reply) {}

    private final Peers peers;
    private final Liveness liveness;
    private final Loop loop;

    /** By server, for the ticks that this one hosts. A region waits at one barrier at a time. */
    private final Map<Integer, Arrival> waiting = new TreeMap<>();

    Barrier(TickParts parts, Loop loop) {
        peers = parts.peers();
        liveness = parts.liveness();
        this.loop = loop;
    }

    /** Completes on the loop, when all of the map's regions are done with the task. Cancel it to stop asking. */
    CompletableFuture<Void> arrive(RegionView task) {
        int[] servers = task.map().servers();
        ByteWriter out = RegionVersion.of(task)
                .write(new ByteWriter(32 + servers.length))
                .unsigned(servers.length);
        Arrays.stream(servers).forEach(out::unsigned);
        CompletableFuture<Void> released = new CompletableFuture<>();
        ask(servers[Math.floorMod(task.tick(), servers.length)], out.toArray(), released);
        return released;
    }

    private void ask(int host, byte[] request, CompletableFuture<Void> released) {
        if (!released.isDone()) {
            loop.when(peers.call(host, Topic.REGION_DONE, request, TickTiming.BARRIER), (_, failure) -> {
                if (failure == null) {
                    released.complete(null);
                } else {
                    loop.after(TickTiming.RECHECK, () -> ask(host, request, released));
                }
            });
        }
    }

    void host(int server, ByteReader in, CompletableFuture<byte[]> reply) {
        RegionVersion version = RegionVersion.read(in);
        int[] servers = new int[in.unsignedInt()];
        Arrays.setAll(servers, _ -> in.unsignedInt());
        waiting.put(server, new Arrival(version, servers, reply));
        review();
    }

    boolean holdsAny() {
        return !waiting.isEmpty();
    }

    /** Lets the regions go that nobody is missing for. */
    void review() {
        waiting.values().stream().filter(this::isWhole).forEach(arrival -> arrival.reply.complete(GO));
        waiting.values().removeIf(arrival -> arrival.reply.isDone());
    }

    private boolean isWhole(Arrival arrival) {
        return Arrays.stream(arrival.servers).allMatch(server -> {
            Arrival other = waiting.get(server);
            return (other != null && other.version.equals(arrival.version)) || hasPassed(server, arrival.version);
        });
    }

    /**
     * A region that has skipped the tick, or was let go before this one asked, never arrives. One that is further on
     * under an older map may yet come back.
     */
    private boolean hasPassed(int server, RegionVersion version) {
        Progress progress = Progress.of(liveness, server);
        return progress.tick() > version.tick() && progress.map() >= version.map();
    }
}
