package io.tailwatch.region.tick;

import java.time.Duration;

/**
 * Every duration of the tick driver.
 *
 * @param slackMillis see {@link io.tailwatch.model.Schedule#searchSlackMillis}
 */
record TickTiming(long tickMillis, long slackMillis) {
    /** Between looks at what sends no event, such as heartbeats' news, and between tries of a call that failed. */
    static final Duration RECHECK = Duration.ofMillis(50);

    /** A region that has waited this long at the barrier asks again, in case its call or the reply was lost. */
    static final Duration BARRIER = Duration.ofSeconds(5);

    /** Only for a reply that is lost with its connection still open. An answer itself has no time limit. */
    static final Duration PROBE = Duration.ofMinutes(1);

    /** A notice only saves time, so one that is lost is not sent again. */
    static final Duration NOTICE = Duration.ofSeconds(2);

    /** How long a region searches before it sends its probes. A shorter time costs more messages. */
    Duration slice() {
        return Duration.ofMillis(tickMillis).dividedBy(32);
    }

    /** How long a busy region collects probes before it sends them. */
    Duration gathering() {
        return slice().dividedBy(2);
    }

    /** None after a close tick: if the next runs over, the dearest few that went first cost many cheaper ones their results. */
    long riskedMillis(long spareMillis) {
        return (spareMillis - tickMillis / 5) * 2 / 3;
    }

    /** A result that is found waits for company, behind a slow search or server, for between once and twice this time. */
    Duration longestHold() {
        return Duration.ofMillis(tickMillis).dividedBy(8);
    }

    /** A healthy tick's results have reached their subscribers this long after the last region finished. */
    long deliveryMillis() {
        return tickMillis / 16;
    }

    /** Parts of a plan cannot be broken off, and hold up others' probes. Until this long after the close, waiting still leaves a long enough pause. */
    long earliestPlanMillis() {
        return tickMillis / 2;
    }

    /** When the higher tiers stop. The others' events wait for those, and their next tick needs a whole pause. */
    long higherTiersMillis() {
        return tickMillis * 3 / 4 + slackMillis;
    }

    /**
     * For how long after the next tick's close a pause goes on, if it began so long after its own tick's. Searches that use the slack would
     * otherwise leave no time for a plan, and so make every later tick dearer. An overloaded region thus keeps its rhythm, only later.
     */
    long pauseOverrunMillis(long startMillis) {
        return Math.clamp(startMillis - tickMillis * 5 / 6, 0, slackMillis);
    }

    /** A region that needs longer for its team's share, and had too short a pause, keeps the rest of the tick for its plan. */
    long tightMillis() {
        return tickMillis / 2 + slackMillis;
    }

    /** A healthy tick's regions finish within this of each other. */
    long patienceMillis() {
        return tickMillis / 10;
    }

    /** Until how long after the close a fetch that began then is awaited. What is left is enough for a plan. */
    long fetchEndMillis(long startMillis) {
        return Math.max(tickMillis * 2 / 3, startMillis + tickMillis * 2 / 5);
    }

    /** A fetch waits for the searches and their delivery no longer than this after the close, or it would not be loaded before the next. */
    long latestHandoverMillis() {
        return tickMillis / 3;
    }
}
