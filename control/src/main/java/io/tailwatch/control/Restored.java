package io.tailwatch.control;

import io.tailwatch.log.lease.Tenure;

/**
 * The latest restore, in this cluster or one that handed over to it. What happened between the backup and that moment
 * is unknown.
 *
 * @param second in Unix time, or 0 if an earlier release restored it
 */
public record Restored(long firstTick, long second) {
    static final Restored NEVER = new Restored(0, 0);

    /** An earlier release's tenure shows a restore, but only until the next switch. */
    static Restored shownBy(Tenure tenure) {
        return tenure.copy() == null && tenure.role() != Tenure.Role.FOLLOWING
                ? new Restored(tenure.firstTick(), 0)
                : NEVER;
    }

    /** Whether a request that was sent to the lost cluster may still arrive. */
    boolean isRecentAt(long now) {
        return second > 0 && now <= second + Row.KEPT_SECONDS;
    }
}
