package io.tailwatch.server.drain;

/** The part of this server's round trips that is only its distance from the others: the shortest in its first seconds among them. */
final class Distance {
    /** By then every neighbour's has been timed. */
    private static final double FROM_MILLIS = 1_000;

    private static final double UNTIL_MILLIS = 6_000;

    /** No tick is in time over more. */
    private static final double MOST_MILLIS = 150;

    private double inTouchMillis;
    private double millis = MOST_MILLIS;

    /** Takes a sample that covers so much time with a majority, and gives what it has beyond the distance. */
    double excess(double roundTripMillis, double elapsedMillis) {
        inTouchMillis += elapsedMillis;
        if (inTouchMillis >= FROM_MILLIS && inTouchMillis < UNTIL_MILLIS && elapsedMillis > 0) {
            // One that spans a suspend of this machine is negative.
            millis = Math.clamp(roundTripMillis, 0, millis);
        }
        return Math.max(0, roundTripMillis - millis);
    }
}
