package io.tailwatch.engine.trail;

/**
 * The ticks that an index is made from: the newest four fifths of a window, in equal blocks. No term is negative, so a lower bound
 * for their terms is one for the score, as long as they are all in the window.
 */
record Key(long lastTick, int blocks, int blockTicks, int window) {
    private static final int MOST_BLOCKS = 6;

    static Key endingAt(long tick, int window) {
        int most = Math.max(1, window * 4 / 5);
        int blocks = Math.min(MOST_BLOCKS, most);
        return new Key(tick, blocks, most / blocks, window);
    }

    int ticks() {
        return blocks * blockTicks;
    }

    boolean servesAt(long tick) {
        return tick >= lastTick && firstSlotAt(tick) >= 0;
    }

    /** Half of the ticks that it serves after its last, but at least one. */
    int halfLife() {
        return Math.max(1, (window - ticks()) / 2);
    }

    boolean isHalfOverAt(long tick) {
        return tick >= lastTick + halfLife();
    }

    /** Where it starts in the window at that tick, whose oldest slot is 0. */
    int firstSlotAt(long tick) {
        return (int) Math.max(-1, window - ticks() - (tick - lastTick));
    }
}
