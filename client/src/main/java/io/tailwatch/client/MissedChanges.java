package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A client's changes that the old cluster of a move made, and the new one may have missed. Thread-safe. */
final class MissedChanges {
    /** A change of one id or one feed. Its repeat is equal to it. */
    record Change(
            @Nullable Long id,
            @Nullable String feed,
            @Nullable Query added,
            @Nullable StandingQuery ended) {
        static Change adding(Query query) {
            return new Change(query.id(), null, query, null);
        }

        static Change ending(long id, @Nullable StandingQuery standing) {
            return new Change(id, null, null, standing);
        }

        static Change endingFeed(String feed) {
            return new Change(null, feed, null, null);
        }

        private boolean clashesWith(Map<Long, Query> standing) {
            return added != null && !added.equals(standing.getOrDefault(added.id(), added));
        }
    }

    private final Map<Change, ClientException> failures = new ConcurrentHashMap<>();

    void add(Collection<Change> changes, ClientException failure) {
        changes.forEach(change -> failures.put(change, failure));
    }

    Map<Change, ClientException> soFar() {
        return Map.copyOf(failures);
    }

    /**
     * Leaves out an addition that has found its id taken, while it still is. A finished backend may be using the id, so no
     * repeat would help.
     */
    Map<Change, ClientException> worthRepeating(Router next, Backoff backoff) throws InterruptedException {
        Map<Change, ClientException> due = new HashMap<>(failures);
        if (due.values().stream().anyMatch(MissedChanges::isConflict)) {
            Map<Long, Query> standing = ShownQuery.standing(next, backoff);
            due.entrySet()
                    .removeIf(entry ->
                            isConflict(entry.getValue()) && entry.getKey().clashesWith(standing));
        }
        return due;
    }

    private static boolean isConflict(ClientException failure) {
        return failure.status() == 409;
    }

    /** Keeps any that has failed again since {@link #soFar} gave these failures. */
    void forget(Collection<Change> changes, Map<Change, ClientException> earlier) {
        changes.stream().filter(earlier::containsKey).forEach(change -> failures.remove(change, earlier.get(change)));
    }

    static Predicate<Query> subjectOf(Collection<Change> changes) {
        Set<@Nullable Long> ids = new HashSet<>();
        Set<@Nullable String> feeds = new HashSet<>();
        for (Change change : changes) {
            ids.add(change.id());
            feeds.add(change.feed());
        }
        return query -> ids.contains(query.id()) || feeds.contains(query.feed());
    }
}
