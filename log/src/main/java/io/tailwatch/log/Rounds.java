package io.tailwatch.log;

import java.time.Duration;

/**
 * When held positions must go to their leaders, and the other durations on the way of a position. Rounds end at the
 * same moments of the majority's time on all servers, so a shard makes one entry a round however many hold positions.
 */
record Rounds(CloseSource closes) {
    /** Messages, entries and syncs are paid by the round, and an acknowledgement waits for one. */
    static final Duration LONGEST = Duration.ofMillis(100);

    /** The least time between batches while senders lag. It is about what a commit takes. */
    static final Duration SHORTEST = Duration.ofMillis(10);

    /** A gateway writes to its relay at most this often, which matters only if requests are tiny and many. */
    static final Duration RELAY_SPACING = Duration.ofMillis(5);

    /** What was sent at the end of one round reaches a leader within this time. */
    static final Duration GATHERING = Duration.ofMillis(10);

    /** A reply this long overdue has the way to its server checked. */
    static final Duration OVERDUE = Duration.ofMillis(40);

    /** How often leaders and liveness are looked at while something waits, and so how soon an election is acted on. */
    static final Duration POLL = Duration.ofMillis(15);

    /** Otherwise only a new replica, or a step of the clock, can bring a seal due unforeseen. */
    static final Duration IDLE_POLL = Duration.ofMillis(250);

    /** Attempts go on for this long. It outlasts an election and the news of its result. */
    static final Duration PATIENCE = Duration.ofMillis(1200);

    /** A leader then answers with what it knows, so that one shard that cannot commit does not hide the others. */
    static final Duration LEADER_ANSWERS_WITHIN = PATIENCE.multipliedBy(2);

    /** A backstop, after a relay's attempts and the last one's answer. A server that is down is given up at once. */
    static final Duration CALL_TIMEOUT = PATIENCE.multipliedBy(4);

    /** A position that comes this near the end of a round might miss it at the relay, and belongs to the next. */
    private static final long HOP_MILLIS = 10;

    private static final int PER_TICK = 10;

    /** The round of a position that comes at this time. */
    long at(long millis) {
        return Math.floorDiv(millis + HOP_MILLIS - offsetMillis(), lengthMillis());
    }

    /** When a position that comes at this time must leave whoever holds it. */
    long sendByMillis(long tick, long millis) {
        return Math.min((at(millis) + 1) * lengthMillis() + offsetMillis(), closes.lastCallMillis(tick, millis));
    }

    private long lengthMillis() {
        return Math.clamp(closes.schedule().tickMillis() / PER_TICK, HOP_MILLIS, LONGEST.toMillis());
    }

    /** A close falls midway between two ends, where no entry is in the way of its seal. */
    private long offsetMillis() {
        return closes.schedule().closeDelayMillis() + lengthMillis() / 2;
    }
}
