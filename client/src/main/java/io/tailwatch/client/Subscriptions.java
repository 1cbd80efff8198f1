package io.tailwatch.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A client's open subscriptions, and their threads. Thread-safe. */
final class Subscriptions implements AutoCloseable {
    /** In place of a query's id. */
    private static final long FEEDS = -1;

    private final ExecutorService streamThreads = NewerJava.streamThreads();
    private final BlockingJobs workers = new BlockingJobs(NewerJava.requestThreads());
    private final Map<Long, List<Subscription>> byQuery = new HashMap<>();
    private final Router router;

    /** A subscription has one successor at a time. Not a monitor, as a listener may wait for it. */
    private final Lock reopening = new ReentrantLock();

    Subscriptions(Router router) {
        this.router = router;
    }

    synchronized Subscription open(String path, @Nullable FollowedQuery query, Cursor cursor, ResultListener listener) {
        Subscription subscription = new Subscription(streamThreads, router, path, query, cursor, listener);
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

    private synchronized List<Subscription> all() {
        return byQuery.values().stream().flatMap(List::stream).toList();
    }

    /** Gives each a new connection. Other requests get the token only after that, since it may be refused. */
    void changeTo(Credential next) throws InterruptedException {
        Backoff backoff = router.newBackoff();
        if (!reopening.tryLock(TimeUnit.NANOSECONDS.convert(backoff.leftForAttempt()), TimeUnit.NANOSECONDS)) {
            throw new ClientException(ClientException.NO_REPLY, "another change of the token is still under way");
        }
        try {
            workers.forEach(all(), open -> open.reopen(next, backoff));
            adopt(next, backoff);
        } finally {
            reopening.unlock();
        }
    }

    private void adopt(Credential next, Backoff backoff) throws InterruptedException {
        Runnable undo = router.http.use(next);
        try {
            List<Subscription> connectedMeanwhile =
                    all().stream().filter(open -> !open.usesOnly(next)).toList();
            workers.forEach(connectedMeanwhile, open -> open.reopen(next, backoff));
        } catch (InterruptedException | RuntimeException | Error failure) {
            undo.run();
            throw failure;
        }
    }

    @Override
    public void close() {
        streamThreads.shutdownNow();
        workers.threads().shutdownNow();
    }
}
