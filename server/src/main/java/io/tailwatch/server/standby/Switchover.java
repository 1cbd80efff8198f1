package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.transport.Failures;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The two sides of a switch. Each call takes one step from whatever the control log shows, and remembers nothing, so it
 * may be repeated on any server. For any thread.
 */
public final class Switchover {
    /** For a limit to be committed before the lease has reached it. */
    private static final long COMMIT_MILLIS = 1000;

    private final Follower.Parts parts;
    private final Follower follower;
    private final Forcing forcing;
    private final LastTicks lastTicks;

    Switchover(Follower.Parts parts, Follower follower, Forcing forcing, LastTicks lastTicks) {
        this.parts = parts;
        this.follower = follower;
        this.forcing = forcing;
        this.lastTicks = lastTicks;
    }

    /** The owner's side: sets a limit for a standby, or notes that it has confirmed that. Gives the limit's tick. */
    public CompletableFuture<Long> answer(Switch.Claim claim) {
        requireSelf(claim.cluster());
        Long confirmed = claim.confirms();
        CompletableFuture<Void> committed = confirmed != null
                ? parts.control().submit(new Command.Confirm(confirmed, claim.successor()))
                : parts.queries()
                        .sync()
                        .thenCompose(_ -> parts.control()
                                .submit(new Command.Limit(firstBeyondTheLease(), claim.successor(), claim.urls())));
        return committed.thenApply(_ -> {
            Tenure.Limit limit = parts.tenure().limit();
            Enlistment held = parts.tenure().enlistment();
            if (held != null && !held.standby().equals(claim.successor())) {
                throw new ChangeException(ChangeException.Kind.CONFLICT, HeldLease.rivalryOf(held));
            }
            if (limit == null) {
                throw new ChangeException(ChangeException.Kind.UNAVAILABLE, "this cluster cannot hand over just now");
            }
            if (!limit.successor().equals(claim.successor())) {
                throw new ChangeException(
                        ChangeException.Kind.CONFLICT,
                        "the ticks from %d on are for cluster %s".formatted(limit.tick(), limit.successor()));
            }
            return limit.tick();
        });
    }

    /** The owner's side too. */
    public CompletableFuture<Switch.Answer> accept(Switch.Grant grant) {
        requireSelf(grant.cluster());
        return new HeldLease(parts).accept(grant);
    }

    private long firstBeyondTheLease() {
        long soon = parts.config().schedule().tickAt(parts.liveness().nowMillis() + COMMIT_MILLIS);
        return Math.max(soon, parts.queries().fixedThrough()) + Lease.TICKS + 1;
    }

    /** The side of the cluster that is to own the ticks. */
    public CompletableFuture<Switch.Report> advance(Switch.Order order) {
        requireSelf(order.cluster());
        return parts.queries().sync().thenCompose(_ -> {
            Tenure tenure = parts.tenure();
            if (order.release()) {
                return release(tenure, order.force());
            }
            Optional<String> lostRoute = follower.lostRoute().filter(_ -> tenure.role() != Tenure.Role.OWNING);
            if (lostRoute.isPresent()) {
                return CompletableFuture.completedFuture(report(Stage.STUCK, lostRoute.get()));
            }
            return switch (tenure.role()) {
                case OWNING -> owning(tenure, order);
                case HANDED_OVER -> follow(Objects.requireNonNull(tenure.limit()), order.force());
                case FOLLOWING -> following(tenure, order);
            };
        });
    }

    private CompletableFuture<Switch.Report> release(Tenure tenure, boolean force) {
        Enlistment held = tenure.enlistment();
        if (tenure.role() == Tenure.Role.FOLLOWING) {
            return forcing.releaseAsStandby(copyOf(tenure));
        }
        return held != null && tenure.role() == Tenure.Role.OWNING
                ? forcing.releaseAsOwner(held, force)
                : CompletableFuture.completedFuture(report(Stage.RELEASED, "This cluster depends on no standby."));
    }

    private CompletableFuture<Switch.Report> following(Tenure tenure, Switch.Order order) {
        Tenure.Copy copy = copyOf(tenure);
        Enlistment own = tenure.enlistment();
        if (order.dropOffMap() && !copy.dropsOffMap()) {
            return parts.control()
                    .submit(new Command.DropOffMap(copy.source()))
                    .thenApply(_ -> report(Stage.STARTING, "it drops the positions that are off its map"));
        }
        if (!order.force() || order.onlyFollow() || order.allowForce()) {
            return claim(order);
        }
        if (own != null && forcing.isFullyEnlisted()) {
            return forcing.forceUnlessAlive(copy, own, () -> claim(order));
        }
        return claim(order)
                .thenCompose(report -> report.stage() == Stage.STUCK
                        ? forcing.refuseUnlessOthersReach(copy.source(), report)
                        : CompletableFuture.completedFuture(report));
    }

    private static Tenure.Copy copyOf(Tenure following) {
        Tenure.Copy copy = following.copy();
        if (copy == null) {
            throw new BadInputException("this cluster is not a standby: it is being restored");
        }
        return copy;
    }

    private void requireSelf(String cluster) {
        if (!cluster.equals(parts.config().clusterId())) {
            throw new ChangeException(ChangeException.Kind.CONFLICT, "this is not cluster " + cluster);
        }
        if (parts.config().schedule().manual()) {
            throw new BadInputException("a cluster on the manual clock takes part in no switch");
        }
    }

