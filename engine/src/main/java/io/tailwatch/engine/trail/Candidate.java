package io.tailwatch.engine.trail;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;

/**
 * What one watch knows of one path. A term never changes while the path and the rider stay on their trips, so what was
 * read in earlier ticks holds until its tick leaves the window.
 */
final class Candidate {
    private static final int[] NO_TERMS = {};
    private static final int BYTES = 72;

    final int slot;
    final long vehicle;

    /** See {@link TrailIndex#arrivalOf}. */
    final long arrival;

    /** Holds as long as the key that it was collected by. */
    int keyFloorDm;

    /** The sum of some terms, and the last tick whose window has them all. */
    private int readDm;

    private long readUntil = Long.MIN_VALUE;

    /** A <em>contender</em> keeps every term of the window at {@link #termsTick}, each at its tick modulo W. */
    private int[] terms = NO_TERMS;

    private long termsTick;

    Candidate(int slot, long vehicle, long arrival) {
        this.vehicle = vehicle;
        this.slot = slot;
        this.arrival = arrival;
    }

    boolean isContender() {
        return terms.length > 0;
    }

    long bytes() {
        return BYTES + (isContender() ? 16L + (long) Integer.BYTES * terms.length : 0);
    }

    int floorAt(long tick) {
        return tick <= readUntil ? Math.max(keyFloorDm, readDm) : keyFloorDm;
    }

    /** Gives up its terms, which it would have to go on reading. */
    void rest() {
        terms = NO_TERMS;
    }

    /**
     * Offers its score, unless its newest terms alone put it well past the bar. Those last longest, and it is not read again until
     * they begin to leave the window or the bar reaches their sum. Returns how many terms it read.
     *
     * @param scratch room for a window's terms
     */
    int offerTo(Ranking ranking, Trail trail, PathStore paths, int[] scratch) {
        int window = scratch.length;
        long tick = paths.tick();
        int unknown = isContender() ? (int) Math.min(window, tick - termsTick) : window;
        int[] ring = isContender() ? terms : scratch;
        long enoughDm = ranking.bar() + ranking.bar() / 8;
        int mostToRest = window - window / 4 - 1;
        long sum = 0;
        for (int age = 0, at = Math.floorMod(tick, window); age < window; age++, at = (at == 0 ? window : at) - 1) {
            if (age < unknown) {
                ring[at] = trail.term(window - 1 - age, paths.point(slot, window - 1 - age));
            }
            sum += ring[at];
            if (sum > enoughDm && age < mostToRest) {
                readDm = (int) sum;
                readUntil = tick + window - 1 - age;
                rest();
                return Math.min(unknown, age + 1);
            }
        }
        terms = isContender() ? terms : scratch.clone();
        termsTick = tick;
        ranking.offer(vehicle, slot, sum);
        return unknown;
    }
}
