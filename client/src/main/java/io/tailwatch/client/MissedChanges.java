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

        boolean ends(Query query) {
            if (id == null) {
                return query.feed().equals(feed);
            }
            return added == null
                    && id == query.id()
                    && (ended == null || ended.query().equals(query));
        }

        private boolean clashesWith(Map<Long, Query> standing) {
            return added != null && !added.equals(standing.getOrDefault(added.id(), added));
        }
    }

    /** @param lastTick of what the change ended in the old cluster, or {@link #NOTHING_ENDED} */
    record Failure(ClientException cause, long lastTick) {
        private boolean isConflict() {
            return cause.status() == 409;
        }

        private Failure followedBy(Failure repeat) {
            return new Failure(repeat.cause, Math.max(lastTick, repeat.lastTick));
        }
    }

    static final long NOTHING_ENDED = Long.MIN_VALUE;

    private final Map<Change, Failure> failures = new ConcurrentHashMap<>();

    void add(Collection<Change> changes, Failure failure) {
        changes.forEach(change -> failures.merge(change, failure, Failure::followedBy));
    }

    Map<Change, Failure> soFar() {
        return Map.copyOf(failures);
    }

    /**
     * Leaves out an addition that has found its id taken, while it still is. A finished backend may be using the id, so no
     * repeat would help.
     */
    Map<Change, Failure> worthRepeating(Router next, Backoff backoff) throws InterruptedException {
        Map<Change, Failure> due = new HashMap<>(failures);
        if (due.values().stream().anyMatch(Failure::isConflict)) {
            Map<Long, Query> standing = ShownQuery.standing(next, backoff);
            due.entrySet()
                    .removeIf(entry ->
                            entry.getValue().isConflict() && entry.getKey().clashesWith(standing));
        }
        return due;
    }

    /** Keeps any that has failed again since {@link #soFar} gave these failures. */
    void forget(Collection<Change> changes, Map<Change, Failure> earlier) {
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
