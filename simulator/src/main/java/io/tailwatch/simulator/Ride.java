package io.tailwatch.simulator;

/**
 * A query that the traffic calls for. Ticks count from the first one generated, and both ends are included.
 *
 * @param seat the rider's index among {@link Traffic#riders()}
 * @param k its own k if it is one of the brief queries that come and go, or else {@link #USUAL_K}
 * @param costlyFrom with {@code costlyUntil}, the ticks in which its window is split or its neighbours are far away
 */
public record Ride(int seat, long rider, int k, int from, int until, int costlyFrom, int costlyUntil) {
    public static final int USUAL_K = 0;

    public boolean isBrief() {
        return k != USUAL_K;
    }

    public boolean isCostlyAt(long tick) {
        return costlyFrom <= tick && tick <= costlyUntil;
    }

    public Ride withRider(long vehicle) {
        return new Ride(seat, vehicle, k, from, until, costlyFrom, costlyUntil);
    }
}
