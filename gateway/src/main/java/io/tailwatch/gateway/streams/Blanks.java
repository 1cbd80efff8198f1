package io.tailwatch.gateway.streams;

/**
 * A batch's first ticks, for which no server is expected to have any result.
 *
 * @param lostThrough up to this tick that is certain, so no server is asked
 */
record Blanks(long through, long lostThrough) {
    static final Blanks NONE = new Blanks(-1, -1);
    static final Blanks ALL = new Blanks(Long.MAX_VALUE, Long.MAX_VALUE);

    /** No guess decides whether there is room for an event that could outweigh a batch. */
    boolean include(long tick, int eventWeight) {
        return tick <= lostThrough || (tick <= through && eventWeight <= Order.BATCH_WEIGHT);
    }
}
