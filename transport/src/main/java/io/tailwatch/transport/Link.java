package io.tailwatch.transport;

import io.netty.channel.ConnectTimeoutException;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.SocketAddress;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One outgoing connection to a server, dialled again when it breaks, and the calls on it. Network thread only. */
final class Link {
    /** What all of a server's links share. */
    record Dialler(Vertx vertx, NetClient client, Hello hello, FailureDetector detector, Deadlines deadlines) {}

    /** A request and whoever waits for its reply. */
    private record Call(
            Frame request,
            CompletableFuture<byte[]> reply,
            @Nullable Runnable copy) {}

    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long MAX_OUTSTANDING_BYTES = 64 << 20;
    private static final int MAX_OUTSTANDING_CALLS = 16_384;
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long REDIAL_AFTER_OBJECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Dialler dialler;
    private final Member peer;
    private final PeerAddress address;
    private final boolean bulk;
    /** All sent if the link is open, and none sent otherwise. */
    private final Map<Integer, Call> calls = new LinkedHashMap<>();

    private @Nullable Connection connection;
    private boolean dialling;
    private boolean refused;
    private boolean retired;
    private long nextDialNanos = System.nanoTime();
    private long openedNanos;
    private long repliedNanos = System.nanoTime() - DetectorTimes.LEASE;
    private long outstandingBytes;
    private int nextCall;
    private String lastObjection = "";

    Link(Dialler dialler, Member peer, PeerAddress address, boolean bulk) {
        this.address = address;
        this.dialler = dialler;
        this.peer = peer;
        this.bulk = bulk;
    }

    Member peer() {
        return peer;
    }

    boolean isOpen() {
        return connection != null && connection.trusted();
    }

    boolean isQuietFor(long nanos) {
        return System.nanoTime() - repliedNanos > nanos;
    }

    /** Whether the last attempt to connect was turned away, which silence never is. */
    boolean refused() {
        return refused;
    }

    void keepOpen() {
        if (connection == null && !dialling && !retired && System.nanoTime() - nextDialNanos >= 0) {
            SocketAddress target = address.forDialling();
            if (target != null) {
                dialling = true;
                dialler.client().connect(target).onComplete(socket -> greet(new Connection(socket)), this::dialFailed);
            }
        }
    }

    void note(Frame frame) {
        if (connection != null && connection.trusted() && !connection.congested()) {
            connection.send(frame);
        }
    }

    /** {@code copy} sends the call by a detour, if it may go by one. */
    void call(Topic topic, byte[] request, Duration timeout, CompletableFuture<byte[]> reply, @Nullable Runnable copy) {
        keepOpen();
        if (connection == null && !dialling) {
            reply.completeExceptionally(new NotSentException("server " + peer.id() + " cannot be reached"));
        } else if (outstandingBytes >= MAX_OUTSTANDING_BYTES
                || calls.size() >= MAX_OUTSTANDING_CALLS
                || request.length > Connection.MAX_BODY_BYTES
                || (connection != null && connection.congested())) {
            reply.completeExceptionally(new NotSentException("too much is waiting for server " + peer.id()));
        } else {
            int id = nextCall++;
            var frame = new Frame(Frame.Kind.REQUEST, topic, id, request);
            calls.put(id, new Call(frame, reply, copy));
            outstandingBytes += request.length;
            dialler.deadlines().add(() -> !calls.containsKey(id), timeout, () -> expire(id));
            if (connection != null && connection.trusted()) {
                connection.send(frame);
            }
        }
    }

    void copyUnanswered() {
        calls.values().stream()
                .map(Call::copy)
                .filter(Objects::nonNull)
                .toList()
                .forEach(Runnable::run);
    }

    /** Replaces a connection that has been open for at least this long. */
    void reopenIfOlderThan(long nanos) {
        if (connection != null && connection.trusted() && System.nanoTime() - openedNanos > nanos) {
            connection.close();
        }
    }

