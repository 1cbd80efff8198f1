package io.tailwatch.transport.links;

import io.tailwatch.transport.DivergenceCheck;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Handlers;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.detector.FailureDetector;
import io.vertx.core.Context;
import io.vertx.core.net.NetSocket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that other servers have opened to this one, and the answers sent on them. Network thread only. */
final class Callers implements Connection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Callers.class);

    private final Context thread;
    private final Links links;
    private final Hello hello;
    private final Founding founding;
    private final FailureDetector detector;
    private final DivergenceCheck divergenceCheck;
    private final Handlers handlers;
    private final Map<Connection, Hello> open = new HashMap<>();
    private long lastRefused;

    Callers(Context thread, Hello hello, Links links, Handlers handlers) {
        this.handlers = handlers;
        this.thread = thread;
        this.hello = hello;
        this.links = links;
        founding = links.founding;
        detector = links.detector;
        divergenceCheck = links.divergenceCheck;
    }

    void accept(NetSocket socket) {
        var _ = links.certificates.admit(socket, () -> new Connection(thread.owner(), socket, hello, founding, this));
    }

    void closeAll() {
        List.copyOf(open.keySet()).forEach(Connection::close);
    }

    /** A caller that is refused stays connected for a moment, so that it can log the reason. */
    @Override
    public boolean greeted(Connection connection, Hello theirs) {
        links.to(theirs.server()).ifPresent(Route::notePeerHasCalled);
        if (hello.objectionTo(theirs).isPresent()) {
            return false;
        }
        if (founding.objectionTo(theirs).isPresent()) {
            if (Objects.equals(theirs.misses(), hello.server())) {
                // It ran in that cluster before. A stray server, or a cluster that only tries to add it, stops nothing.
                divergenceCheck.trip(
                        "the cluster was founded twice, and server %d counts this one in the other founding"
                                .formatted(theirs.server()));
            }
            return false;
        }
        if (links.isReplaced(theirs)) {
            if (lastRefused != theirs.incarnation()) {
                lastRefused = theirs.incarnation();
                LOG.warn(
                        "Refusing a caller as server {}, since another process has answered at that server's address",
                        theirs.server());
            }
            return false;
        }
        // A connection abandoned during a partition is never seen to close from this side.
        open.entrySet().stream()
                .filter(old -> old.getValue().server() == theirs.server()
                        && old.getValue().bulk() == theirs.bulk())
                .map(Map.Entry::getKey)
                .findAny()
                .ifPresent(Connection::close);
        open.put(connection, theirs);
        return true;
    }

    @Override
    public void closed(Connection connection) {
        open.remove(connection);
    }

    @Override
    public void receive(Connection from, Frame frame) {
        Hello theirs = Objects.requireNonNull(open.get(from));
        if (links.isReplaced(theirs)) {
            from.close();
            return;
        }
        int caller = theirs.server();
        if (frame.kind() != Frame.Kind.REQUEST) {
            detector.receive(caller, frame.body());
            return;
        }
        // The reply must not keep a large request alive while its handler waits.
        Frame header = frame.answer(frame.kind(), new byte[0]);
        var _ = handlers.handle(caller, frame.topic(), frame.body())
                .whenComplete((answer, failure) -> thread.runOnContext(_ -> {
                    from.send(failure == null ? header.answer(Frame.Kind.REPLY, answer) : failed(header, failure));
                    from.pauseIfCongested();
                }));
    }

    private static Frame failed(Frame request, Throwable failure) {
        return request.answer(
                failure instanceof NotSentException ? Frame.Kind.UNSERVED : Frame.Kind.FAILED,
                String.valueOf(Failures.cause(failure).getMessage()).getBytes(StandardCharsets.UTF_8));
    }
}
