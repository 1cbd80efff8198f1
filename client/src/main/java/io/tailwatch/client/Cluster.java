package io.tailwatch.client;

import io.tailwatch.model.Query;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** What a client keeps for one cluster. */
final class Cluster {
    final Router router;
    final Outbox outbox;

    /** Whether, during a move, a receipt was given up on and none has come since. */
    volatile boolean silent;

    /** Which queries this client's changes were about that the old cluster of a move made, and this one may have missed. */
    private final List<Predicate<Query>> missed = new CopyOnWriteArrayList<>();

    private volatile boolean left;

    Cluster(ClientOptions options) {
        router = new Router(options);
        outbox = new Outbox(router);
    }

    void mayHaveMissed(Predicate<Query> subject) {
        missed.add(subject);
    }

    List<Predicate<Query>> missed() {
        return List.copyOf(missed);
    }

    boolean isLeft() {
        return left;
    }

    /** Its unsettled requests fail. */
    void leave() {
        left = true;
        router.close();
    }
}
