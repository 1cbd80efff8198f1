package io.tailwatch.server.standby;

import static io.tailwatch.server.standby.Switchover.causeOf;
import static io.tailwatch.server.standby.Switchover.failureOf;
import static io.tailwatch.server.standby.Switchover.report;

import io.tailwatch.control.Command;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Report;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.server.standby.Reach.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The steps of the orders that allow force, use it, and rule it out again. For any thread. */
record Forcing(Follower.Parts parts, Lookout lookout, Waits waits) {
    /** Longer than a call to a silent cluster takes, and shorter than a client waits for a report. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    CompletableFuture<Report> allow(Source source) {
        return parts.control()
                .submit(new Command.AllowForce(parts.config().clusterId()))
                .thenCompose(_ -> {
                    Tenure tenure = parts.tenure();
                    Enlistment own = tenure.enlistment();
                    if (own == null || tenure.role() != Tenure.Role.FOLLOWING) {
                        return CompletableFuture.completedFuture(report(Stage.STUCK, "it has not been enlisted"));
                    }
                    CompletableFuture<Switch.Answer> answer = new Grants(parts, source.id(), source.calls()).renew(own);
                    return failureOf(answer)
                            .thenCompose(failure -> failure.isEmpty()
                                    ? finishEnlisting(source, answer.resultNow())
                                    : CompletableFuture.completedFuture(report(
                                            Stage.STUCK, "the other cluster has not enlisted it: " + failure.get())));
                });
    }

    /** What the owner acknowledged before it was bound may not be here yet. */
    private CompletableFuture<Report> finishEnlisting(Source source, Switch.Answer answer) {
        if (answer.objection() != null) {
            throw new BadInputException(
                    "cluster %s cannot enlist this standby: %s".formatted(source.id(), answer.objection()));
        }
        String terms =
                ("This standby may now be forced. If it dies or is cut off, cluster %s acknowledges no change of a query,"
                                + " and stops within %d ticks. Run switch --release before you stop it.")
                        .formatted(source.id(), Grants.ticksAhead(parts.config().schedule()));
        return waits.until(() -> parts.queries().snapshot().copiedThrough().orElse(-1) >= answer.lastChange(), PATIENCE)
                .thenApply(copied -> copied
                        ? report(Stage.ENLISTED, terms)
                        : report(Stage.STUCK, "it is enlisted, but has not copied the newest queries"));
    }

    CompletableFuture<Report> releaseAsStandby(Tenure.Copy copy) {
        long newest = parts.queries().snapshot().ownVersion();
        return parts.control()
                .submit(new Command.Release(parts.config().clusterId(), newest))
                .thenCompose(_ -> parts.callOnce(
                                copy.source(),
                                copy.urls(),
                                owner -> new Grants(parts, copy.source(), owner).tellOfRelease())
                        .handle((told, failure) -> failure == null && told
                                ? report(Stage.RELEASED, "This standby cannot be forced, and may be stopped.")
                                : report(
                                        Stage.STUCK,
                                        "the other cluster has not heard of the release"
                                                + (failure == null ? "" : ": " + causeOf(failure)))));
    }

    /** Only the operator can know that a silent standby has not been forced, and never will be. */
    CompletableFuture<Report> releaseAsOwner(Enlistment held, boolean onOperatorsWord) {
        refuseIfForced();
        long orderedMillis = parts.liveness().nowMillis();
        Supplier<Poll> poll = () -> Poll.since(orderedMillis, held.standby(), parts.liveness());
        return waits.until(() -> poll.get().isDecided(), PATIENCE).thenCompose(_ -> {
            Poll words = poll.get();
            refuseUnlessSilent(held.standby(), words);
            if (!words.isDecided()) {
                return CompletableFuture.completedFuture(report(
                        Stage.STUCK,
                        "servers %s have not said whether they reach standby %s"
                                .formatted(words.awaited(), held.standby())));
            }
            if (!onOperatorsWord) {
                throw new BadInputException(("standby %s cannot be asked: %s. Add --force only if it has not been"
                                + " forced and never will be, or there will be two owners")
                        .formatted(held.standby(), lookout.trouble().orElse("it is silent")));
            }
            return parts.control()
                    .submit(new Command.Release(held.standby(), held.number()))
                    .thenRun(this::refuseIfForced)
                    .thenApply(_ -> report(
                            Stage.RELEASED,
                            "This cluster goes on alone. Never force standby %s.".formatted(held.standby())));
        });
    }

