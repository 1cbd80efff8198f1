package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Switch.Report;
import io.tailwatch.model.wire.Switch.Stage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A successor's wait for its predecessor's last ticks. Those were acknowledged, so only an operator ends it. For any thread. */
final class LastTicks {
    private static final long OVERDUE_MILLIS = 3000;

    /** An order with force may have handed over in order, and the ticks may only be waiting for an election. */
    private static final long FORCE_AFTER_MILLIS = 15_000;

    private final Follower.Parts parts;
    private volatile long sinceMillis = Long.MAX_VALUE;

    LastTicks(Follower.Parts parts) {
        this.parts = parts;
    }

    /** At each change of the view, on one thread. */
    void review(Tenure tenure) {
        if (!tenure.awaitsLastTicks()) {
            sinceMillis = Long.MAX_VALUE;
        } else if (sinceMillis == Long.MAX_VALUE && parts.liveness().knowsTime()) {
            sinceMillis = Math.max(
                    parts.liveness().nowMillis(),
                    tenure.lastCopyClosesMillis(parts.config().schedule()));
        }
    }

    Optional<String> problem(Optional<String> trouble) {
        Tenure tenure = parts.tenure();
        return Optional.ofNullable(tenure.copy())
                .filter(_ -> tenure.awaitsLastTicks() && hasLasted(OVERDUE_MILLIS))
                .map(copy ->
                        ("this cluster gives no results, and takes no positions after tick %d, until it has copied ticks %d to %d"
                                        + " of cluster %s%s. If those are gone for good, run switch --force with this cluster's folder")
                                .formatted(
                                        tenure.lastToHold(parts.config().schedule()),
                                        copy.through() + 1,
                                        tenure.firstTick() - 1,
                                        copy.source(),
                                        trouble.map(text -> ": " + text).orElse("")));
    }

    /** The step of a switch while the ticks are awaited. */
    CompletableFuture<Report> advance(long first, boolean force, Optional<String> trouble) {
        Tenure.Copy copy = parts.tenure().copy();
        if (copy == null || !force || !hasLasted(FORCE_AFTER_MILLIS)) {
            Optional<String> problem = problem(trouble);
            return CompletableFuture.completedFuture(new Report(
                    problem.isPresent() ? Stage.STUCK : Stage.HANDING_OVER,
                    first,
                    problem.orElse("taking over at tick " + first)));
        }
        String loss = "The positions that cluster %s took after tick %d may be lost."
                .formatted(copy.source(), copy.through());
        return parts.control()
                .submit(new Command.Force(first, 0))
                .thenApply(_ -> new Report(Stage.FORCED, first, loss + " " + Switchover.gapOf(parts)));
    }

    private boolean hasLasted(long millis) {
        return parts.liveness().nowMillis() - millis > sinceMillis;
    }
}
