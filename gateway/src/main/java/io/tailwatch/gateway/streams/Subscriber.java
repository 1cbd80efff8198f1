package io.tailwatch.gateway.streams;

/** One open stream: a cursor that waits, is in a batch or is being written, so no tick can be skipped or repeated. */
final class Subscriber {
    /** Its next tick, if it was opened before there was any. */
    static final long BEFORE_ANY_TICK = -1;

    final Subscription subscription;
    final Subject subject;
    final Sink sink;
    long nextTick;

    /** The size of its last event, as {@link Order#weight} counts it. */
    int weight;

    long lastWriteMillis;
    boolean ended;

    Subscriber(Subscription subscription, Sink sink, long nextTick, long nowMillis) {
        this.subscription = subscription;
        this.sink = sink;
        this.nextTick = nextTick;
        subject = subscription.subject();
        weight = subject instanceof Subject.Single single ? Order.weight(single.query()) : Order.WRITE_WEIGHT;
        lastWriteMillis = nowMillis;
    }
}
