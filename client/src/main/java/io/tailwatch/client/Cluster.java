package io.tailwatch.client;

import java.util.concurrent.atomic.AtomicBoolean;

/** What a client keeps for one cluster. */
final class Cluster {
    final Router router;
    final Outbox outbox;

    /** Whether a change of queries, made during a move, may not have reached it. */
    final AtomicBoolean missedAChange = new AtomicBoolean();

    /** Whether, during a move, a receipt was given up on and none has come since. */
    volatile boolean silent;

    private volatile boolean left;

    Cluster(ClientOptions options) {
        router = new Router(options);
        outbox = new Outbox(router);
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
