package io.tailwatch.client;

/** What a client keeps for one cluster. */
final class Cluster {
    final Router router;
    final Outbox outbox;
    final MissedChanges missed = new MissedChanges();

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
