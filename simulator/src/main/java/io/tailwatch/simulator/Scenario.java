package io.tailwatch.simulator;

/** Kinds of traffic. Each is the steady city plus one feature, or several. Ticks count from the first one generated. */
public enum Scenario {
    /** Vehicles spread like the streets, and riders ever denser towards downtown. */
    STEADY,
    /** Downtown has 2% of the streets and 40% of the riders, who drive across town from tick 90 to about 240. */
    RUSH_HOUR,
    /** A fifth of the riders are within a few blocks, and their queries start in ticks 90 to 99. */
    EVENT_CROWD,
    /** One vehicle in 400 is parked on the same point, and one rider in 50 is among them. */
    PARKED_TIES,
    /** One position in 100 is on a wrong street nearby, one in 1,000 is anywhere, and reports have gaps. */
    DIRTY,
    /** Every vehicle reports once in 2 to 5 ticks. */
    SPARSE_REPORTS,
    /** One rider in 50 is outside the traffic: far out on the graph's country roads, or else in its emptied outskirts. */
    COUNTRYSIDE,
    /** In tick 90 one rider in 250 moves to anywhere in the city, and drives on from there. */
    TELEPORTS,
    /** Rides last minutes. 40% of them, and all other trips, start at a cached place anywhere in the city. */
    STALE_FIXES,
    /** One device in 19 sends 1% of its points anywhere; as many miss the street, lose reports, or report slowly. */
    WILD_POINTS,
    /** As {@link #COUNTRYSIDE}, for one rider in 25. */
    LONELY,
    /** Each tick, one more query starts for every 50 riders. It has any k, and lasts from 1 to 20 ticks. */
    QUERY_CHURN,
    /** Ids rotate, some cars carry two devices, and districts fall silent and return at once. */
    FLEET_CHURN,
    /** As {@link #TELEPORTS}, for one rider in 10. */
    MASS_JUMP,
    /** Rides last two minutes, and 40% start in one district, which changes in tick 90 and every 150 after. */
    MOVING_HOT_SPOT,
    /** Stale fixes, wild points, lonely riders, both kinds of churn and flicker, all the time. */
    EVERYDAY,
    /** 3% of riders and 1% of others report other places for some or all ticks, and downtown's fixes are 20 to 80 m off. */
    FLICKER,
    /** Everyday traffic, in which most devices of a crowded district report one {@link WrongPlace} for a minute or two. */
    WRONG_PLACE,
    /** Everyday traffic in each of the graph's cities and between them, a rush hour for each, and a wrong place in one. */
    COUNTRY_DAY,
    /** In each city and between them, phones share cars and report every 1 to 5 ticks. Crowds gather, and demand jumps. */
    COUNTRY_NIGHT,
    /** Followers stay 20 to 45 ticks back. Their lags wander, they wait at lights, and they take side streets. */
    TAILS,
    /** Such followers, and everyone takes the shortest route to a place across town, so strangers share long stretches. */
    SHORT_ROUTES;

    boolean has(Scenario feature) {
        return this == feature
                || ((this == EVERYDAY || this == WRONG_PLACE || this == COUNTRY_DAY)
                        && switch (feature) {
                            case STALE_FIXES, WILD_POINTS, LONELY, QUERY_CHURN, FLEET_CHURN, FLICKER -> true;
                            default -> false;
                        });
    }
}
