package io.tailwatch.client;

import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes one change of queries to a client's cluster, or during a move to both.
 *
 * <p>The old cluster comes first, and must take every change until it is left. So it is never out of date, the move can be
 * abandoned without the new one, and whoever copies its queries, naming a version of the new one from before it listed
 * them, undoes nothing. The new cluster may miss a change only while this client's subscriptions do not read it.
 *
 * @param first the old cluster's answer, unless it has been left
 * @param second the new cluster's, unless there is none or it missed the change
 */
record BothClusters<T>(Optional<T> first, Optional<T> second) {
    interface Step<T> {
        T make(QueryChange change) throws InterruptedException;
    }

    /** What the change leaves of these ids and feeds. */
    record Wanted(Map<Long, Optional<Query>> queries, Set<String> endedFeeds) {}

    static <T> BothClusters<T> change(Destinations clusters, Wanted wanted, Step<T> onFirst, Step<T> onSecond)
            throws InterruptedException {
        Cluster old = clusters.all().get(0);
        Backoff backoff = new Backoff(old.router.options.giveUpAfter());
        if (!clusters.isMoving()) {
            return new BothClusters<>(
                    Optional.of(onFirst.make(new QueryChange(old.router, backoff))), Optional.empty());
        }
        Cluster next = clusters.all().get(1);
        OptionalLong afterTick = OptionalLong.empty();
        T first = null;
        try {
            QueryChange change = new QueryChange(old.router, backoff);
            afterTick = change.putOff();
            first = onFirst.make(change);
        } catch (ClientException failure) {
            if (!old.isLeft()) {
                throw failure;
            }
        }
        return new BothClusters<>(
                Optional.ofNullable(first), second(old, next, wanted, afterTick, backoff, onSecond, first));
    }

    private static <T> Optional<T> second(
            Cluster old,
            Cluster next,
            Wanted wanted,
            OptionalLong afterTick,
            Backoff whole,
            Step<T> step,
            @Nullable T first)
            throws InterruptedException {
        Duration brief = next.silent ? next.router.options.patience() : Destinations.STANDBY_PATIENCE;
        boolean made = false;
        try {
            QueryChange change = new QueryChange(next.router, next.missed.isRead() ? whole : whole.atMost(brief));
            change.takeEffectAfter(afterTick);
            T second = step.make(change);
            made = true;
            next.missed.forget(wanted.queries().keySet());
            return Optional.of(second);
        } catch (ClientException failure) {
            // Noted before asking, so that a step of the move either sees it or makes this call fail.
            next.missed.add(wanted.queries(), wanted.endedFeeds());
            if (old.isLeft() && first == null) {
                throw failure;
            }
            if (next.missed.isRead() && !next.isLeft()) {
                throw failure.afterAnEffect();
            }
            return Optional.empty();
        } finally {
            if (!made) {
                next.missed.add(wanted.queries(), wanted.endedFeeds());
            }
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
