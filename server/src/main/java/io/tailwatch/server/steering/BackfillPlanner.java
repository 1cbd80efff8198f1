package io.tailwatch.server.steering;

import io.tailwatch.control.Backfill;
import io.tailwatch.control.Command;
import io.tailwatch.control.Layout;
import io.tailwatch.control.MapPlan;
import io.tailwatch.net.Liveness;
import io.tailwatch.server.steering.MissingTicks.Span;
import io.tailwatch.server.tick.Progress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;

/** Orders a backfill when a gateway misses results, and withdraws it when it has ended or cannot end. */
final class BackfillPlanner {
    /** After a loss the live run searches its tick again, which is usually all that gateways were missing. */
    private static final long AFTER_RECOVERY_NANOS = Duration.ofSeconds(1).toNanos();

    private final Liveness liveness;
    private final boolean hasDeadlines;
    private final MissingTicks missing;

    private long quietSinceNanos = System.nanoTime();

    BackfillPlanner(Liveness liveness, boolean hasDeadlines) {
        this.hasDeadlines = hasDeadlines;
        this.liveness = liveness;
        missing = new MissingTicks(hasDeadlines, System.nanoTime());
    }

    void request(long tick) {
        missing.request(tick, System.nanoTime());
    }

    void recovered() {
        quietSinceNanos = System.nanoTime();
    }

    Optional<Command.SetBackfill> next(Layout layout, long currentTick) {
        long now = System.nanoTime();
        Backfill running = layout.backfill();
        if (running != null && isOver(running)) {
            missing.clear();
            return Optional.of(new Command.SetBackfill(null));
        }
        Optional<MapPlan> plan = layout.planFor(currentTick);
        if (plan.isEmpty() || now - quietSinceNanos < AFTER_RECOVERY_NANOS || isOverloaded(plan.get(), currentTick)) {
            return Optional.empty();
        }
        Span underWay = running == null ? null : new Span(running.fromTick(), running.toTick());
        return missing.choose(underWay, currentTick - 1, now).map(span -> {
            long id = 1 + new SplittableRandom().nextLong(Long.MAX_VALUE - 1);
            return new Command.SetBackfill(
                    new Backfill(id, span.from(), span.to(), plan.get().map()));
        });
    }

    /** A backfill doubles the regions' work, so it waits until the live run has caught up. */
    private boolean isOverloaded(MapPlan plan, long currentTick) {
        return hasDeadlines && Progress.lags(liveness, plan.map(), currentTick - 1);
    }

    private boolean isOver(Backfill order) {
        int[] servers = order.map().servers();
        return !Arrays.stream(servers).allMatch(liveness::isUp)
                || Arrays.stream(servers)
                        .allMatch(server -> Progress.of(liveness, server).endedBackfill() == order.id());
    }
}
