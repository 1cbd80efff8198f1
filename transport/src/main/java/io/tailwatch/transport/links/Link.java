package io.tailwatch.transport.links;

import io.tailwatch.transport.CallFailedException;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.detector.DetectorTimes;
import io.vertx.core.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One outgoing connection to a server, dialled again when it breaks, and the calls on it. Network thread only. */
final class Link implements Connection.Listener {
    /** @param copy sends the call by a detour, if it may go by one */
    private record Call(Frame request, long deadlineNanos, CompletableFuture<byte[]> reply, Runnable copy) {}

    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long MAX_OUTSTANDING_BYTES = 64 << 20;
    private static final int MAX_OUTSTANDING_CALLS = 16_384;

    private final Links links;
    private final Member peer;
    private final PeerAddress address;
    private final Hello hello;
    private final Redials redials;

    /** All sent if the link is open, and none sent otherwise. */
    private final Map<Integer, Call> calls = new LinkedHashMap<>();

    /** Only once it has been greeted. */
    private @Nullable Connection connection;

    private long incarnation;
    private boolean dialling;
    private boolean refused;
    private boolean retired;
    private long openedNanos;
    private long repliedNanos;
    private long outstandingBytes;
    private int nextCall;
    private String lastObjection = "";

    Link(Links links, Member peer, PeerAddress address, Hello hello) {
        this.links = links;
        this.peer = peer;
        this.address = address;
        this.hello = hello;
        redials = new Redials(links.nanos());
        repliedNanos = links.nanos() - DetectorTimes.LEASE;
    }

    boolean isOpen() {
        return connection != null;
    }

    boolean leadsToAnotherThan(long caller) {
        return isOpen() && incarnation != caller;
    }

    boolean isQuietFor(long nanos) {
        return links.nanos() - repliedNanos > nanos;
    }

    /** Whether the last attempt to connect was turned away, which silence never is. */
    boolean refused() {
        return refused;
    }

    void notePeerHasCalled() {
        redials.heard();
    }

    void keepOpen() {
        if (connection == null && !dialling && !retired && redials.isDue(links.nanos())) {
            SocketAddress target = address.forDialling();
            if (target != null) {
                dialling = true;
                links.dial(target, hello.missing(links.counts(peer.id()) ? peer.id() : null), this)
                        .onFailure(this::dialFailed);
            }
        }
    }

    void note(Frame frame) {
        if (connection != null && !connection.congested()) {
            connection.send(frame);
        }
    }

    void call(Topic topic, byte[] request, Duration timeout, CompletableFuture<byte[]> reply, Runnable copy) {
        keepOpen();
        if (connection == null && !dialling) {
            reply.completeExceptionally(new NotSentException("server " + peer.id() + " cannot be reached"));
        } else if (outstandingBytes >= MAX_OUTSTANDING_BYTES
                || calls.size() >= MAX_OUTSTANDING_CALLS
                || request.length > Connection.MAX_BODY_BYTES
                || (connection != null && connection.congested())) {
            reply.completeExceptionally(new NotSentException("too much is waiting for server " + peer.id()));
        } else {
            var frame = new Frame(Frame.Kind.REQUEST, topic, nextCall++, request);
            calls.put(frame.call(), new Call(frame, links.nanos() + timeout.toNanos(), reply, copy));
            outstandingBytes += request.length;
            if (connection != null) {
                connection.send(frame);
            }
        }
    }

    /** Time limits are nearly always met, so they are looked through at each step. A timer each would wake the thread. */
    void expireCalls(long nowNanos) {
        for (Call call : calls.isEmpty() ? List.<Call>of() : List.copyOf(calls.values())) {
            if (nowNanos - call.deadlineNanos() >= 0) {
                links.detector.doubt(peer.id());
                String message = "server " + peer.id() + " did not answer "
                        + call.request().topic() + " in time";
                fail(call, isOpen() ? new TimeoutException(message) : new NotSentException(message));
            }
        }
    }

    void copyUnanswered() {
        List.copyOf(calls.values()).forEach(call -> call.copy().run());
    }

    /** Replaces a connection that has been open for at least this long. */
    void reopenIfOlderThan(long nanos) {
        if (connection != null && links.nanos() - openedNanos > nanos) {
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
        refused = Failures.isClosedPort(cause);
        if (Failures.isTlsRefusal(cause) && cause.getCause() instanceof SSLException handshake) {
            complain("TLS failed: " + handshake.getMessage());
        }
        endDial(cause.getMessage(), refused);
    }

    private void endDial(@Nullable String why, boolean portIsClosed) {
        dialling = false;
        redials.failed(portIsClosed, links.nanos());
        failCalls(new NotSentException("server " + peer.id() + " cannot be reached: " + why));
    }

    @Override
    public boolean greeted(Connection fresh, Hello theirs) {
        Optional<String> objection = hello.objectionTo(theirs)
                .or(() -> Optional.of("server " + theirs.server() + " answers at its address")
                        .filter(_ -> theirs.server() != peer.id()))
                .or(() -> Optional.of("a process that has been replaced answers at its address. Stop that one")
                        .filter(_ -> links.incarnations.isReplaced(peer.id(), theirs.incarnation())))
                .or(() -> links.founding.objectionTo(theirs));
        objection.ifPresent(this::complain);
        refused = objection.isPresent();
        if (refused || retired) {
            fresh.close();
            return false;
        }
        incarnation = theirs.incarnation();
        links.incarnations.noteReached(peer.id(), incarnation);
        links.detector.connected(peer.id());
        connection = fresh;
        redials.heard();
        dialling = false;
        lastObjection = "";
        openedNanos = links.nanos();
        List.copyOf(calls.values()).forEach(call -> fresh.send(call.request()));
        return true;
    }

    private void complain(String objection) {
        redials.objected(links.nanos());
        if (!objection.equals(lastObjection)) {
            lastObjection = objection;
            LOG.error("Refusing server {} at {}:{}: {}", peer.id(), peer.host(), peer.peerPort(), objection);
        }
    }

    /** That alone proves nothing: a live peer drops our connection when we pause. A refusal of the next comes at once. */
    @Override
    public void closed(Connection closed) {
        links.detector.doubt(peer.id());
        if (connection == null) {
            endDial("there was no greeting", /* portIsClosed= */ false);
            return;
        }
        connection = null;
        failCalls(new CallFailedException("the connection to server " + peer.id() + " broke", null));
        keepOpen();
    }

    @Override
    public void receive(Connection from, Frame frame) {
        if (links.incarnations.isReplaced(peer.id(), incarnation)) {
            from.close();
            return;
        }
        repliedNanos = links.nanos();
        links.detector.answered(peer.id());
        Call call = calls.get(frame.call());
        if (call != null && frame.kind() == Frame.Kind.REPLY) {
            forget(call);
            call.reply().complete(frame.body());
        } else if (call != null) {
            String message = new String(frame.body(), StandardCharsets.UTF_8);
            fail(
                    call,
                    frame.kind() == Frame.Kind.UNSERVED
                            ? new NotSentException(message)
                            : new CallFailedException(message, null));
        }
    }

    private void failCalls(Exception failure) {
        List.copyOf(calls.values()).forEach(call -> fail(call, failure));
    }

    private void fail(Call call, Exception failure) {
        forget(call);
        call.reply().completeExceptionally(failure);
    }

    private void forget(Call call) {
        if (calls.remove(call.request().call()) != null) {
            outstandingBytes -= call.request().body().length;
        }
    }
}
