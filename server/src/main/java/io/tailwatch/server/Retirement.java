package io.tailwatch.server;

import io.tailwatch.control.Membership;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out that this server has been retired. The others stop calling it, which looks just like a broken network. */
final class Retirement {
    static final Duration ASK_EVERY = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Retirement.class);

    private final Peers peers;
    private final Liveness liveness;
    private final AtomicBoolean retired = new AtomicBoolean();
    private int asked;

    Retirement(Peers peers, Liveness liveness, Supplier<Membership> membership) {
        this.peers = peers;
        this.liveness = liveness;
        peers.serve(
                Topic.IS_RETIRED,
                (caller, _) -> CompletableFuture.completedFuture(
                        new byte[] {(byte) (membership.get().retired().contains(caller) ? 1 : 0)}));
    }

    /** Asks the next server in turn, while this one has no majority. */
    void ask() {
        if (liveness.hasMajority() || retired.get()) {
            return;
        }
        List<Member> members = liveness.members();
        int server = members.get(Math.floorMod(asked++, members.size())).id();
        Futures.ifSucceeds(peers.call(server, Topic.IS_RETIRED, new byte[0], ASK_EVERY), reply -> {
            if (reply[0] == 1 && !retired.getAndSet(true)) {
                LOG.warn("This server has left the cluster, and can be switched off");
            }
        });
    }

    Optional<String> problem() {
        return retired.get()
                ? Optional.of("this server has been retired: it has left the cluster, and can be switched off")
                : Optional.empty();
    }
}
