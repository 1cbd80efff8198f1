package io.tailwatch.control.steering;

import io.tailwatch.control.Backfill;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.steering.MissingTicks.Span;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Orders a backfill when a gateway misses results, and withdraws it when it has ended or cannot end. */
final class BackfillPlanner {
    /** After a loss the live run searches its tick again, which is usually all that gateways were missing. */
    static final Duration AFTER_RECOVERY = Duration.ofSeconds(1);

    private final Liveness liveness;
    private final Clocking clock;
    private final RandomGenerator random;
    private final MissingTicks missing;
    private long quietSinceNanos;

    BackfillPlanner(Liveness liveness, Clocking clock, RandomGenerator random, long nowNanos) {
        this.liveness = liveness;
        this.clock = clock;
        this.random = random;
        missing = new MissingTicks(clock.hasDeadlines(), nowNanos);
        quietSinceNanos = nowNanos;
    }

    /** The log outlasts the oldest tick that is taken by longer than a request is kept. */
    void request(long tick, ClusterState layout, long nowNanos) {
        if (tick >= oldestWorthDoing(layout)) {
            missing.request(tick, nowNanos);
        }
    }

    void recovered(long nowNanos) {
        quietSinceNanos = nowNanos;
        missing.lostResults();
    }

    Optional<Command.SetBackfill> next(ClusterState layout, long nowNanos) {
        Backfill running = layout.backfill();
        if (running != null && cannotEnd(running, layout)) {
            missing.lostResults();
            return Optional.of(new Command.SetBackfill(null));
        }
        if (running != null && hasEnded(running)) {
            missing.computed(running.fromTick());
            return Optional.of(new Command.SetBackfill(null));
        }
        long passed = clock.passedTick(layout);
        Optional<MapPlan> plan = layout.planFor(passed + 1);
        // A backfill doubles the regions' memory and reads, so it waits until the live run has caught up.
        if (plan.isEmpty()
                || nowNanos - quietSinceNanos < AFTER_RECOVERY.toNanos()
                || (clock.hasDeadlines() && Progress.lags(liveness, plan.get().map(), passed))) {
            return Optional.empty();
        }
        Span underWay = running == null ? null : new Span(running.fromTick(), running.toTick());
        return missing.choose(underWay, passed, nowNanos)
                .map(span -> new Command.SetBackfill(new Backfill(
                        random.nextLong(1, Long.MAX_VALUE),
                        span.from(),
                        span.to(),
                        plan.get().map())));
    }

    private long oldestWorthDoing(ClusterState layout) {
        return clock.newestTick(layout) - Schedule.RECOMPUTABLE_TICKS;
    }

    private boolean cannotEnd(Backfill order, ClusterState layout) {
        return order.toTick() < oldestWorthDoing(layout)
                || !Arrays.stream(order.map().servers()).allMatch(liveness::isUp);
    }

    private boolean hasEnded(Backfill order) {
        return Arrays.stream(order.map().servers())
                .allMatch(server -> Progress.of(liveness, server).backfilled().hasPassed(order.id(), order.toTick()));
    }
}
