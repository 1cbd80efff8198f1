package io.tailwatch.server.standby;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.Switch.Report;
import io.tailwatch.model.wire.Switch.Stage;
import java.util.Optional;

/** A successor's wait for its predecessor's last ticks. Those were acknowledged, so nothing ends it. For any thread. */
final class LastTicks {
    private static final long OVERDUE_MILLIS = 3000;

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
                .filter(_ -> tenure.awaitsLastTicks() && parts.liveness().nowMillis() - OVERDUE_MILLIS > sinceMillis)
                .map(copy ->
                        ("this cluster gives no results, and takes no positions after tick %d, until it has copied ticks %d to %d"
                                        + " of cluster %s%s. If those are gone for good, back this cluster up and restore that")
                                .formatted(
                                        tenure.lastToHold(parts.config().schedule()),
                                        copy.through() + 1,
                                        tenure.firstTick() - 1,
                                        copy.source(),
                                        trouble.map(text -> ": " + text).orElse("")));
    }

    /** The step of a switch while the ticks are awaited. */
    Report advance(long first, Optional<String> trouble) {
        Optional<String> problem = problem(trouble);
        return new Report(
                problem.isPresent() ? Stage.STUCK : Stage.HANDING_OVER,
                first,
                problem.orElse("taking over at tick " + first));
    }
}
