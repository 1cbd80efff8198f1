package io.tailwatch.transport.detector;

/** The failure detector's durations, in nanoseconds. */
public final class DetectorTimes {
    public static final long MILLI = 1_000_000;
    public static final long STEP = 25 * MILLI;

    /** Longer than any gap between a healthy peer's beats. */
    static final long QUIET = 140 * MILLI;

    /** A peer that is silent for this long is suspected. It leaves time to move its region within the tick. */
    static final long SILENCE = 350 * MILLI;

    /** The part of that silence which is kept for the other servers to ask for themselves. */
    static final long ASKING = 150 * MILLI;

    /** The most silence that strain can excuse, and the wait for a loss that looks like overload. */
    static final long PATIENCE = 1_500 * MILLI;

    /** For how long a stall, or a loss, is taken as a sign of overload. */
    static final long MEMORY = 10_000 * MILLI;

    /** A round trip counts towards a majority for this long from its start, so no pause can stretch it. */
    public static final long LEASE = 1_000 * MILLI;

    /** Two clocks that have moved this far against each other put the time in doubt. */
    static final long CLOCK_SLIP = 50 * MILLI;

    private DetectorTimes() {}
}
