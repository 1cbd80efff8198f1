package io.tailwatch.transport;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A way to one server through a third, while the direct one has stalled. A lost packet stops a connection for 200 ms or
 * more, and among 40 servers every tick waits for all 780 pairs. Network thread only.
 *
 * <p>A way counts as stalled only once an echo that went through another server has come back, and far sooner. So a
 * server that is merely slow, paused or dead is never sent a copy of anything.
 */
final class Detour {
    static final int NOBODY = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Detour.class);
    private static final Topic[] TOPICS = Topic.values();
    private static final byte[] NOTHING = {};

    /** Between overloaded servers every way is slow and any may win, and copies would only add to the load. */
    private static final int SLOWER_BY = 3;

    /** A reply proves the way for this long. Callers suspect a server whenever it is slow, which is mostly for its work. */
    private static final long PROVEN_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long CONFIRMED_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** By then the connection has been replaced. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(1);

    private final int target;
    private final IntFunction<Links.@Nullable Pair> links;
    private final IntSupplier anyOther;

    /** The direct echo that is awaited, if any. */
    private CompletableFuture<byte[]> echo = CompletableFuture.completedFuture(NOTHING);

    private long suspectedNanos;
    private long confirmedNanos;
    private int through = NOBODY;

    /** The server that passed on the last echo that went round, if it came back. */
    private int scouted = NOBODY;

    /** {@code anyOther} picks a server to go through, or {@link #NOBODY}. */
    Detour(int target, IntFunction<Links.@Nullable Pair> links, IntSupplier anyOther) {
        this.target = target;
        this.links = links;
        this.anyOther = anyOther;
    }

    /** Serves the other servers' echoes and detours. */
    static void serve(Peers peers) {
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

    /** Whether the direct way is stalled, and the server has just answered by another. */
    boolean isOpen() {
        return through != NOBODY && !echo.isDone() && System.nanoTime() - confirmedNanos < CONFIRMED_FOR_NANOS;
    }

    boolean isSuspected() {
        return !echo.isDone();
    }

    void suspect() {
        Links.Pair direct = links.apply(target);
        if (direct != null && direct.urgent().isOpen() && echo.isDone() && direct.isQuietFor(PROVEN_FOR_NANOS)) {
            echo = new CompletableFuture<>();
            suspectedNanos = System.nanoTime();
            through = NOBODY;
            direct.urgent().call(Topic.ECHO, NOTHING, LONGEST_STALL, echo, null);
        }
    }

    /** Sends a copy of a call if there is a detour. Whichever reply comes first counts. */
    void copy(Topic topic, byte[] request, Duration timeout, Runnable beforeCopy, CompletableFuture<byte[]> reply) {
        if (through != NOBODY && !echo.isDone() && !reply.isDone()) {
            beforeCopy.run();
            var _ = send(through, topic, request, timeout).thenAccept(reply::complete);
        }
    }

    /** At each step while the direct echo is awaited: tries one server while that answers, and others when it does not. */
    void scout() {
        int server = scouted == NOBODY ? anyOther.getAsInt() : scouted;
        scouted = NOBODY;
        long leftNanos = System.nanoTime();
        var _ = send(server, Topic.ECHO, NOTHING, LONGEST_STALL).thenRun(() -> {
            long now = System.nanoTime();
            if (isSuspected() && now - suspectedNanos > SLOWER_BY * (now - leftNanos)) {
                scouted = server;
                confirm(server);
            }
        });
    }

    private void confirm(int server) {
        confirmedNanos = System.nanoTime();
        Links.Pair direct = links.apply(target);
        if (through != server && direct != null) {
            LOG.debug("Going to server {} through server {}", target, server);
            through = server;
            direct.urgent().copyUnanswered();
            direct.bulk().copyUnanswered();
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private CompletableFuture<byte[]> send(int server, Topic topic, byte[] request, Duration timeout) {
        Links.Pair first = links.apply(server);
        if (first == null) {
            return CompletableFuture.failedFuture(new NotSentException("there is no server to go through"));
        }
        byte[] wrapped = new ByteWriter(request.length + 24)
                .unsigned(target)
                .unsigned(topic.ordinal())
                .unsigned(timeout.toMillis())
                .block(request)
                .toArray();
        var reply = new CompletableFuture<byte[]>();
        first.of(topic).call(topic.bulk() ? Topic.BULK_DETOUR : Topic.DETOUR, wrapped, timeout, reply, null);
        return reply;
    }
}
