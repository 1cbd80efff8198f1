package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The changes that the old cluster took and the new one may lack. The client never makes them good: it cannot know whether
 * another backend has changed the new cluster since. It only keeps subscriptions away until somebody has. Thread-safe.
 */
final class MissedChanges {
    /** Another backend's change reaches one cluster a moment before the other. */
    private static final int COMPARISONS = 3;

    private static final int MOST_NAMED = 10;

    private record Page(List<ShownQuery> queries, @Nullable Long nextAfter) {}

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
    void requireNone(Router old, Router next, Backoff backoff) throws InterruptedException {
        Map<Long, Optional<Query>> queries;
        Set<String> feeds;
        synchronized (this) {
            queries = Map.copyOf(wanted);
            feeds = Set.copyOf(endedFeeds);
        }
        if (queries.isEmpty() && feeds.isEmpty()) {
            return;
        }
        Map<Long, Query> onNew = standing(next, backoff);
        SortedSet<Long> differing = new TreeSet<>();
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
        for (int round = 0; round < COMPARISONS && !differing.isEmpty(); round++) {
            Map<Long, Query> onOld = standing(old, backoff);
            Map<Long, Query> onNewNow = standing(next, backoff);
            differing.removeIf(id -> Objects.equals(onOld.get(id), onNewNow.get(id)));
        }
        if (!differing.isEmpty()) {
            throw new ClientException(
                    409,
                    "the new cluster has missed changes of %d queries, such as %s; run tailwatch move again, or repeat them"
                            .formatted(
                                    differing.size(),
                                    differing.stream().limit(MOST_NAMED).toList()));
        }
    }

    private static Map<Long, Query> standing(Router cluster, Backoff backoff) throws InterruptedException {
        Call first = Call.of("GET", "/v1/queries").with("limit", Query.MAX_PER_REQUEST);
        Map<Long, Query> all = new HashMap<>();
        for (Call call = first; ; ) {
            Page page = Json.read(cluster.lastReply(call, backoff).bodyOfRead(), Page.class);
            page.queries().forEach(query -> all.put(query.query(), query.stated()));
            Long after = page.nextAfter();
            if (after == null) {
                return all;
            }
            call = first.with("after", after);
        }
    }
}
