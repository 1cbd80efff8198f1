package io.tailwatch.control.steering;

import java.util.Locale;

/** Why a cluster has no more teams than it has. */
public enum TeamLimit {
    MANUAL_CLOCK("no result is late on the manual clock"),
    MOST("that is the most"),
    SERVERS("each team needs two servers"),
    ZONES("each team needs two servers, and zones of its own"),
    MEMORY("smaller teams would be short of memory"),
    STARTING("not every region has said how busy it is"),
    IDLE("there are no vehicles or no queries"),
    TIME("smaller teams would be short of time"),
    RESTING("teams have lately had to merge"),
    FORMING("another is about to form");

    private final String reason;

    TeamLimit(String reason) {
        this.reason = reason;
    }

    /** Its name in the status and the metrics. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String reason() {
        return reason;
    }
}
