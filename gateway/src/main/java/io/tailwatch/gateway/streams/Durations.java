package io.tailwatch.gateway.streams;

import java.time.Duration;

/** Every duration of stream delivery. */
record Durations(long tickMillis) {
    /** How often streams are looked at for keep-alives, stalls and the loss of the majority. */
    static final Duration SWEEP = Duration.ofMillis(100);

    /** How long a subscriber may take nothing. */
    static final long STALL_MILLIS = 30_000;

    /** How long a resumed stream waits for a tick to be computed again. A tick can be for 40 more than are promised. */
    static final long RECOMPUTE_MILLIS = 45_000;

    /** Between two looks for results that are being computed again. The planner of backfills counts on as many. */
    static final Duration RETRY = Duration.ofMillis(250);

    /** Between two rounds of ticks that are too old for results. A stream can ask for billions. */
    static final long HISTORY_REST_MILLIS = 20;

    /** A round starts so long before the close, to be waiting at the regions. That is after the last tick's cutoff. */
    long leadMillis() {
        return tickMillis / 20;
    }

    /** Closing a connection costs more than an event, so it waits while other streams need theirs by the deadline. */
    Duration finishDelay() {
        return Duration.ofMillis(tickMillis / 4);
    }

    /** When memory is short, a write keeps it for so long without progress, and ten times as long in all. */
    long stallUnderPressureMillis() {
        return tickMillis / 2;
    }
}