    private void refuseIfForced() {
        Enlistment held = parts.tenure().enlistment();
        if (held != null && held.forced()) {
            throw new BadInputException(HeldLease.takeoverBy(held.standby()));
        }
    }

    private void refuseUnlessSilent(String standby, Poll words) {
        if (!words.saying(Reply.AS_OWNER).isEmpty()) {
            throw new BadInputException(HeldLease.takeoverBy(standby));
        }
        if (!words.saying(Reply.AS_STANDBY).isEmpty()) {
            throw new BadInputException(
                    "standby %s answers, so run switch --release with its folder".formatted(standby));
        }
        List<Integer> refused = words.saying(Reply.FAULT);
        if (!refused.isEmpty()) {
            String cause = lookout.trouble()
                    .filter(_ -> refused.contains(parts.peers().self()))
                    .orElse("servers %s get an error there".formatted(refused));
            throw new BadInputException(("something answers at an address of standby %s, which may have taken over: %s."
                            + " If it has not, stop those servers first, and then give --release --force")
                    .formatted(standby, cause));
        }
    }

    /** A refusal is final, so a server leaves the order to others that reach the cluster if it does not. */
    CompletableFuture<Report> refuseUnlessOthersReach(String cluster, Report stuck) {
        long orderedMillis = parts.liveness().nowMillis();
        Supplier<Poll> poll = () -> Poll.since(orderedMillis, cluster, parts.liveness());
        return waits.until(() -> poll.get().awaited().isEmpty(), PATIENCE).thenApply(_ -> {
            List<Integer> answered = poll.get().answered();
            if (answered.isEmpty() || answered.contains(parts.peers().self())) {
                throw notAllowed(stuck.detail());
            }
            return stuck;
        });
    }

    /** An owner whose control group works can hand over in order. */
    CompletableFuture<Report> forceUnlessAlive(
            Tenure.Copy copy, Enlistment own, Supplier<CompletableFuture<Report>> inOrder) {
        return failureOf(parts.callOnce(
                        copy.source(), copy.urls(), owner -> new Grants(parts, copy.source(), owner).send(own)))
                .thenCompose(failure -> failure.isEmpty() ? inOrder.get() : force(copy, failure.get()));
    }

    private CompletableFuture<Report> force(Tenure.Copy copy, String silence) {
        QuerySnapshot here = parts.queries().snapshot();
        long first = Math.max(parts.nowTick(), here.fixedThrough() + 1);
        Report waiting = report(Stage.FOLLOWING, "the other cluster's lease has yet to run out, and " + silence);
        if (!here.tenure().mayForce(first) || parts.liveness().mayBeAhead()) {
            return CompletableFuture.completedFuture(waiting);
        }
        String loss = lossOf(parts.control().view().clusterState().lease(), copy);
        return parts.control()
                .submit(new Command.Force(first, here.version()))
                .thenApply(_ -> parts.tenure().firstTick() != first
                        ? waiting
                        : new Report(
                                Stage.FORCED,
                                first,
                                "%s %s That cluster takes no more, even if it returns. Remove it, and never release it."
                                        .formatted(loss, Switchover.gapOf(parts))));
    }

    /** The lease goes on while a standby gives ticks up, so it may lack more than the last ones. */
    private static String lossOf(Lease lease, Tenure.Copy copy) {
        long wholeFrom = Math.min(Follower.wholeFrom(lease), copy.through() + 1);
        return "The positions that cluster %s took after tick %d may be lost%s."
                .formatted(
                        copy.source(),
                        copy.through(),
                        wholeFrom > 0 ? ", and so may all positions before tick " + wholeFrom : "");
    }

    private static BadInputException notAllowed(String trouble) {
        return new BadInputException(
                trouble + ". It cannot be forced, since switch --allow-force has not enlisted it and"
                        + " the other cluster may still be serving. If that one is gone for good, stop the servers of both, run"
                        + " backup --data with this one's data folders, and found a cluster with init --restore");
    }
}
