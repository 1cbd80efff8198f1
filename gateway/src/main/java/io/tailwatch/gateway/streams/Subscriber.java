package io.tailwatch.gateway.streams;

import io.tailwatch.model.Query;

/** One open stream: a cursor that waits, is in a batch or is being written, so no tick can be skipped or repeated. */
final class Subscriber {
    /** Its next tick, if it was opened before there was any. */
    static final long BEFORE_ANY_TICK = -1;

    /** A low guess does no harm, since an {@link Order} takes fewer ticks if they prove heavy. */
    private static final int UNKNOWN_FEED_WEIGHT = 1 << 10;

    final SubscriptionRequest subscription;
    final Subject subject;
    final Order.Kind kind;
    final Sink sink;
    final long openedMillis;
    final WritingPace pace = new WritingPace();
    long nextTick;

    /** The size of its last event, as {@link Order#weight} counts it. */
    int weight;

    /** How many results its last event had. */
    int results;

    /** Its subject's last tick, as of its last event. A deletion since is found when its next event is ordered. */
    long lastTick = Query.FOREVER;

    /** The lower, the longer it has waited for the present. */
    long place;

    /** Whether its batch is one step of catching up, after which it does not queue anew. */
    boolean keepsPlace;

    long lastWriteMillis;
    boolean ended;

    Subscriber(SubscriptionRequest subscription, Sink sink, long nextTick, long nowMillis) {
        this.subscription = subscription;
        this.sink = sink;
        this.nextTick = nextTick;
        subject = subscription.subject();
        kind = Order.Kind.of(subscription);
        weight = subject instanceof Subject.Single single
                ? Order.weight(single.query().k())
                : UNKNOWN_FEED_WEIGHT;
        results = subject instanceof Subject.Single ? 1 : weight / Query.DEFAULT_K;
        openedMillis = nowMillis;
        lastWriteMillis = nowMillis;
    }

    /** The likely weight of its next event, which has no matches if the tick is lost. */
    int weight(boolean lost) {
        return lost ? Order.RESULT_WEIGHT * Math.max(1, results) : weight;
    }
}
