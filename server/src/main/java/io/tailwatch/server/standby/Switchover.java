package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * The two sides of a switch. Each call takes one step from whatever the control log shows, and remembers nothing, so it
 * may be repeated on any server. For any thread.
 */
public final class Switchover {
    /** A cluster that is silent for longer may be gone. */
    static final Duration PATIENCE = Duration.ofSeconds(4);

    /** For a limit to be committed before the lease has reached it. */
    private static final long COMMIT_MILLIS = 1000;

    /** The other cluster may have accepted positions for the current tick and the two after it. */
    private static final int OPEN_TICKS = 3;

    private final Follower.Parts parts;
    private final Follower follower;
    private final Loop loop;

    Switchover(Follower.Parts parts, Follower follower, Loop loop) {
        this.parts = parts;
        this.follower = follower;
        this.loop = loop;
    }

    /** The owner's side: learns of a standby, sets a limit for it, notes that it has confirmed that, or yields to its force. Gives the limit's tick. */
    public CompletableFuture<Long> answer(Switch.Claim claim) {
        requireSelf(claim.cluster());
        if (claim.onlyFollows()) {
            return follower.standbys()
                    .note(new StandbyWatch.Standby(claim.successor(), claim.urls()))
                    .thenApply(noted -> {
                        if (!noted) {
                            throw new ChangeException(
                                    ChangeException.Kind.UNAVAILABLE,
                                    "most servers have not saved the standby's addresses yet");
                        }
                        return firstBeyondTheLease();
                    });
        }
        Long forced = claim.forced();
        if (forced != null) {
            return parts.control()
                    .submit(new Command.Yield(forced, claim.successor(), claim.urls()))
                    .thenApply(_ -> forced);
        }
        Long confirmed = claim.confirms();
        CompletableFuture<Void> committed = confirmed != null
                ? parts.control().submit(new Command.Confirm(confirmed, claim.successor()))
                : parts.queries()
                        .sync()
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
            return switch (tenure.role()) {
                case OWNING -> CompletableFuture.completedFuture(owning(tenure));
                case HANDED_OVER -> follow(Objects.requireNonNull(tenure.limit()), order.force());
                case FOLLOWING -> order.force() ? forceUnlessAlive(order) : claim(order);
            };
        });
    }

    private void requireSelf(String cluster) {
        if (parts.config().schedule().manual()) {
            throw new BadInputException("a cluster on the manual clock takes part in no switch");
        }
        if (!cluster.equals(parts.config().clusterId())) {
            throw new ChangeException(ChangeException.Kind.CONFLICT, "this is not cluster " + cluster);
        }
    }

    private Switch.Report owning(Tenure tenure) {
        if (tenure.copy() == null) {
            throw new BadInputException("this cluster is not a standby: it owns its ticks already");
        }
        long first = tenure.firstTick();
        if (tenure.copies() || nowTick() < first) {
            return new Switch.Report(Stage.HANDING_OVER, first, "taking over at tick " + first);
        }
        return new Switch.Report(Stage.DONE, first, gapOf(tenure), Fence.noticeOf(parts));
    }

    private String gapOf(Tenure tenure) {
        Measure longest = parts.control().view().queryLoad().longestMeasure();
        long exactFrom = tenure.knownFrom() + longest.ticksNeeded(parts.config().window()) - 1;
        return exactFrom > tenure.firstTick() ? "Results before tick " + exactFrom + " are incomplete." : "";
    }

    /** Until the successor has read of the handover, this cluster must go on showing it. */
    private CompletableFuture<Switch.Report> follow(Tenure.Limit limit, boolean force) {
        if (!limit.confirmed()) {
            throw new BadInputException(
                    "this cluster was replaced by force, and its log differs from its successor's: found a new standby");
        }
        OtherCluster successor = parts.abroad().others().at(limit.successor(), limit.urls());
        return Futures.after(inTime(successor.describe(), loop), (_, _) -> successor.close())
                .handle((other, failure) -> {
                    if (failure != null) {
                        return force ? "" : "its successor does not answer: " + causeOf(failure);
                    }
                    Long first = other.tenure().firstTick();
                    return first != null && first >= limit.tick() ? "" : "its successor has not taken over";
                })
                .thenCompose(objection -> objection.isEmpty()
                        ? parts.control()
                                .submit(new Command.Follow(limit.tick(), limit.successor()))
                                .thenApply(_ -> report(Stage.STARTING, "it follows its successor"))
                        : CompletableFuture.completedFuture(report(Stage.STUCK, objection)));
    }

    private CompletableFuture<Switch.Report> claim(Switch.Order order) {
        if (!order.onlyFollow()) {
            follower.stranding().ifPresent(why -> {
                throw new BadInputException(why);
            });
        }
        Follower.Status status = follower.status().orElse(null);
        Source source = follower.source();
        String problem = follower.problem().orElse(null);
        if (problem != null && !follower.hasJustCopied()) {
            return CompletableFuture.completedFuture(report(Stage.STUCK, problem));
        }
        if (status == null || source == null || status.lagMs() == null) {
            return CompletableFuture.completedFuture(report(Stage.STARTING, "it has copied no tick yet"));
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
        var claim = new Switch.Claim(source.id(), parts.config().clusterId(), parts.urls(), null, null, false);
        return inTime(source.calls().ask(claim), loop)
                .handle((tick, failure) -> failure == null
                        ? new Switch.Report(Stage.HANDING_OVER, tick, "it is to take over at tick " + tick + offMap)
                        : report(Stage.STUCK, "the other cluster sets no limit: " + causeOf(failure)));
    }

    /** Only a cluster whose control group works gives its queries, and such a one can hand over in order. */
    private CompletableFuture<Switch.Report> forceUnlessAlive(Switch.Order order) {
        Tenure.Copy copy = parts.tenure().copy();
        if (copy == null || copy.through() < 0) {
            return CompletableFuture.completedFuture(report(Stage.STUCK, "it has copied nothing to take over"));
        }
        OtherCluster other = parts.abroad().others().at(copy.source(), copy.urls());
        CompletableFuture<?> queries =
                other.queries(parts.queries().snapshot().copiedThrough()).thenAccept(Succession::discard);
        return Futures.after(inTime(queries, loop), (_, _) -> other.close())
                .handle((_, failure) -> failure == null)
                .thenCompose(alive -> alive ? claim(order) : force(copy));
    }

    private CompletableFuture<Switch.Report> force(Tenure.Copy copy) {
        QuerySnapshot here = parts.queries().snapshot();
        long first = Math.max(nowTick(), here.fixedThrough() + 1);
        return parts.control()
                .submit(new Command.TakeOver(first, first + OPEN_TICKS, here.version(), 0, true))
                .thenApply(_ -> new Switch.Report(
                        Stage.FORCED,
                        first,
                        ("The positions and changes of queries that cluster %s took after tick %d may be lost. %s"
                                        + " Take its addresses from clients and the load balancer, and disable its servers."
                                        + " If they run, they are a second owner until either cluster reaches the other:"
                                        + " what they accept is lost, and results that either calls exact can lack positions.")
                                .formatted(copy.source(), copy.through(), gapOf(parts.tenure())),
                        Fence.noticeOf(parts)));
    }

    private long nowTick() {
        return parts.config().schedule().tickAt(parts.liveness().nowMillis());
    }

    static <T> CompletableFuture<T> inTime(CompletableFuture<T> call, Loop loop) {
        CompletableFuture<T> limited = call.copy();
        loop.after(PATIENCE, () -> limited.completeExceptionally(new TimeoutException("no reply came in time")));
        return limited;
    }

    private static Switch.Report report(Stage stage, String detail) {
        return new Switch.Report(stage, null, detail);
    }

    static String causeOf(Throwable failure) {
        Throwable cause = Failures.cause(failure);
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
