package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;

/** One open stream. It is in one place at a time and has one next tick, so no tick can be skipped or repeated. */
final class Subscriber {
    enum State {
        /** For its next tick to come due, or for its turn to catch up. */
        WAITING,
        /** In a round. */
        COLLECTING,
        /** Until the network has taken all of its write. It is in no round meanwhile, so it costs no work. */
        WRITING,
        /** Between two looks for a tick that is being computed again, or after its last event. */
        RESTING,
        ENDED;

        boolean leadsTo(State next) {
            return switch (this) {
                case WAITING -> next == COLLECTING || next == ENDED;
                case COLLECTING -> next == WRITING || next == RESTING || next == ENDED;
                case WRITING -> next == WAITING || next == RESTING || next == ENDED;
                case RESTING -> next == WAITING || next == ENDED;
                case ENDED -> false;
            };
        }
    }

    /** Its next tick, if it was opened before there was any. */
    static final long BEFORE_ANY_TICK = -1;

    /** Ticks age while a client connects. */
    private static final int SLACK_TICKS = 5;

    final Subscription subscription;
    final Sink sink;
    private final long closedAtStart;

    long nextTick;

    /** The size of its last event, as {@link Order#weight} counts it. */
    int weight;

    long keepAliveDueMillis;
    long lastEventMillis;

    /** The tick that it last found missing. */
    long stuckAt = Long.MIN_VALUE;

    private boolean patient = true;
    private State state = State.RESTING;

    Subscriber(Subscription subscription, Sink sink, long nextTick, long closedAtStart, long nowMillis) {
        this.subscription = subscription;
        this.sink = sink;
        this.nextTick = nextTick;
        this.closedAtStart = closedAtStart;
        weight = subject() instanceof Subject.Single single ? Order.weight(single.query()) : Order.WRITE_WEIGHT;
        wrote(nowMillis);
    }

    Subject subject() {
        return subscription.subject();
    }

    boolean is(State wanted) {
        return state == wanted;
    }

    void become(State next) {
        if (!state.leadsTo(next)) {
            throw new IllegalStateException("A stream cannot go from " + state + " to " + next);
        }
        state = next;
    }

    void wrote(long nowMillis) {
        lastEventMillis = nowMillis;
        keepAliveDueMillis = nowMillis + subscription.keepAliveMillis();
    }

    /** Ticks before this are incomplete without a search. */
    long oldestReal(long newestClosed) {
        return Math.max(
                closedAtStart - Schedule.RESUMABLE_TICKS - SLACK_TICKS, newestClosed - Schedule.RECOMPUTABLE_TICKS);
    }

    /**
     * Only the ticks that a stream resumes are worth waiting for after their cutoff, and only until one has been waited
     * for in vain. Computing more for a stream that fell behind would add to an overload, and it would never catch up.
     */
    boolean waitsFor(long tick, long nowMillis) {
        patient &= tick != stuckAt || nowMillis - lastEventMillis < Durations.RECOMPUTE_MILLIS;
        return patient && tick <= closedAtStart;
    }
}
