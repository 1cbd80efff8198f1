package io.tailwatch.log.shards;

import io.tailwatch.model.Schedule;
import java.time.Duration;

/**
 * When held positions go to their leaders, and the other durations on the way of a position. Rounds end at the same
 * moments of the majority's time on all servers, so a shard makes one entry a round however many hold positions.
 */
public record Rounds(Schedule schedule) {
    /** Messages, entries and syncs are paid by the round, and an acknowledgement waits for one. */
    public static final Duration LONGEST = Duration.ofMillis(100);

    /** How often leaders and liveness are looked at while something waits, and so how soon an election is acted on. */
    public static final Duration POLL = Duration.ofMillis(10);

    /** Attempts go on for this long. It outlasts an election and the news of its result. */
    public static final Duration PATIENCE = Duration.ofMillis(1200);

    private static final int PER_TICK = 10;

    /** The client may be waiting for the reply in order to close the tick. */
    private static final long MANUAL_MILLIS = 2;

    /** Time to split positions and get them to their leaders. */
    private static final long LAST_CALL_MILLIS = 25;

    /** A close falls midway between two ends, where no entry is in the way of its seal. */
    public long endMillis(long millis) {
        return millis
                + lengthMillis()
                - Math.floorMod(millis - schedule.closeDelayMillis() - lengthMillis() / 2, lengthMillis());
    }

    /** When a position that comes at this time leaves its gateway. What is late already is in no hurry. */
    public long sendByMillis(long tick, long millis) {
        return isClosing(tick, millis, lengthMillis() + LAST_CALL_MILLIS)
                ? Math.clamp(schedule.closeMillis(tick) - LAST_CALL_MILLIS, millis, endMillis(millis))
                : endMillis(millis);
    }

    /** When one that reaches its leader at this time goes into an entry. What answers the last call goes with the seal. */
    public long proposeByMillis(long tick, long millis) {
        return isClosing(tick, millis, LAST_CALL_MILLIS)
                ? schedule.closeMillis(tick)
                : millis + gathering().toMillis();
    }

    /** Whether a pause could keep a position that comes at this time from its seal. */
    public boolean isNearClose(long tick, long millis) {
        return isClosing(tick, millis, 2 * lengthMillis());
    }

    /**
     * When a gateway says that it has answered the last call. What it takes after that still reaches a near leader before the seal, but
     * not a distant one.
     */
    public long watermarkMillis(long tick, boolean hasDistantLeaders) {
        return schedule.closeMillis(tick) - (hasDistantLeaders ? 1 : LAST_CALL_MILLIS * 4 / 5);
    }

    /** The longest that a seal waits for that. It outlasts a collection, which holds up that server's region as long. */
    public Duration watermarkWait() {
        return Duration.ofMillis(lengthMillis() + schedule.slackMillis() / 2);
    }

    /** Whether a leader that runs and waits for nobody would have sealed by then. */
    public boolean isSealOverdue(long millisSinceClose) {
        return !schedule.manual() && millisSinceClose >= 2 * POLL.toMillis();
    }

    private boolean isClosing(long tick, long millis, long withinMillis) {
        return !schedule.manual()
                && millis < schedule.closeMillis(tick)
                && schedule.closeMillis(tick) - millis <= withinMillis;
    }

    /** What was sent at the end of one round reaches a leader within this time. */
    public Duration gathering() {
        return Duration.ofMillis(lengthMillis()).dividedBy(10);
    }

    /** The longest that a new leader waits for a gateway to repeat what it has held for that shard. */
    public Duration grace() {
        return Duration.ofMillis(lengthMillis() * 3 / 2);
    }

    private long lengthMillis() {
        return schedule.manual() ? MANUAL_MILLIS : Math.clamp(schedule.tickMillis() / PER_TICK, 1, LONGEST.toMillis());
    }
}
