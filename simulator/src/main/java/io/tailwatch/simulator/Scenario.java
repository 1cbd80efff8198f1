package io.tailwatch.simulator;

/** Kinds of traffic. Each is the steady city plus one feature. Ticks count from the first one generated. */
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
    TELEPORTS
}
