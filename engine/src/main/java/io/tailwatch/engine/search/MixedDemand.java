package io.tailwatch.engine.search;

import io.tailwatch.engine.Watch;

/**
 * What the watches of one {@link Tracker} have asked in a tick, while they differ in k. They are expected to ask the same in the next,
 * whose first search then serves them all.
 */
final class MixedDemand {
    /** Limits move by their own rules, so one part in so many is added to the gap between them. */
    private static final int MARGIN_SHARE = 64;

    private long tick;
    private int leastK;
    private int mostK;
    private long leastLimit = Watch.NO_LIMIT;
    private long mostLimit;

    /** How far apart the limits of the tick before were. */
    private long spread;

    /** Takes the k that has been searched for until now. */
    MixedDemand(long tick, int k) {
        this.tick = tick;
        leastK = k;
        mostK = k;
    }

    void add(int k, long limitDm) {
        leastK = Math.min(leastK, k);
        mostK = Math.max(mostK, k);
        if (limitDm != Watch.NO_LIMIT) {
            leastLimit = Math.min(leastLimit, limitDm);
            mostLimit = Math.max(mostLimit, limitDm);
        }
    }

    void closed(int k) {
        mostK = k == mostK ? leastK : mostK;
    }

    boolean isFor(long loadedTick) {
        return tick == loadedTick;
    }

    /** It is 0 if none has asked. */
    int mostK() {
        return mostK;
    }

    boolean isMixed() {
        return leastK < mostK;
    }

    void restart(long newTick) {
        spread = Math.max(0, mostLimit - leastLimit);
        tick = newTick;
        leastK = Integer.MAX_VALUE;
        mostK = 0;
        leastLimit = Watch.NO_LIMIT;
        mostLimit = 0;
    }

    /** A limit that is likely to do for the greatest k too, given that of a lesser one. */
    long widen(long limitDm) {
        return limitDm + Math.min(Watch.NO_LIMIT - limitDm, spread + Math.min(spread, limitDm / MARGIN_SHARE));
    }
}
