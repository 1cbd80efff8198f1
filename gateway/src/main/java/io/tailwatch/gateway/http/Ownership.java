package io.tailwatch.gateway.http;

import io.tailwatch.log.Tenure;
import io.tailwatch.model.Outcome;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns away what is another cluster's to answer, so that to a client a switch is a failover. */
final class Ownership {
    private Ownership() {}

    /** For all that concerns the queries or the vehicles as they are now. */
    static void require(Tenure tenure) {
        if (tenure.role() != Tenure.Role.OWNING) {
            throw refusal(tenure);
        }
    }

    static void requireStream(Tenure tenure, long fromTick) {
        if (!tenure.streams(fromTick)) {
            throw refusal(tenure);
        }
    }

    /** The successor is ready a tick before this ends, so a load balancer always has one of the two. */
    static void requireReady(Tenure tenure, long currentTick) {
        requireStream(tenure, currentTick);
    }

    /** A predecessor's tick is closed, so saving in it only finds what has been copied. */
    static CompletableFuture<byte[]> save(
            Tenure tenure, long tick, int count, Supplier<CompletableFuture<byte[]>> save) {
        if (tenure.owns(tick)) {
            return save.get();
        }
        if (tenure.role() == Tenure.Role.FOLLOWING || tick > tenure.lastToClose()) {
            throw refusal(tenure);
        }
        if (tick < tenure.knownFrom()) {
            byte[] outcomes = new byte[count];
            Arrays.fill(outcomes, Outcome.EXPIRED.code());
            return CompletableFuture.completedFuture(outcomes);
        }
        Tenure.Copy copy = tenure.copy();
        return copy != null && copy.alike() ? save.get() : save.get().thenApply(Ownership::withoutVerdicts);
    }

    /** On its own roads the predecessor may have accepted what is refused on these. */
    private static byte[] withoutVerdicts(byte[] outcomes) {
        for (int i = 0; i < outcomes.length; i++) {
            if (outcomes[i] == Outcome.INVALID.code()
                    || outcomes[i] == Outcome.CONFLICT.code()
                    || outcomes[i] == Outcome.LATE.code()) {
                outcomes[i] = Outcome.EXPIRED.code();
            }
        }
        return outcomes;
    }

    private static Refusal refusal(Tenure tenure) {
        return new Refusal(
                503,
                switch (tenure.role()) {
                    case FOLLOWING -> "this cluster has not taken over from the one before it";
                    case OWNING ->
                        tenure.limit() == null
                                ? "the ticks before %d are another cluster's".formatted(tenure.firstTick())
                                : "another cluster is to take over at tick " + (tenure.lastTick() + 1);
                    case HANDED_OVER -> "this cluster has handed over to another at tick " + (tenure.lastTick() + 1);
                });
    }
}