    private CompletableFuture<Switch.Report> owning(Tenure tenure, Switch.Order order) {
        Tenure.Limit limit = tenure.limit();
        if (order.allowForce()) {
            throw new BadInputException("this cluster owns its ticks: give --allow-force the standby's folder");
        }
        if (!order.onlyFollow() && parts.nowTick() > tenure.grantedThrough()) {
            throw new BadInputException(new HeldLease(parts).problem().orElse("this cluster's lease has run out"));
        }
        if (!order.onlyFollow() && limit != null) {
            throw new BadInputException(
                    "this cluster is about to hand over to cluster %s, at tick %d. Repeat this after that"
                            .formatted(limit.successor(), limit.tick()));
        }
        if (tenure.copy() == null) {
            throw new BadInputException("this cluster is not a standby: it owns its ticks already");
        }
        long first = tenure.firstTick();
        if (tenure.copies() || parts.nowTick() < first) {
            return lastTicks.advance(first, order.force() && !order.onlyFollow(), follower.ownTrouble());
        }
        return CompletableFuture.completedFuture(new Switch.Report(Stage.DONE, first, gapOf(parts)));
    }

    static String gapOf(Follower.Parts parts) {
        Tenure tenure = parts.tenure();
        Measure longest = parts.control().view().queryLoad().longestMeasure();
        long exactFrom = tenure.knownFrom() + longest.ticksNeeded(parts.config().window()) - 1;
        return exactFrom > tenure.firstTick() ? "Results before tick " + exactFrom + " are incomplete." : "";
    }

    /** This cluster must go on showing the handover until it has served its last tick, and the successor has copied that. */
    private CompletableFuture<Switch.Report> follow(Tenure.Limit limit, boolean force) {
        if (!limit.confirmed()) {
            throw new BadInputException(
                    "this cluster was replaced by force, and its log differs from its successor's: found a new standby");
        }
        if (parts.liveness().nowMillis() <= parts.config().schedule().deadlineMillis(limit.tick())) {
            return CompletableFuture.completedFuture(report(Stage.STARTING, "it is serving its last tick"));
        }
        CompletableFuture<LogDescription> successor =
                parts.callOnce(limit.successor(), limit.urls(), OtherCluster::describe);
        return failureOf(successor).thenCompose(failure -> {
            if (failure.isEmpty()) {
                return followIfTakenOver(limit, successor.resultNow().tenure());
            }
            Switch.Report stuck = report(Stage.STUCK, "its successor does not answer: " + failure.get());
            return force
                    ? forcing.refuseUnlessOthersReach(limit.successor(), stuck)
                    : CompletableFuture.completedFuture(stuck);
        });
    }

    private CompletableFuture<Switch.Report> followIfTakenOver(Tenure.Limit limit, LogDescription.Tenure successor) {
        Long first = successor.firstTick();
        return first != null && first >= limit.tick() && !successor.copying()
                ? parts.control()
                        .submit(new Command.Follow(limit.tick(), limit.successor()))
                        .thenApply(_ -> report(Stage.STARTING, "it follows its successor"))
                : CompletableFuture.completedFuture(report(Stage.STUCK, "its successor has not taken over"));
    }

    private CompletableFuture<Switch.Report> claim(Switch.Order order) {
        boolean takesOver = !order.onlyFollow() && !order.allowForce();
        follower.stranding()
                .filter(_ -> takesOver || order.allowForce())
                .or(() -> follower.offMap().filter(_ -> takesOver))
                .ifPresent(why -> {
                    throw new BadInputException(why);
                });
        Follower.Status status = follower.status().orElse(null);
        Source source = follower.source();
        String problem = follower.problem().orElse(null);
        if (problem != null && !follower.hasJustCopied()) {
            return CompletableFuture.completedFuture(report(Stage.STUCK, problem));
        }
        if (status == null || source == null || status.lagMs() == null) {
            return CompletableFuture.completedFuture(report(Stage.STARTING, "it has copied no tick yet"));
        }
        if (order.allowForce()) {
            return parts.queries().snapshot().copiedThrough().isPresent()
                    ? forcing.allow(source)
                    : CompletableFuture.completedFuture(report(Stage.STARTING, "it has not copied the queries yet"));
        }
        if (order.onlyFollow() && source.strands(parts.config().clusterId()).isPresent()) {
            return CompletableFuture.completedFuture(
                    report(Stage.STARTING, "its cluster may have no more ticks to give"));
        }
        if (!status.whole() || order.onlyFollow()) {
            return CompletableFuture.completedFuture(report(
                    Stage.FOLLOWING,
                    status.ticksToWhole() > 0
                            ? "it needs %d more ticks to be whole".formatted(status.ticksToWhole())
                            : "it is %d ms behind, or status shows a problem".formatted(status.lagMs())));
        }
        String offMap = status.offMapPercent() == 0
                ? ""
                : ", and its map has no place for %d%% of the positions".formatted(status.offMapPercent());
        var claim = new Switch.Claim(source.id(), parts.config().clusterId(), parts.urls(), null);
        return source.calls().ask(claim).handle((tick, failure) -> {
            if (failure == null) {
                return new Switch.Report(Stage.HANDING_OVER, tick, "it is to take over at tick " + tick + offMap);
            }
            String objection = "the other cluster sets no limit: " + causeOf(failure);
            if (Failures.cause(failure) instanceof ChangeException refused
                    && refused.kind() == ChangeException.Kind.CONFLICT) {
                throw new BadInputException(objection);
            }
            return report(Stage.STUCK, objection);
        });
    }

    static Switch.Report report(Stage stage, String detail) {
        return new Switch.Report(stage, null, detail);
    }

    /** Gives the cause once the call has ended, if it failed. */
    static CompletableFuture<Optional<String>> failureOf(CompletableFuture<?> call) {
        return call.handle((_, failure) -> Optional.ofNullable(failure).map(Switchover::causeOf));
    }

    static String causeOf(Throwable failure) {
        Throwable cause = Failures.cause(failure);
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
