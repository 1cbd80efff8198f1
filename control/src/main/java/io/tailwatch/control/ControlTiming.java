package io.tailwatch.control;

import java.time.Duration;

/** Every duration of this package. None depends on the tick's length: they are about elections and round trips. */
final class ControlTiming {
    /** How often a wait looks whether the leader, or the majority, is still there. Well below an election. */
    static final Duration RECHECK = Duration.ofMillis(25);

    /** Long enough for an election, short enough that a server without a majority refuses in time. */
    static final Duration FIND_LEADER = Duration.ofMillis(1500);

    /** Longer than a doubt of the time can last without costing the majority, unless heartbeats keep coming in bursts. */
    static final Duration CONFIRM_TIME = Duration.ofMillis(1500);

    /** For a server that seems to be up. A voter with no news says so after half of this. */
    static final Duration CALL = Duration.ofSeconds(5);

    /** A snapshot of the largest table takes seconds to encode and to send. */
    static final Duration SNAPSHOT = Duration.ofSeconds(60);

    private ControlTiming() {}

    /**
     * An entry costs a write on every voter and a message to every server, so under load there are at most 100 a second.
     * Callers that wait for their replies still get 1,000 a second between them.
     */
    static Duration gapAfterBatch(int size) {
        return Duration.ofMillis(size == 1 ? 0 : Math.min(10, size));
    }
}
