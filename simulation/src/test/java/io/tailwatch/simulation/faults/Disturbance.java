package io.tailwatch.simulation.faults;

import java.util.List;

/** A period in which the cluster, or one server that is joining or leaving it, need not be available. */
public final class Disturbance {
    static final int EVERY_SERVER = -1;

    public final String name;
    public final long fromMs;
    public long toMs = Long.MAX_VALUE / 2;

    /** The servers whose processes ended at its start. */
    public List<Integer> stopped = List.of();

    /** Whether it excuses only results that are incomplete, and no refusal or delay. */
    public boolean isOfResultsOnly;

    /** Of those, it excuses only trail queries'. */
    public boolean isOfTrailsOnly;

    private final int server;

    Disturbance(String name, int server, long fromMs) {
        this.name = name;
        this.server = server;
        this.fromMs = fromMs;
    }

    public boolean concerns(int asked) {
        return server == EVERY_SERVER || server == asked;
    }
}
