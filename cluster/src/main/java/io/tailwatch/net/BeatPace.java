package io.tailwatch.net;

import java.util.concurrent.TimeUnit;

/**
 * When one peer is sent a beat. Each has a turn every few steps, and gets a beat at every turn while either side is
 * <em>asking</em> for them. Otherwise it gets one at every third turn, or sooner if there is news. So a peer's silence
 * counts against it only once it has been asked.
 */
final class BeatPace {
    /** A round trip, and a step at each end, with room to spare. */
    private static final long ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** An echo is then at most six turns old, 600 ms, which is well within the lease. */
    private static final int TURNS_PER_IDLE_BEAT = 3;

    private boolean asking;
    private long askingSince;
    private boolean asked;
    private boolean hurried;
    private int turnsPassed;
    private long newsTold = -1;

    void ask(boolean wanted, long awake) {
        if (wanted && !asking) {
            askingSince = awake;
            hurried = true;
        }
        asking = wanted;
    }

    boolean isAsking() {
        return asking;
    }

    /** Whether a live peer would by now be beating at every turn. */
    boolean hadTimeToAnswer(long awake) {
        return asking && awake - askingSince >= ANSWER_NANOS;
    }

    void heard(boolean asks) {
        hurried |= asks && !asked;
        asked = asks;
    }

    /** The next beat does not wait for its turn. */
    void hurry() {
        hurried = true;
    }

    /**
     * Called at every step.
     *
     * @param news changes whenever the beats have something new to say that should not wait
     */
    boolean takeBeat(boolean itsTurn, long news) {
        boolean due =
                hurried || (itsTurn && (asking || asked || news != newsTold || ++turnsPassed >= TURNS_PER_IDLE_BEAT));
        if (due) {
            hurried = false;
            turnsPassed = 0;
            newsTold = news;
        }
        return due;
    }
}
