package io.tailwatch.gateway.http.request;

import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.roads.Point;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns away what is another cluster's to answer, so that to a client a switch is a failover. */
public record Ownership(ClusterConfig config, Liveness liveness, QueryBook book, Admin admin) {
    public Ownership(GatewayParts parts) {
        this(parts.config(), parts.liveness(), parts.book(), parts.admin());
    }

    /** For all that concerns the queries or the vehicles as they are now. */
    public void require() {
        Tenure tenure = undoubtedTenure();
        if (tenure.role() != Tenure.Role.OWNING) {
            throw refusal(tenure);
        }
    }

    /** The control log may be ahead of this server's view. No outcome is given that a forced standby could undo. */
    public <T> CompletableFuture<T> change(Supplier<CompletableFuture<T>> change) {
        require();
        return change.get()
                .exceptionallyCompose(failure -> showsQueries(failure)
                        ? admin.whenChangesAreCopied().thenCompose(_ -> CompletableFuture.<T>failedFuture(failure))
                        : CompletableFuture.<T>failedFuture(failure))
                .thenCompose(changed -> admin.whenChangesAreCopied().thenApply(_ -> changed))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(refusalOfChange(failure)))
                .thenApply(changed -> {
                    if (mayBeReplaced()) {
                        throw new ChangeException(
                                ChangeException.Kind.UNKNOWN, "a standby may have taken over meanwhile");
                    }
                    return changed;
                });
    }

    /** A client may conclude from these that an earlier attempt has taken effect. */
    private static boolean showsQueries(Throwable failure) {
        return Failures.cause(failure) instanceof ChangeException refused
                && switch (refused.kind()) {
                    case CONFLICT, NOT_FOUND, OVERTAKEN, REPEATED -> true;
                    default -> false;
                };
    }

    private Throwable refusalOfChange(Throwable failure) {
        if (Failures.cause(failure) instanceof ChangeException refused
                && refused.kind() == ChangeException.Kind.NOT_OWNER) {
            return Refusal.notOwner(config.clusterId(), "this cluster's ticks have just ended", true);
        }
        // Only the owner can say that a query is missing or in conflict.
        return mayBeReplaced() && Refusal.of(failure).status() < 500
                ? new Refusal(503, "a standby may have taken over; try another server")
                : failure;
    }

    public void requireStream(long fromTick) {
        Tenure tenure = undoubtedTenure();
        if (!tenure.streams(fromTick)) {
            throw refusal(tenure);
        }
    }

    /** The ticks within a lease stay this cluster's when that has run out. */
    public Tenure tenureFor(long tick) {
        Tenure tenure = book.tenure();
        return tick <= tenure.grantedThrough() ? tenure : undoubtedTenure();
    }

    /** Until its last tick has closed, since no other cluster takes that. The successor is ready from the start of that tick. */
    public void requireReady() {
        Tenure tenure = book.tenure();
        if (tenure.role() == Tenure.Role.FOLLOWING && tenure.copy() == null) {
            throw new Refusal(503, "this cluster is being restored");
        }
        requireStream(config.schedule().lastClosedAt(liveness.nowMillis()) + 1);
    }

    /** A predecessor's tick is closed, so saving in it only finds what has been copied. */
    public CompletableFuture<byte[]> save(long tick, long[] points, Supplier<CompletableFuture<byte[]>> save) {
        Tenure tenure = undoubtedTenure();
        if (tenure.owns(tick)) {
            return save.get()
                    .thenApply(outcomes -> mayBeReplaced()
                            ? replacing(outcomes, Outcome.UNKNOWN, Outcome.ACCEPTED, Outcome.CONFLICT, Outcome.LATE)
                            : outcomes);
        }
        if (tenure.role() == Tenure.Role.FOLLOWING || tick > tenure.lastToClose()) {
            throw refusal(tenure);
        }
        CompletableFuture<byte[]> outcomes =
                tick < tenure.knownFrom() ? CompletableFuture.completedFuture(expired(points)) : save.get();
        Tenure.Copy copy = tenure.copy();
        // On its own roads the predecessor may have accepted what is refused on these.
        return copy == null || copy.alike()
                ? outcomes
                : outcomes.thenApply(
                        codes -> replacing(codes, Outcome.EXPIRED, Outcome.INVALID, Outcome.CONFLICT, Outcome.LATE));
    }

    /** What is committed after that is not acknowledged, since a standby that was forced would not have it. */
    private boolean mayBeReplaced() {
        return config.schedule().tickAt(liveness.nowMillis()) > book.tenure().grantedThrough();
    }

    private Tenure undoubtedTenure() {
        if (mayBeReplaced()) {
            throw Refusal.notOwner(
                    config.clusterId(), "this cluster's lease has run out, so its standby may have taken over", true);
        }
        return book.tenure();
    }

    private static byte[] expired(long[] points) {
        byte[] outcomes = new byte[points.length];
        for (int i = 0; i < points.length; i++) {
            outcomes[i] = (points[i] == Point.NONE ? Outcome.INVALID : Outcome.EXPIRED).code();
        }
        return outcomes;
    }

    private static byte[] replacing(byte[] outcomes, Outcome with, Outcome... verdicts) {
        for (Outcome verdict : verdicts) {
            for (int i = 0; i < outcomes.length; i++) {
                if (outcomes[i] == verdict.code()) {
                    outcomes[i] = with.code();
                }
            }
        }
        return outcomes;
    }

    private Refusal refusal(Tenure tenure) {
        return Refusal.notOwner(
                config.clusterId(),
                switch (tenure.role()) {
                    case FOLLOWING -> "this cluster has not taken over from the one before it";
                    case OWNING ->
                        tenure.limit() == null
                                ? "the ticks before %d are another cluster's".formatted(tenure.firstTick())
                                : "another cluster is to take over at tick " + (tenure.lastTick() + 1);
                    case HANDED_OVER -> "this cluster has handed over to another at tick " + (tenure.lastTick() + 1);
                },
                tenure.role() != Tenure.Role.OWNING);
    }
}
