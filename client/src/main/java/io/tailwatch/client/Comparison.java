package io.tailwatch.client;

import io.tailwatch.client.MissedChanges.Change;
import io.tailwatch.client.MissedChanges.Failure;
import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the queries that the new cluster of a move does not have as the old one does. It changes neither.
 *
 * @param missed this client's own failed changes
 */
record Comparison(Router old, Router next, Map<Change, Failure> missed, Backoff backoff) {
    /** A change reaches the old cluster first, and may then wait for an election in the new one. */
    private static final Duration TIME_TO_ARRIVE = Duration.ofSeconds(3);

    /** Changes that are this close may be two that reached the clusters in different orders. */
    private static final int RACING_TICKS = 2;

    /** A cluster that shows no queries for this long, and whose streams bring only keep-alives, has stopped. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(10);

    private static final int MOST_NAMED = 10;

    /** Of the queries that pass the test, which any backend may have changed. False if the old cluster cannot tell. */
    boolean requireAlike(Predicate<Query> subject, Subscriptions streams) throws InterruptedException {
        // Half of the time is kept for the move itself.
        Backoff stall = new Backoff(
                Collections.min(List.of(LONGEST_STALL, backoff.left().dividedBy(2))));
        while (!ShownQuery.answers(old, backoff)) {
            boolean mayBeStalling = !stall.left().isNegative();
            if (!streams.showAlive(old, mayBeStalling)) {
                return false;
            }
            if (!backoff.pause()) {
                throw new ClientException(
                        503, "the old cluster still streams, but does not show its queries; try again");
            }
        }
        Map<Long, Query> onOld;
        try {
            onOld = ShownQuery.standing(old, backoff);
        } catch (ClientException failure) {
            if (failure.status() != ShownQuery.CANNOT_LIST) {
                throw failure;
            }
            requireFailedChangesSettled();
            return true;
        }
        Map<Long, Query> onNew = ShownQuery.standing(next, backoff);
        List<Long> suspects = Stream.concat(onOld.values().stream(), onNew.values().stream())
                .filter(subject)
                .map(Query::id)
                .filter(id -> !Objects.equals(onOld.get(id), onNew.get(id)))
                .toList();
        SortedSet<Long> behind = new TreeSet<>();
        for (long id : differing(suspects)) {
            if (!isNewerInNext(id)) {
                behind.add(id);
            }
        }
        for (Backoff wait = backoff.atMost(TIME_TO_ARRIVE); !behind.isEmpty() && wait.pause(); ) {
            behind = differing(behind);
        }
        requireEmpty(behind);
        return true;
    }

    /** An old cluster that cannot list its queries still shows each by its id. */
    private void requireFailedChangesSettled() throws InterruptedException {
        for (Change change : missed.keySet()) {
            Long id = change.id();
            if (id == null || !unended(old, id).equals(unended(next, id))) {
                throw new ClientException(
                        409, "the new cluster may have missed this client's failed changes; repeat them");
            }
        }
    }

    private Optional<Query> unended(Router cluster, long id) throws InterruptedException {
        return ShownQuery.read(cluster, id, null, backoff)
                .filter(query -> !query.wasCutShort())
                .map(ShownQuery::stated);
    }

    private SortedSet<Long> differing(Collection<Long> ids) throws InterruptedException {
        SortedSet<Long> left = new TreeSet<>(ids);
        if (!left.isEmpty()) {
            Map<Long, Query> onOld = ShownQuery.standing(old, backoff);
            Map<Long, Query> onNew = ShownQuery.standing(next, backoff);
            left.removeIf(id -> Objects.equals(onOld.get(id), onNew.get(id)));
        }
        return left;
    }

    /** Whether a backend that has left the old cluster has changed the id since. */
    private boolean isNewerInNext(long id) throws InterruptedException {
        Optional<ShownQuery> onOld = ShownQuery.read(old, id, null, backoff);
        Optional<ShownQuery> onNew = ShownQuery.read(next, id, null, backoff);
        if (onOld.isEmpty() || onNew.isEmpty()) {
            return onOld.isEmpty() && onNew.filter(this::mayHaveMissedItsEnd).isEmpty();
        }
        ShownQuery copy = onNew.get();
        ShownQuery original = onOld.get();
        if (copy.stated().equals(original.stated()) && copy.wasCutShort() == original.wasCutShort()) {
            return true;
        }
        // An end may be repeated long after the id's next query was added to the old cluster.
        if (copy.wasCutShort() && isEarlier(copy, original)) {
            return false;
        }
        // A booked query's first tick does not tell when it was added.
        return (copy.wasCutShort() || copy.fromTick() == null) && changedAt(copy) > changedAt(original) + RACING_TICKS;
    }

    /** The old cluster forgets an ended query, and then only this client knows when its failed end was made. */
    private boolean mayHaveMissedItsEnd(ShownQuery copy) {
        return missed.entrySet().stream()
                .filter(failed -> failed.getKey().ends(copy.stated()))
                .anyMatch(failed -> copy.fromTick() != null
                        || copy.first() <= failed.getValue().lastTick() + 1 + RACING_TICKS);
    }

    /** Whether the new cluster's query had the id before the old one's. If ticks cannot tell, only this client's failure does. */
    private boolean isEarlier(ShownQuery inNext, ShownQuery original) {
        boolean ticksTell = inNext.fromTick() == null && original.fromTick() == null;
        if (inNext.stated().equals(original.stated())) {
            return ticksTell && inNext.first() + RACING_TICKS < original.first();
        }
        return missed.containsKey(Change.adding(original.stated()))
                || (ticksTell && inNext.first() <= original.first());
    }

    private static long changedAt(ShownQuery query) {
        return query.wasCutShort() ? query.last() + 1 : query.first();
    }

    private static void requireEmpty(SortedSet<Long> ids) {
        if (!ids.isEmpty()) {
            throw new ClientException(
                    409,
                    "the new cluster has missed changes of %d queries, such as %s; run tailwatch move again, or repeat them"
                            .formatted(
                                    ids.size(), ids.stream().limit(MOST_NAMED).toList()));
        }
    }
}
