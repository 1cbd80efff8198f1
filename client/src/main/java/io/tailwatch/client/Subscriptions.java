package io.tailwatch.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's open subscriptions, and their threads, which outlive any cluster that is left. Thread-safe. */
final class Subscriptions implements AutoCloseable {
    /** In place of a query's id. */
    private static final long FEEDS = -1;

    private final ExecutorService streamThreads = NewerJava.streamThreads();
    private final Workers workers = new Workers(NewerJava.requestThreads());
    private final Map<Long, List<Subscription>> byQuery = new HashMap<>();

    synchronized Subscription open(
            Router cluster, String path, @Nullable FollowedQuery query, Cursor cursor, ResultListener listener) {
        Subscription subscription = new Subscription(streamThreads, cluster, path, query, cursor, listener);
        long key = query == null ? FEEDS : query.id;
        try {
            streamThreads.execute(() -> {
                try {
                    subscription.supervise();
                } finally {
                    remove(key, subscription);
                }
            });
        } catch (RejectedExecutionException e) {
            throw Router.closed();
        }
        byQuery.computeIfAbsent(key, id -> new ArrayList<>(1)).add(subscription);
        return subscription;
    }

    private synchronized void remove(long key, Subscription subscription) {
        byQuery.computeIfPresent(key, (id, open) -> open.remove(subscription) && open.isEmpty() ? null : open);
    }

    synchronized List<Subscription> ofQuery(long id) {
        return id == FEEDS ? List.of() : List.copyOf(byQuery.getOrDefault(id, List.of()));
    }

    synchronized List<Subscription> ofFeed(String feed) {
        String path = Call.feedPath(feed);
        return byQuery.getOrDefault(FEEDS, List.of()).stream()
                .filter(open -> open.path().equals(path))
                .toList();
    }

    private synchronized List<Subscription> all() {
        return byQuery.values().stream().flatMap(List::stream).toList();
    }

    synchronized Set<String> feedPathsIn(Router cluster) {
        return byQuery.getOrDefault(FEEDS, List.of()).stream()
                .filter(open -> open.cluster().equals(cluster))
                .map(Subscription::path)
                .collect(Collectors.toSet());
    }

    /** A server ends its streams when it has no majority, but keeps them alive while only the control group has none. */
    boolean showAlive(Router cluster, boolean keepAlivesCount) {
        return all().stream().anyMatch(open -> open.cluster().equals(cluster) && open.wasHeardLately(keepAlivesCount));
    }

    void moveTo(Router cluster, boolean hasEveryChange, Backoff backoff) throws InterruptedException {
        workers.forEach(
                all().stream().filter(open -> !open.cluster().equals(cluster)).toList(),
                open -> open.reopenAt(cluster, hasEveryChange, backoff));
    }

    /** Gives each a new connection to the cluster that it reads. */
    void reopen(Backoff backoff) throws InterruptedException {
        workers.forEach(all(), open -> open.reopenAt(open.cluster(), true, backoff));
    }

    @Override
    public void close() {
        streamThreads.shutdownNow();
        workers.threads().shutdownNow();
    }
}
