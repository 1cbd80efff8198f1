package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QueryBook.ChangeException;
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
    private final LastTicks lastTicks;
    private final MissingRoads missingRoads;

    Switchover(Follower.Parts parts, Follower follower, LastTicks lastTicks, MissingRoads missingRoads) {
        this.parts = parts;
        this.follower = follower;
        this.lastTicks = lastTicks;
        this.missingRoads = missingRoads;
    }

    /** The owner's side: sets a limit for a standby, or notes that it has confirmed that. Gives the limit's tick. */
    public CompletableFuture<Long> answer(Switch.Claim claim) {
        requireSelf(claim.cluster());
        Long confirmed = claim.confirms();
        CompletableFuture<Void> committed = confirmed != null
                ? parts.control().submit(new Command.Confirm(confirmed, claim.successor()))
                : parts.queries()
                        .sync()
                        .thenRun(() -> new Enlisted(parts).problem().ifPresent(why -> {
                            throw new ChangeException(ChangeException.Kind.CONFLICT, why);
                        }))
                        .thenCompose(_ -> parts.control()
                                .submit(new Command.Limit(firstBeyondTheLease(), claim.successor(), claim.urls())));
        return committed.thenApply(_ -> {
            Tenure.Limit limit = parts.tenure().limit();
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
                return follower.release();
            }
            Optional<String> lostRoute = follower.lostRoute().filter(_ -> tenure.role() != Tenure.Role.OWNING);
            if (lostRoute.isPresent()) {
                return CompletableFuture.completedFuture(report(Stage.STUCK, lostRoute.get()));
            }
            return switch (tenure.role()) {
                case OWNING -> CompletableFuture.completedFuture(owning(tenure, order));
                case HANDED_OVER -> follow(Objects.requireNonNull(tenure.limit()));
                case FOLLOWING -> following(tenure, order);
            };
        });
    }

    private CompletableFuture<Switch.Report> following(Tenure tenure, Switch.Order order) {
        Tenure.Copy copy = copyOf(tenure);
        if (order.dropOffMap() && !copy.dropsOffMap()) {
            return parts.control()
                    .submit(new Command.DropOffMap(copy.source()))
                    .thenApply(_ -> report(Stage.STARTING, "it drops the positions that are off its map"));
        }
        return claim(order, copy);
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

    private Switch.Report owning(Tenure tenure, Switch.Order order) {
        Tenure.Limit limit = tenure.limit();
        new Enlisted(parts).problem().filter(_ -> !order.onlyFollow()).ifPresent(why -> {
            throw new BadInputException(why);
        });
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
            return lastTicks.advance(first, follower.ownTrouble());
        }
        return new Switch.Report(Stage.DONE, first, gap());
    }

    private String gap() {
        Tenure tenure = parts.tenure();
        Measure longest = parts.control().view().queryLoad().longestMeasure();
        long exactFrom = tenure.knownFrom() + longest.ticksNeeded(parts.config().window()) - 1;
        return exactFrom > tenure.firstTick() ? "Results before tick " + exactFrom + " are incomplete." : "";
    }

    /** This cluster must go on showing the handover until it has served its last tick, and the successor has copied that. */
    private CompletableFuture<Switch.Report> follow(Tenure.Limit limit) {
        if (!limit.confirmed()) {
            throw new BadInputException(
                    "this cluster was replaced by force, and its log differs from its successor's: found a new standby");
        }
        if (parts.liveness().nowMillis() <= parts.config().schedule().deadlineMillis(limit.tick())) {
            return CompletableFuture.completedFuture(report(Stage.STARTING, "it is serving its last tick"));
        }
        CompletableFuture<LogDescription> successor =
                parts.callOnce(limit.successor(), limit.urls(), OtherCluster::describe);
        return successor
                .handle((_, failure) -> Optional.ofNullable(failure))
                .thenCompose(failure -> failure.isEmpty()
                        ? followIfTakenOver(limit, successor.resultNow().tenure())
                        : CompletableFuture.completedFuture(
                                report(Stage.STUCK, "its successor does not answer: " + causeOf(failure.get()))));
    }

    private CompletableFuture<Switch.Report> followIfTakenOver(Tenure.Limit limit, LogDescription.Tenure successor) {
        Long first = successor.firstTick();
        return first != null && first >= limit.tick() && !successor.copying()
                ? parts.control()
                        .submit(new Command.Follow(limit.tick(), limit.successor()))
                        .thenApply(_ -> report(Stage.STARTING, "it follows its successor"))
                : CompletableFuture.completedFuture(report(Stage.STUCK, "its successor has not taken over"));
    }

    private CompletableFuture<Switch.Report> claim(Switch.Order order, Tenure.Copy copy) {
        follower.stranding()
                .or(follower::offMap)
                .filter(_ -> !order.onlyFollow())
                .ifPresent(why -> {
                    throw new BadInputException(why);
                });
        Follower.Status status = follower.status().orElse(null);
        SourceCluster source = follower.source();
        String problem = follower.problem().orElse(null);
        if (problem != null && !follower.hasJustCopied()) {
            return CompletableFuture.completedFuture(report(Stage.STUCK, problem));
        }
        if (status == null || source == null || status.lagMs() == null) {
            return CompletableFuture.completedFuture(report(Stage.STARTING, "it has copied no tick yet"));
        }
        Optional<Switch.Report> comparing =
                order.onlyFollow() || copy.dropsOffMap() ? Optional.empty() : compareMaps(source);
        if (comparing.isPresent()) {
            return CompletableFuture.completedFuture(comparing.get());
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

    /** Empty once this graph is known to have all of the source's edges. */
    private Optional<Switch.Report> compareMaps(SourceCluster source) {
        CompletableFuture<Optional<String>> objection = missingRoads.of(source);
        if (!objection.isDone()) {
            return Optional.of(report(Stage.STARTING, "it is comparing the two maps"));
        }
        if (objection.isCompletedExceptionally()) {
            return Optional.of(
                    report(Stage.STUCK, "the maps cannot be compared: " + causeOf(objection.exceptionNow())));
        }
        objection.resultNow().ifPresent(why -> {
            throw new BadInputException(why);
        });
        return Optional.empty();
    }

    static Switch.Report report(Stage stage, String detail) {
        return new Switch.Report(stage, null, detail);
    }

    static String causeOf(Throwable failure) {
        Throwable cause = Failures.cause(failure);
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
