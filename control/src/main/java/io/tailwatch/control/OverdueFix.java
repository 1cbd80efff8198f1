package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Hurries the control group while a tick's queries should have been fixed. A busy leader is suspected only after 1.5 s, and
 * every region needs those queries by then. On the control loop.
 */
record OverdueFix(Surroundings here, Schedule schedule, Supplier<ClusterState> view) {
    static final long AFTER_MILLIS = 400;

    /** By then the failure detector has decided. */
    private static final long UNTIL_MILLIS = 2_000;

    private static final long POLL_MILLIS = 10;

    void review() {
        long now = here.liveness().nowMillis();
        long due = schedule.tickAt(now - AFTER_MILLIS);
        ClusterState state = view.get();
        long next = state.fixedThrough() + 1;
        boolean overdue = state.tenure().role() == Tenure.Role.OWNING
                && next <= Math.min(due, state.tenure().grantedThrough())
                && now - next * schedule.tickMillis() < UNTIL_MILLIS;
        if (overdue) {
            here.groups().hurry(Groups.CONTROL);
        }
        long pause = overdue ? POLL_MILLIS : (due + 1) * schedule.tickMillis() + AFTER_MILLIS - now;
        here.loop().after(Duration.ofMillis(pause), this::review);
    }
}
