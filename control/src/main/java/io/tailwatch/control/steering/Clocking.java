package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/** The control leader's side of the source of ticks. Steering knows no other difference between the two clocks. */
sealed interface Clocking {
    static Clocking of(Schedule schedule, Liveness liveness) {
        return schedule.manual() ? new Manual(liveness) : new Wall(schedule, liveness);
    }

    boolean hasDeadlines();

    /** The newest tick whose results may have been published. */
    long newestTick(ClusterState layout);

    /** The newest closed tick that a region may hold. */
    long loadedTick(ClusterState layout);

    /** What moves the control state on with the ticks, if it is due. */
    Optional<Command> advance(ClusterState layout);

    record Wall(Schedule schedule, Liveness liveness) implements Clocking {
        @Override
        public boolean hasDeadlines() {
            return true;
        }

        @Override
        public long newestTick(ClusterState layout) {
            return schedule.lastClosedAt(liveness.nowMillis());
        }

        @Override
        public long loadedTick(ClusterState layout) {
            return newestTick(layout);
        }

        /** Fixing a tick as it starts leaves more than a tick for an election before regions need its queries. */
        @Override
        public Optional<Command> advance(ClusterState layout) {
            long now = schedule.tickAt(liveness.nowMillis());
            return layout.fixedThrough() < now ? Optional.of(new Command.Fix(now)) : Optional.empty();
        }
    }

    record Manual(Liveness liveness) implements Clocking {
        @Override
        public boolean hasDeadlines() {
            return false;
        }

        @Override
        public long newestTick(ClusterState layout) {
            return layout.published();
        }

        @Override
        public long loadedTick(ClusterState layout) {
            return Math.max(
                    layout.firstUnfinished() - 1, finishedByRegion(layout).max().orElse(-1));
        }

        @Override
        public Optional<Command> advance(ClusterState layout) {
            long finished = Math.min(
                    layout.fixedThrough(), finishedByRegion(layout).min().orElse(-1));
            return finished >= layout.firstUnfinished()
                    ? Optional.of(new Command.Publish(
                            finished, layout.plans().getFirst().map().number()))
                    : Optional.empty();
        }

        private LongStream finishedByRegion(ClusterState layout) {
            return layout.planFor(layout.firstUnfinished()).stream()
                    .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                    .mapToObj(server -> Progress.of(liveness, server))
                    .mapToLong(progress -> layout.isSuperseded(progress.map()) ? -1 : progress.finishedThrough());
        }
    }
}
