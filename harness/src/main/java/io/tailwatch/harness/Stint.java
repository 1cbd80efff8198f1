package io.tailwatch.harness;

/** How much work a local cluster's servers are started for. */
public enum Stint {
    /** So little that the optimising compiler would cost more than it saves. */
    LIGHT,
    HEAVY
}