    void retire() {
        retired = true;
        if (connection != null) {
            connection.close();
        }
        failCalls(new NotSentException("the link to server " + peer.id() + " is closed"));
    }

    private void dialFailed(Throwable cause) {
        dialling = false;
        refused = cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
        nextDialNanos = System.nanoTime() + REDIAL_NANOS;
        if (Failures.isTlsRefusal(cause) && cause.getCause() instanceof SSLException handshake) {
            complain("TLS failed: " + handshake.getMessage());
        }
        failCalls(new NotSentException("server " + peer.id() + " cannot be reached: " + cause.getMessage()));
    }

    private void greet(Connection fresh) {
        dialling = false;
        connection = fresh;
        long timer = dialler.vertx().setTimer(Hello.TIMEOUT_MILLIS, _ -> fresh.close());
        fresh.onClose(() -> {
            dialler.vertx().cancelTimer(timer);
            closed(fresh.trusted());
        });
        fresh.onFrame(frame -> {
            dialler.vertx().cancelTimer(timer);
            greeted(fresh, Hello.read(frame));
        });
        if (retired) {
            fresh.close();
        }
        fresh.send(dialler.hello().frame(bulk));
    }

    private void greeted(Connection fresh, Hello theirs) {
        Optional<String> objection = dialler.hello()
                .objectionTo(theirs)
                .or(() -> Optional.of("server " + theirs.server() + " answers at its address")
                        .filter(_ -> theirs.server() != peer.id()));
        if (objection.isPresent()) {
            refused = true;
            complain(objection.get());
            fresh.close();
            return;
        }
        refused = false;
        lastObjection = "";
        openedNanos = System.nanoTime();
        fresh.trust();
        fresh.onFrame(this::receive);
        List.copyOf(calls.values()).forEach(call -> fresh.send(call.request()));
    }

    private void complain(String objection) {
        nextDialNanos = System.nanoTime() + REDIAL_AFTER_OBJECTION_NANOS;
        if (!objection.equals(lastObjection)) {
            lastObjection = objection;
            LOG.error("Refusing server {} at {}:{}: {}", peer.id(), peer.host(), peer.peerPort(), objection);
        }
    }

    private void closed(boolean wasOpen) {
        connection = null;
        dialler.detector().doubt(peer.id());
        String message = "the connection to server " + peer.id() + " broke";
        if (!wasOpen) {
            nextDialNanos = Math.max(nextDialNanos, System.nanoTime() + REDIAL_NANOS);
        }
        // A closed connection alone proves nothing: a live peer drops ours when we pause. A refusal comes at once.
        failCalls(wasOpen ? new CallFailedException(message, null) : new NotSentException(message));
        keepOpen();
    }

    private void receive(Frame frame) {
        repliedNanos = System.nanoTime();
        dialler.detector().answered(peer.id());
        Call call = remove(frame.call());
        if (call == null) {
            return;
        }
        switch (frame.kind()) {
            case REPLY -> call.reply().complete(frame.body());
            case UNSERVED -> call.reply().completeExceptionally(Handlers.unserved(peer.id(), frame.topic()));
            default ->
                call.reply()
                        .completeExceptionally(
                                new CallFailedException(new String(frame.body(), StandardCharsets.UTF_8), null));
        }
    }

    private void expire(int id) {
        Call call = remove(id);
        if (call != null) {
            dialler.detector().doubt(peer.id());
            String message =
                    "server " + peer.id() + " did not answer " + call.request().topic() + " in time";
            call.reply()
                    .completeExceptionally(isOpen() ? new TimeoutException(message) : new NotSentException(message));
        }
    }

    private void failCalls(RuntimeException failure) {
        List<Call> failed = List.copyOf(calls.values());
        failed.forEach(call -> remove(call.request().call()));
        failed.forEach(call -> call.reply().completeExceptionally(failure));
    }

    private @Nullable Call remove(int id) {
        Call call = calls.remove(id);
        if (call != null) {
            outstandingBytes -= call.request().body().length;
        }
        return call;
    }
}
