package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A standby's side of its {@link Enlistment}. It sends only what its control log shows, so any server may. For any thread. */
record Grants(Follower.Parts parts, String ownerId, OtherCluster owner) {
    static final long EVERY_MILLIS = 1000;

    /** With short ticks a lease still outlasts an election in the standby. */
    private static final long LEAST_AHEAD_MILLIS = 10_000;

    /** For a first bound to be committed before the owner's shards may pass it. */
    private static final long ENLISTING_MILLIS = 3000;

    /** A renewal is later than this only if the control leader cannot send it. */
    private static final long MISSED_MILLIS = 2 * EVERY_MILLIS;

    static long ticksAhead(Schedule schedule) {
        return Math.max(Lease.TICKS, Math.ceilDiv(LEAST_AHEAD_MILLIS, schedule.tickMillis()));
    }

    /** Sends what the owner's description shows that it lacks, since the control leader may have no way to it. */
    CompletableFuture<?> makeUpFor(Source heard, @Nullable Enlistment own) {
        LogDescription.Forcible held = heard.description().tenure().forcible();
        if (held == null || !held.standby().equals(parts.config().clusterId())) {
            return own != null && own.agreed() ? send(own) : CompletableFuture.completedFuture(null);
        }
        if (own == null) {
            return tellOfRelease();
        }
        Schedule schedule = parts.config().schedule();
        // A bound is put off only after an answer, so that the lease of an owner with no control group runs out.
        return held.afterTick() < schedule.tickAt(heard.heardMillis() - MISSED_MILLIS) + ticksAhead(schedule)
                ? send(own).thenCompose(_ -> renew(own))
                : CompletableFuture.completedFuture(null);
    }

    /** Commits a later bound, and then sends it. */
    CompletableFuture<Switch.Answer> renew(Enlistment own) {
        Schedule schedule = parts.config().schedule();
        long through = schedule.tickAt(parts.liveness().nowMillis() + (own.agreed() ? 0 : ENLISTING_MILLIS))
                + ticksAhead(schedule);
        if (through <= own.through() || (own.agreed() && parts.liveness().mayBeAhead())) {
            return send(own);
        }
        return commit(own, through, own.agreed(), own.copied()).thenCompose(_ -> {
            // The entry has had no effect if the standby was forced meanwhile.
            Tenure tenure = parts.tenure();
            Enlistment committed = tenure.enlistment();
            return committed != null && committed.isSameAs(own)
                    ? send(committed)
                    : CompletableFuture.failedFuture(new IllegalStateException("the enlistment has just ended"));
        });
    }

    /** Succeeds only if the owner's control group works. It commits what the answer teaches. */
    CompletableFuture<Switch.Answer> send(Enlistment own) {
        return owner.grant(new Switch.Grant(
                        ownerId,
                        own.standby(),
                        parts.urls(),
                        own.number(),
                        own.through(),
                        !own.agreed(),
                        parts.queries().snapshot().copiedThrough().orElse(0)))
                .thenCompose(answer -> learn(own, answer).thenApply(_ -> answer));
    }

    private CompletableFuture<?> learn(Enlistment own, Switch.Answer answer) {
        if (answer.objection() != null) {
            return parts.control().submit(new Command.Release(own.standby(), own.number()));
        }
        return own.agreed()
                ? CompletableFuture.completedFuture(null)
                : commit(own, own.through(), true, answer.lastChange());
    }

    private CompletableFuture<Void> commit(Enlistment own, long through, boolean agreed, long needed) {
        return parts.control()
                .submit(new Command.Grant(
                        new Enlistment(own.standby(), List.of(), own.number(), through, agreed, needed), false));
    }

    /** Frees the owner of all enlistments so far. False if this cluster may be forced, or has been. */
    CompletableFuture<Boolean> tellOfRelease() {
        return parts.queries().sync().thenCompose(_ -> {
            QuerySnapshot here = parts.queries().snapshot();
            if (here.tenure().role() != Tenure.Role.FOLLOWING || here.tenure().enlistment() != null) {
                return CompletableFuture.completedFuture(false);
            }
            return owner.grant(new Switch.Grant(
                            ownerId, parts.config().clusterId(), parts.urls(), here.ownVersion(), null, false, 0))
                    .thenApply(_ -> true);
        });
    }
}
