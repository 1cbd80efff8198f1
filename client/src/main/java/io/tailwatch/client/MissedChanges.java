package io.tailwatch.client;

import io.tailwatch.model.Query;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The changes that the old cluster took and the new one may lack. The client never makes them good: it cannot know whether
 * another backend has changed the new cluster since. It only keeps subscriptions away until somebody has. Thread-safe.
 */
final class MissedChanges {
    /** What each id should have. */
    private final Map<Long, Optional<Query>> wanted = new HashMap<>();

    private final Set<String> endedFeeds = new HashSet<>();
    private boolean isRead;

    /** Whether subscriptions may read the new cluster, which must then take every change too. */
    synchronized boolean isRead() {
        return isRead;
    }

    synchronized void setRead(boolean read) {
        isRead = read;
    }

    synchronized void add(Map<Long, Optional<Query>> queries, Set<String> feeds) {
        wanted.putAll(queries);
        endedFeeds.addAll(feeds);
    }

    /** A later change of these ids has reached both clusters. */
    synchronized void forget(Set<Long> ids) {
        ids.forEach(wanted::remove);
    }

    /** Throws unless each missed change has reached the new cluster, or has been overtaken in both alike. */
    void requireNone(Comparison clusters) throws InterruptedException {
        Map<Long, Optional<Query>> queries;
        Set<String> feeds;
        synchronized (this) {
            queries = Map.copyOf(wanted);
            feeds = Set.copyOf(endedFeeds);
        }
        if (queries.isEmpty() && feeds.isEmpty()) {
            return;
        }
        Map<Long, Query> onNew = clusters.standing(clusters.next());
        Set<Long> differing = new HashSet<>();
        for (Query query : onNew.values()) {
            if (feeds.contains(query.feed())) {
                differing.add(query.id());
            }
        }
        for (var entry : queries.entrySet()) {
            if (!Objects.equals(entry.getValue().orElse(null), onNew.get(entry.getKey()))) {
                differing.add(entry.getKey());
            }
        }
        clusters.requireAlike(differing);
    }
}
