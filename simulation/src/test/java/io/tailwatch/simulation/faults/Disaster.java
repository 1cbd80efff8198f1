package io.tailwatch.simulation.faults;

import java.util.SplittableRandom;

/** Faults that outlast a lease, or never end. No operator comes. */
public enum Disaster {
    /** They hold replicas of one shard. */
    TWO_DIE(7, 7),
    /** One dies, and 5 s later another with a replica of the same shard restarts. */
    DEATH_AND_RESTART(5, 5),
    /** The same after a minute. */
    DEATH_AND_LATER_RESTART(3, 3),
    /** Of all, and one never returns. */
    POWER_CUT_AND_DEATH(5, 5),
    CONTROL_OUTAGE(3, 5),
    /** A shard is away until shortly before or after its renewal, or until it is forgotten. */
    RETURNING_GENERATION(3, 7),
    /** The same, and its replicas and a gateway have not heard of its successor. */
    RETURN_TO_STALE_VIEWS(5, 7),
    /** Any few of the ordinary faults, for up to a minute each. */
    LONG_FAULTS(3, 6);

    private final int leastServers;
    private final int mostServers;

    Disaster(int leastServers, int mostServers) {
        this.leastServers = leastServers;
        this.mostServers = mostServers;
    }

    public int servers(SplittableRandom random) {
        return random.nextInt(leastServers, mostServers + 1);
    }
}
