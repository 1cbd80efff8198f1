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
public record Ownership(ClusterConfig config, Liveness liveness, QueryBook book) {
    public Ownership(GatewayParts parts) {
        this(parts.config(), parts.liveness(), parts.book());
    }

    /** For all that concerns the queries or the vehicles as they are now. */
    public void require() {
        Tenure tenure = undoubtedTenure();
        if (tenure.role() != Tenure.Role.OWNING) {
            throw refusal(tenure);
        }
    }

    /** The control log may be ahead of this server's view. */
    public <T> CompletableFuture<T> change(Supplier<CompletableFuture<T>> change) {
        require();
        return change.get().exceptionallyCompose(failure -> CompletableFuture.failedFuture(refusalOfChange(failure)));
    }

    private Throwable refusalOfChange(Throwable failure) {
        if (Failures.cause(failure) instanceof ChangeException refused
                && refused.kind() == ChangeException.Kind.NOT_OWNER) {
            return Refusal.notOwner(config.clusterId(), "this cluster's ticks have just ended", true);
        }
        return failure;
    }

    public void requireStream(long fromTick) {
        Tenure tenure = undoubtedTenure();
        if (!tenure.streams(fromTick)) {
            throw refusal(tenure);
        }
    }

    /** The ticks that an enlisted standby had granted stay this cluster's. */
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
            return save.get();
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

    private Tenure undoubtedTenure() {
        Tenure tenure = book.tenure();
        if (tenure.mayBeReplaced()) {
            throw Refusal.notOwner(
                    config.clusterId(),
                    "this cluster's lease has run out, so its standby may have taken over: see status",
                    true);
        }
        return tenure;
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
