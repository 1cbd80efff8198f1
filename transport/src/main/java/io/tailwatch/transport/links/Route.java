package io.tailwatch.transport.links;

import static io.tailwatch.transport.detector.DetectorTimes.LEASE;
import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.detector.Bridges;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How calls reach one server: on two links, so that bulk replies never queue in front of heartbeats and saves, and by a
 * detour through a third server while those have stalled. A lost packet stops a connection for 200 ms or more, and among
 * 40 servers every tick waits for all 780 pairs. Network thread only.
 *
 * <p>The links count as stalled only once an echo that went through another server has come back, and far sooner. So a
 * server that is merely slow, paused or dead is never sent a copy of anything.
 */
final class Route {
    private static final Topic[] TOPICS = Topic.values();
    private static final byte[] NOTHING = {};

    /** Between overloaded servers every way is slow and any may win, and copies would only add to the load. */
    private static final int SLOWER_BY = 3;

    /** A reply proves the links for this long. Callers suspect a server whenever it is slow, which is mostly for its work. */
    private static final long PROVEN_FOR_NANOS = 60 * MILLI;

    private static final long CONFIRMED_FOR_NANOS = 100 * MILLI;

    /** By then the connection has been replaced. */
    private static final Duration LONGEST_STALL = Duration.ofNanos(LEASE);

    final Member peer;
    final Link urgent;
    private final Link bulk;
    private final Links links;
    private final int self;

    /** The direct echo that is awaited, if any. */
    private CompletableFuture<byte[]> echo = CompletableFuture.completedFuture(NOTHING);

    private long suspectedNanos;
    private long confirmedNanos;
    private long nextScoutNanos;
    private @Nullable Route through;

    Route(Links links, Member peer, Hello hello) {
        this.links = links;
        this.peer = peer;
        self = hello.server();
        var address = new PeerAddress(peer);
        urgent = new Link(links, peer, address, hello.onLink(false));
        bulk = new Link(links, peer, address, hello.onLink(true));
    }

    /** Serves the other servers' echoes and detours. */
    static void serveDetours(Peers peers) {
        Peers.Handler passOn = (_, request) -> {
            var in = new ByteReader(request);
            int server = in.unsignedInt();
            Topic topic = TOPICS[in.unsignedInt()];
            Duration timeout = Duration.ofMillis(in.unsigned());
            return peers.call(server, topic, in.block(), timeout);
        };
        peers.serve(Topic.DETOUR, passOn);
        peers.serve(Topic.BULK_DETOUR, passOn);
        peers.serve(Topic.ECHO, (_, _) -> CompletableFuture.completedFuture(NOTHING));
    }

    /** Goes by the {@link Bridges bridge} instead, if there is one for the topic. */
    void callOrBridge(
            Topic topic,
            byte[] request,
            Duration timeout,
            @Nullable Runnable beforeCopy,
            CompletableFuture<byte[]> reply) {
        OptionalInt bridge = Bridges.carries(topic) ? links.detector.bridgeTo(peer.id()) : OptionalInt.empty();
        Optional<Route> other = bridge.isPresent() ? links.to(bridge.getAsInt()) : Optional.empty();
        if (other.isPresent()) {
            callThrough(other.get(), Bridges.topicFor(topic), Bridges.wrap(self, topic, request), timeout, reply);
        } else {
            call(topic, request, timeout, beforeCopy, reply);
        }
    }

    /** With {@code beforeCopy} a copy goes by any detour, now or later, and whichever reply comes first counts. */
    private void call(
            Topic topic,
            byte[] request,
            Duration timeout,
            @Nullable Runnable beforeCopy,
            CompletableFuture<byte[]> reply) {
        Runnable copy = () -> {
            if (beforeCopy != null && through != null && isSuspected() && !reply.isDone()) {
                beforeCopy.run();
                var _ = callThrough(through, topic, request, timeout).thenAccept(reply::complete);
            }
        };
        (topic.bulk() ? bulk : urgent).call(topic, request, timeout, reply, copy);
        copy.run();
    }

    void step(long nowNanos) {
        urgent.keepOpen();
        if (urgent.isOpen()) {
            bulk.keepOpen();
        }
        urgent.expireCalls(nowNanos);
        bulk.expireCalls(nowNanos);
        if (isSuspected()) {
            links.detector.doubt(peer.id());
            if (through != null && hasDetour()) {
                scout(through);
            } else if (nowNanos - nextScoutNanos >= 0 && links.takeCheck()) {
                // Each waits as long again, since a server that nobody reaches is most likely paused or overloaded.
                nextScoutNanos = nowNanos + (nowNanos - (through == null ? suspectedNanos : confirmedNanos));
                links.anyResponsive().ifPresent(this::scout);
            }
        }
    }

    void redial() {
        urgent.reopenIfOlderThan(LEASE);
        bulk.reopenIfOlderThan(LEASE);
    }

    void notePeerHasCalled() {
        urgent.notePeerHasCalled();
        bulk.notePeerHasCalled();
    }

    void retire() {
        urgent.retire();
        bulk.retire();
    }

    /** Whether the links are stalled, and the server has just answered by way of another. */
    boolean hasDetour() {
        return through != null && isSuspected() && links.nanos() - confirmedNanos < CONFIRMED_FOR_NANOS;
    }

    boolean isSuspected() {
        return !echo.isDone();
    }

    /** Whether {@link #suspect} would send an echo. */
    boolean isUnproven() {
        return urgent.isOpen()
                && !isSuspected()
                && urgent.isQuietFor(PROVEN_FOR_NANOS)
                && bulk.isQuietFor(PROVEN_FOR_NANOS);
    }

    void suspect() {
        if (isUnproven()) {
            echo = new CompletableFuture<>();
            suspectedNanos = links.nanos();
            nextScoutNanos = suspectedNanos;
            through = null;
            call(Topic.ECHO, NOTHING, LONGEST_STALL, null, echo);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void scout(Route other) {
        long leftNanos = links.nanos();
        var _ = callThrough(other, Topic.ECHO, NOTHING, LONGEST_STALL).thenRun(() -> {
            long now = links.nanos();
            if (now - suspectedNanos <= SLOWER_BY * (now - leftNanos)) {
                // The first moment from which as quick a scout would count.
                nextScoutNanos = suspectedNanos + (SLOWER_BY - 1) * (now - leftNanos);
            } else if (isSuspected()) {
                confirmedNanos = now;
                nextScoutNanos = now;
                if (through != other) {
                    through = other;
                    urgent.copyUnanswered();
                    bulk.copyUnanswered();
                }
            }
        });
    }

    private CompletableFuture<byte[]> callThrough(Route other, Topic topic, byte[] request, Duration timeout) {
        var reply = new CompletableFuture<byte[]>();
        callThrough(other, topic, request, timeout, reply);
        return reply;
    }

    @SuppressWarnings("EnumOrdinal")
    private void callThrough(
            Route other, Topic topic, byte[] request, Duration timeout, CompletableFuture<byte[]> reply) {
        byte[] wrapped = new ByteWriter(request.length + 24)
                .unsigned(peer.id())
                .unsigned(topic.ordinal())
                .unsigned(timeout.toMillis())
                .block(request)
                .toArray();
        other.call(topic.bulk() ? Topic.BULK_DETOUR : Topic.DETOUR, wrapped, timeout, null, reply);
    }
}
