package io.tailwatch.simulator;

/**
 * A query that the traffic calls for. Ticks count from the first one generated, and both ends are included.
 *
 * @param seat the rider's index among {@link Traffic#riders()}
 * @param firstEdgeId where the seat is when the traffic starts; in a city it stays near there
 * @param k its own k if it is one of the brief queries that come and go, or else {@link #USUAL_K}
 * @param costlyFrom with {@code costlyUntil}, the ticks in which it has its hardship
 */
public record Ride(
        int seat,
        long rider,
        int firstEdgeId,
        int k,
        int from,
        int until,
        Hardship hardship,
        int costlyFrom,
        int costlyUntil) {
    public static final int USUAL_K = 0;

    /** What makes a rider costly to match. */
    public enum Hardship {
        NONE,
        SPLIT_WINDOW,
        LONELY,
        WILD_POINTS,
        FLICKER,
        SHARED_ID,
        WRONG_PLACE
    }

    public boolean isBrief() {
        return k != USUAL_K;
    }

    public boolean isCostlyAt(long tick) {
        return costlyFrom <= tick && tick <= costlyUntil;
    }

    public Hardship hardshipAt(long tick) {
        return isCostlyAt(tick) ? hardship : Hardship.NONE;
    }

    /** Another query for the same rider. */
    public Ride brief(int briefK, int briefFrom, int briefUntil) {
        return new Ride(seat, rider, firstEdgeId, briefK, briefFrom, briefUntil, hardship, costlyFrom, costlyUntil);
    }

    Ride costly(Hardship cause, int firstTick, int lastTick) {
        return new Ride(seat, rider, firstEdgeId, k, from, until, cause, firstTick, lastTick);
    }

    public Ride withRider(int newSeat, long vehicle) {
        return new Ride(newSeat, vehicle, firstEdgeId, k, from, until, hardship, costlyFrom, costlyUntil);
    }
}
