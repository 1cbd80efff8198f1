package io.tailwatch.server;

import io.tailwatch.control.Membership;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out why this server is no member. The others stop calling it, which looks just like a broken network. */
final class Retirement {
    static final Duration ASK_EVERY = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Retirement.class);

    private static final String LEFT_OUT =
            "this server is not a member, and serves nothing. Run add-server for its host, or switch it off";

    /** What a member's view of the control state says of the caller. */
    private enum Standing {
        MEMBER,
        RETIRED,
        UNKNOWN
    }

    private final Peers peers;
    private final Liveness liveness;
    private volatile Standing standing = Standing.MEMBER;
    private int asked;

    Retirement(Peers peers, Liveness liveness, Supplier<Membership> membership) {
        this.peers = peers;
        this.liveness = liveness;
        peers.serve(Topic.IS_RETIRED, (caller, _) -> {
            Membership shown = membership.get();
            Standing reply = shown.retired().contains(caller)
                    ? Standing.RETIRED
                    : shown.has(caller) ? Standing.MEMBER : Standing.UNKNOWN;
            // A view that is behind the list, as at a start, knows nothing.
            return shown.version() < liveness.memberList().version()
                    ? CompletableFuture.failedFuture(new NotSentException("this server's view is behind"))
                    : CompletableFuture.completedFuture(Json.write(reply));
        });
    }

    /** Asks the next server in turn, while this one has no majority. */
    void ask() {
        if (liveness.hasMajority()) {
            standing = Standing.MEMBER;
            return;
        }
        List<Member> members = liveness.members();
        int server = members.get(Math.floorMod(asked++, members.size())).id();
        if (server != peers.self()) {
            Futures.ifSucceeds(peers.call(server, Topic.IS_RETIRED, new byte[0], ASK_EVERY), reply -> {
                Optional<String> before = problem();
                standing = Json.read(reply, Standing.class);
                problem().filter(_ -> !problem().equals(before)).ifPresent(line -> LOG.warn("{}", line));
            });
        }
    }

    Optional<String> problem() {
        Standing told = standing;
        if (told == Standing.RETIRED) {
            return Optional.of("this server has been retired: it has left the cluster, and can be switched off");
        }
        return told == Standing.UNKNOWN && !liveness.memberList().has(peers.self())
                ? Optional.of(LEFT_OUT)
                : Optional.empty();
    }
}
