package io.tailwatch.transport;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetSocket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that other servers have opened to this one, and the answers sent on them. Network thread only. */
final class Callers {
    private record Lane(int server, boolean bulk) {}

    private static final Logger LOG = LoggerFactory.getLogger(Callers.class);
    private static final int MAX_REMEMBERED_OBJECTIONS = 256;

    private final Vertx vertx;
    private final Executor networkThread;
    private final Hello hello;
    private final Handlers handlers;
    private final FailureDetector detector;
    private final Map<Lane, Connection> open = new HashMap<>();
    private final Set<String> objections = new HashSet<>();

    Callers(Vertx vertx, Executor networkThread, Hello hello, Handlers handlers, FailureDetector detector) {
        this.vertx = vertx;
        this.networkThread = networkThread;
        this.hello = hello;
        this.handlers = handlers;
        this.detector = detector;
    }

    void accept(NetSocket socket) {
        var connection = new Connection(socket);
        long timer = vertx.setTimer(Hello.TIMEOUT_MILLIS, _ -> connection.close());
        connection.onFrame(frame -> {
            Hello theirs = Hello.read(frame);
            // Answered even when refused, so that the caller can log the reason too.
            connection.send(hello.frame(theirs.bulk()));
            Optional<String> objection = hello.objectionTo(theirs);
            if (objection.isPresent()) {
                connection.onFrame(_ -> connection.close());
                logOnce("Refusing server " + theirs.server() + ", which called this one: " + objection.get());
            } else {
                vertx.cancelTimer(timer);
                admit(new Lane(theirs.server(), theirs.bulk()), connection);
            }
        });
    }

    void handshakeFailed(Throwable failure) {
        if (Failures.isTlsRefusal(failure)) {
            logOnce("Refusing a caller whose TLS handshake failed: "
                    + failure.getClass().getSimpleName());
        }
    }

    void closeAll() {
        List.copyOf(open.values()).forEach(Connection::close);
    }

    private void admit(Lane lane, Connection connection) {
        connection.trust();
        connection.onFrame(frame -> receive(lane.server(), frame, connection));
        connection.onClose(() -> open.remove(lane, connection));
        // A connection abandoned during a partition is never seen to close from this side.
        Connection abandoned = open.put(lane, connection);
        if (abandoned != null) {
            abandoned.close();
        }
    }

    private void receive(int caller, Frame frame, Connection from) {
        if (frame.kind() != Frame.Kind.REQUEST) {
            detector.receive(caller, frame.body());
            return;
        }
        // The reply must not keep a large request alive while its handler waits.
        Frame header = frame.answer(frame.kind(), new byte[0]);
        var _ = handlers.handle(caller, frame.topic(), frame.body())
                .whenCompleteAsync(
                        (answer, failure) -> {
                            from.send(
                                    failure == null
                                            ? header.answer(Frame.Kind.REPLY, answer)
                                            : failed(header, failure));
                            if (from.congested()) {
                                from.pauseUntilDrained();
                            }
                        },
                        networkThread);
    }

    private static Frame failed(Frame request, Throwable failure) {
        return request.answer(
                failure instanceof NotSentException ? Frame.Kind.UNSERVED : Frame.Kind.FAILED,
                String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8));
    }

    private void logOnce(String objection) {
        if (objections.size() < MAX_REMEMBERED_OBJECTIONS && objections.add(objection)) {
            LOG.error("{}", objection);
        }
    }
}
