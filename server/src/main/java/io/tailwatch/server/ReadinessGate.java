package io.tailwatch.server;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.steering.TeamCover;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Keeps a restarted server unready until it has a region again, and its team could cover the others. Whoever restarts servers in turn waits for readiness, and
 * would otherwise pile the city on those that are yet to restart. Thread-safe.
 */
final class ReadinessGate {
    /** Well over a warm-up and a planned move. A server that gets no region can still serve clients, as when the control group is down. */
    static final Duration LONGEST = Duration.ofSeconds(45);

    private final int self;
    private final Liveness liveness;
    private final TickClock clock;
    private final LongSupplier nanos;
    private OptionalLong caughtUpNanos = OptionalLong.empty();
    private volatile boolean over;
    private volatile boolean catchingUp;

    ReadinessGate(int self, Liveness liveness, TickClock clock, LongSupplier nanos) {
        this.liveness = liveness;
        this.self = self;
        this.clock = clock;
        this.nanos = nanos;
        // No tick may come in which to move a region, and none is late without it.
        over = clock.manual();
    }

    /** From one thread, a few times a second, once the server has caught up. */
    void review(ClusterState state) {
        if (caughtUpNanos.isEmpty()) {
            caughtUpNanos = OptionalLong.of(nanos.getAsLong());
        }
        if (!over) {
            boolean hasRegion = hasRegion(state);
            boolean leans = hasRegion && leansOnAnotherTeam(state);
            over = (hasRegion && !leans) || nanos.getAsLong() - caughtUpNanos.getAsLong() >= LONGEST.toNanos();
            catchingUp = leans && !over;
        }
    }

    /** Whether it has a region, and another team finds that region's results for now. */
    boolean isCatchingUp() {
        return catchingUp;
    }

    boolean isOver() {
        return over;
    }

    private boolean leansOnAnotherTeam(ClusterState state) {
        var cover = new TeamCover(state, liveness, clock.closed());
        return cover.covers(self) && !cover.isInASteadyTeam(self);
    }

    /** A state that is behind the ticks may be from before the restart. */
    private boolean hasRegion(ClusterState state) {
        long closed = clock.closed();
        return state.fixedThrough() >= closed
                && state.teams()
                        .planOf(self, closed)
                        .filter(plan -> plan.includes(self))
                        .isPresent()
                && !state.withoutRegion().contains(self);
    }
}
