package io.tailwatch.client;

import io.tailwatch.client.MissedChanges.Change;
import io.tailwatch.client.MissedChanges.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * Takes one change of queries to a client's cluster, or during a move to both.
 *
 * <p>It succeeds only once every cluster that has not been left has it, since any backend may be reading either. The old one
 * comes first. So the move can be abandoned without the new one, and whoever copies the old one's queries, naming a version
 * of the new one from before it listed them, undoes nothing.
 *
 * @param first the old cluster's answer, unless it has been left
 * @param second the new cluster's, unless there is none or it has been left
 */
record BothClusters<T>(Optional<T> first, Optional<T> second) {
    interface Step<T> {
        T make(QueryChange change) throws InterruptedException;
    }

    interface SecondStep<T> {
        T make(CopiedChange copy, Optional<T> first) throws InterruptedException;
    }

    /** @param lastTick of what an answer says has been ended */
    static <T> BothClusters<T> change(
            Destinations clusters,
            List<Change> parts,
            Step<T> onFirst,
            SecondStep<T> onSecond,
            ToLongFunction<T> lastTick)
            throws InterruptedException {
        Cluster old = clusters.all().get(0);
        Backoff backoff = new Backoff(old.router.options.giveUpAfter());
        if (!clusters.isMoving()) {
            return new BothClusters<>(
                    Optional.of(onFirst.make(new QueryChange(old.router, backoff))), Optional.empty());
        }
        Cluster next = clusters.all().get(1);
        Map<Change, Failure> missedBefore = next.missed.soFar();
        OptionalLong afterTick = OptionalLong.empty();
        Optional<T> first = Optional.empty();
        try {
            QueryChange change = new QueryChange(old.router, backoff);
            afterTick = change.putOff();
            first = Optional.of(onFirst.make(change));
        } catch (ClientException failure) {
            if (!old.isLeft()) {
                throw failure;
            }
        }
        try {
            QueryChange change = new QueryChange(next.router, backoff);
            change.takeEffectAfter(afterTick);
            T second = onSecond.make(new CopiedChange(old, change), first);
            next.missed.forget(parts, missedBefore);
            return new BothClusters<>(first, Optional.of(second));
        } catch (ClientException failure) {
            if (!next.isLeft()) {
                if (first.isPresent()) {
                    next.missed.add(parts, new Failure(failure, lastTick.applyAsLong(first.get())));
                }
                throw first.isPresent() ? failure.afterAnEffect() : failure;
            }
            return new BothClusters<>(first, Optional.empty());
        }
    }

    /** The answer of the cluster that has the last word. */
    T answer() {
        return first.or(() -> second).orElseThrow();
    }

    /** The same, or the new cluster's if it has one. */
    T otherAnswer() {
        return second.or(() -> first).orElseThrow();
    }
}
