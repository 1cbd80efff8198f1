package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Switch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An owner's side of an {@link Enlistment}. For any thread. */
record HeldLease(Follower.Parts parts) {
    private static final long OVERDUE_MILLIS = 5 * Grants.EVERY_MILLIS;

    CompletableFuture<Switch.Answer> accept(Switch.Grant grant) {
        Long through = grant.through();
        if (through == null) {
            return parts.control()
                    .submit(new Command.Release(grant.standby(), grant.number()))
                    .thenApply(_ -> new Switch.Answer(null));
        }
        var offered = new Enlistment(grant.standby(), grant.urls(), grant.number(), through, true, grant.copied());
        return parts.control()
                .submit(new Command.Grant(offered, grant.enlists()))
                .thenApply(_ -> new Switch.Answer(
                        objectionTo(offered, grant.enlists()),
                        parts.queries().snapshot().lastChange()));
    }

    private @Nullable String objectionTo(Enlistment offered, boolean enlists) {
        Tenure tenure = parts.tenure();
        Enlistment held = tenure.enlistment();
        if (held != null && held.isSameAs(offered)) {
            return null;
        }
        if (tenure.role() != Tenure.Role.OWNING || tenure.limit() != null) {
            return "it has handed over, or is about to";
        }
        if (held != null && !held.standby().equals(offered.standby())) {
            return rivalryOf(held);
        }
        if (enlists) {
            throw new ChangeException(
                    ChangeException.Kind.UNAVAILABLE,
                    "the lease came too late; if that lasts, compare the two clusters' clocks");
        }
        return "it has been released";
    }

    static String rivalryOf(Enlistment held) {
        return "standby %s may be forced, so first run switch --release with that one's folder"
                .formatted(held.standby());
    }

    static String takeoverBy(String standby) {
        return "standby %s has taken over, so remove this cluster".formatted(standby);
    }

    /** Empty while the standby renews the lease, or none may be forced. */
    Optional<String> problem() {
        Tenure tenure = parts.tenure();
        Enlistment held = tenure.enlistment();
        if (held == null
                || tenure.role() != Tenure.Role.OWNING
                || parts.control().view().isLeftBehind()) {
            return Optional.empty();
        }
        if (held.forced()) {
            return Optional.of(
                    "this cluster has stopped after tick %d: %s".formatted(held.through(), takeoverBy(held.standby())));
        }
        Schedule schedule = parts.config().schedule();
        long now = parts.liveness().nowMillis();
        if (held.through() >= schedule.tickAt(now - OVERDUE_MILLIS) + Grants.ticksAhead(schedule)) {
            return Optional.empty();
        }
        return Optional.of(("standby %s may be forced and has not renewed the lease, so this cluster %s after tick %d."
                        + " If the standby has taken over, remove this cluster. If it never will, run"
                        + " switch --release --force with this cluster's folder")
                .formatted(
                        held.standby(),
                        schedule.tickAt(now) > held.through() ? "has stopped" : "will stop",
                        held.through()));
    }
}
