package io.tailwatch.consensus.repair;

/**
 * When a follower that is far behind gets its next batch. It waits for {@link SpareTime}, but its lag must fall at least evenly, to
 * nothing at a deadline. It is given the time, and one thread drives it.
 */
public final class CatchUpPace {
    public enum Turn {
        NOW,
        IN_SPARE_TIME,
        NOT_YET
    }

    /** A server that has come back is not ready until then. */
    public static final int RETURN_MILLIS = 30_000;

    /** A log holds about four minutes, so a copy needs 2.3 times the rate at which it was written, and stays ahead of the purges. */
    public static final int COPY_MILLIS = 180_000;

    /** About three seconds of a busy shard. Ratis gives a joiner its vote from here on. */
    public static final int NEAR_ENTRIES = 32;

    /** A joiner that makes no progress is given up. */
    private static final int LONGEST_WAIT_MILLIS = 1_000;

    private long mostLag;
    private long beganAt;
    private long answeredAt;
    private long restMillis;

    /** For a follower that lacks so many committed entries. See {@link SpareTime#isNearAClose}. */
    public Turn turn(long lag, long withinMillis, boolean isNearAClose, long now) {
        if (lag <= NEAR_ENTRIES) {
            restart();
            return Turn.NOW;
        }
        if (mostLag == 0) {
            beganAt = now;
            noteBatch(0, now);
        }
        mostLag = Math.max(mostLag, lag);
        if (isNearAClose) {
            return Turn.NOT_YET;
        }
        if (lag * withinMillis >= mostLag * (beganAt + withinMillis - now) || now - answeredAt >= LONGEST_WAIT_MILLIS) {
            return Turn.NOW;
        }
        // The disks and the link rest for as long as the last batch took, so slow ones are given less.
        return now - answeredAt < restMillis ? Turn.NOT_YET : Turn.IN_SPARE_TIME;
    }

    public void noteBatch(long tookMillis, long now) {
        answeredAt = now;
        restMillis = tookMillis;
    }

    /** For a follower that begins afresh, from a snapshot. */
    public void restart() {
        mostLag = 0;
    }
}
