package io.tailwatch.tools;

/** How much work a local cluster's servers are started for. */
public enum PlannedLoad {
    /** So little that the optimising compiler would cost more than it saves. */
    LIGHT,
    /** A burst without deadlines, from a cold start and on all the cores. */
    RUSH,
    HEAVY
}
