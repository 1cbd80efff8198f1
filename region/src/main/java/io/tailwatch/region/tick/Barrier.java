package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.RegionView;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells regions when all have finished a tick, so that none changes its paths while another still needs them. Each calls
 * the tick's host, which replies to all at once. Servers take turns, so one handles two calls a tick on average in a
 * cluster of any size. It only saves results: leaving early makes others' incomplete, never wrong.
 */
final class Barrier {
    private static final byte[] GO = {1};
    private static final byte[] ASK_AGAIN = {0};

    private record Meeting(int[] servers, Map<Integer, CompletableFuture<byte[]>> arrived, long sinceNanos) {}

    private final Peers peers;
    private final Liveness liveness;
    private final Platform platform;
    private final Loop loop;
    private final Map<RegionVersion, Meeting> hosted = new LinkedHashMap<>();

    Barrier(TickParts parts, Loop loop) {
        peers = parts.peers();
        liveness = parts.liveness();
        platform = parts.platform();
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
            CompletableFuture<byte[]> asked = peers.call(host, Topic.REGION_DONE, request, Timing.HOLD.multipliedBy(2))
                    .exceptionally(_ -> ASK_AGAIN);
            loop.then(asked, reply -> {
                if (Arrays.equals(reply, GO)) {
                    released.complete(null);
                } else {
                    loop.after(Timing.RECHECK, () -> ask(host, request, released));
                }
            });
        }
    }

    void host(int server, ByteReader in, CompletableFuture<byte[]> reply) {
        RegionVersion version = RegionVersion.read(in);
        int[] servers = new int[in.unsignedInt()];
        Arrays.setAll(servers, _ -> in.unsignedInt());
        Meeting meeting = hosted.computeIfAbsent(version, _ -> new Meeting(servers, new TreeMap<>(), platform.nanos()));
        CompletableFuture<byte[]> earlier = meeting.arrived.put(server, reply);
        if (earlier != null) {
            earlier.complete(ASK_AGAIN);
        }
        review();
    }

    /** Ends the meetings that nobody is missing from, and the old ones. */
    void review() {
        hosted.entrySet().removeIf(entry -> {
            Meeting meeting = entry.getValue();
            boolean whole = Arrays.stream(meeting.servers)
                    .allMatch(server -> meeting.arrived.containsKey(server) || hasPassed(server, entry.getKey()));
            boolean ends = whole || platform.nanos() - meeting.sinceNanos > Timing.HOLD.toNanos();
            if (ends) {
                meeting.arrived.values().forEach(reply -> reply.complete(whole ? GO : ASK_AGAIN));
            }
            return ends;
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
