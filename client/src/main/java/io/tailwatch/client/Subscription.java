package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream of results that outlives any one server.
 *
 * <p>A connection is a <i>leg</i>. When the newest falls silent, or a feed's event is overdue, a second is opened on
 * another server from the same tick. The first to bring an event wins and the other is dropped unread, so no tick can
 * come twice and a false alarm delays nothing. To move to another cluster or token, a <i>successor</i> is opened beside
 * them, and replaces them as soon as its server has agreed to it.
 *
 * <p>No code of the caller's runs inside the monitor, so a listener may block or call the client.
 */
public final class Subscription implements AutoCloseable {
    /** Start at the next tick that is published. */
    public static final long FROM_NOW = -1;

    private static final int MAX_LEGS = 2;
    private static final int NO_MORE_RESULTS = 204;

    /** How long a server has to agree to a successor, which is in no hurry. */
    private static final Duration SUCCESSOR_PATIENCE = Duration.ofSeconds(2);

    /** A query that has just ended brings its last results within this time, and then has no need to move. */
    private static final Duration TIME_TO_END = Duration.ofSeconds(5);

    private final Executor threads;
    private final String path;
    private final @Nullable FollowedQuery query;
    private final Cursor cursor;
    private final Overruns overruns = new Overruns();
    private final ResultListener listener;
    private final long keepAliveMillis;
    private final long silenceMillis;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Semaphore wakeUps = new Semaphore(0);

    /** Held while the listener runs. A successor's first event waits here for its predecessor's last. */
    private final Lock listening = new ReentrantLock();

    private final List<Leg> legs = new ArrayList<>();
    private volatile Router router;
    private @Nullable Leg successor;
    private boolean inListener;
    private long heardNanos = System.nanoTime();
    private long eventNanos = heardNanos;
    private long lastDeadlineMillis = FeedEvent.NO_DEADLINE;
    private long overdueAtMillis = Long.MAX_VALUE;
    private Backoff backoff;
    private @Nullable Reply lastFailure;

    /** No more events are delivered. The supervisor completes the future, once the listener has returned. */
    private volatile boolean over;

    private @Nullable Throwable failure;

    /** @param query null for a feed */
    Subscription(
            Executor threads,
            Router router,
            String path,
            @Nullable FollowedQuery query,
            Cursor cursor,
            ResultListener listener) {
        this.threads = threads;
        this.router = router;
        this.path = path;
        this.query = query;
        this.cursor = cursor;
        this.listener = listener;
        keepAliveMillis = router.options.patience().toMillis();
        silenceMillis = 2 * keepAliveMillis;
        backoff = new Backoff(router.options.giveUpAfter());
    }

    /**
     * Completes after the last tick or {@link #close}. Fails if the cluster refuses the stream or stays away, and with
     * whatever the listener throws.
     */
    public CompletableFuture<Void> done() {
        return done;
    }

    @Override
    public void close() {
        finish(null);
        done.complete(null);
    }

    boolean isOver() {
        return over || done.isDone();
    }

    private synchronized void finish(@Nullable Throwable why) {
        if (!over) {
            over = true;
            failure = why;
        }
        wakeUps.release();
    }

    /** Runs until the subscription is over, or the thread is interrupted. */
    void supervise() {
        try {
            while (!isOver()) {
                pauseAfterFailure();
                if (wakeUps.tryAcquire(keepALegOpen(), TimeUnit.MILLISECONDS)) {
                    wakeUps.drainPermits();
                }
            }
            dropLegsExcept(null);
            if (!done.isDone()) {
                listening.lockInterruptibly();
                listening.unlock();
            }
        } catch (InterruptedException | RejectedExecutionException clientClosed) {
            finish(null);
        } catch (RuntimeException | Error e) {
            finish(e);
        }
        Throwable why;
        synchronized (this) {
            dropLegsExcept(null);
            why = failure;
        }
        if (why == null) {
            done.complete(null);
        } else {
            done.completeExceptionally(why);
        }
    }

    private void pauseAfterFailure() throws InterruptedException {
        Reply reply;
        Backoff pauses;
        synchronized (this) {
            reply = lastFailure;
            pauses = backoff;
            lastFailure = null;
        }
        if (reply != null && (!reply.isWorthRepeating() || !pauses.pauseAfter(reply))) {
            synchronized (this) {
                // Unless a successor has taken over meanwhile.
                if (pauses.equals(backoff) || !reply.isWorthRepeating()) {
                    finish(reply.asException());
                }
            }
        }
    }

    /** Returns the milliseconds until it should look again. */
    private synchronized long keepALegOpen() {
        long now = router.options.clock().millis();
        if (isOver()) {
            return 0;
        }
        for (Leg leg : legs) {
            // Until it has asked, the server owes it nothing. The legs ahead of it find out if the server is silent.
            if (inListener || (leg.queuing && !leg.endpoint.isSuspect())) {
                leg.heardMillis = now;
            }
        }
        if (legs.isEmpty()) {
            open(router.best(), now);
        } else if (now - newest().heardMillis >= silenceMillis) {
            Endpoint silent = newest().endpoint;
            router.suspect(silent);
            lastFailure = Reply.problem(silent.url, ClientException.NO_REPLY, "its stream is silent", false);
            open(router.healthy(endpointsInUse()).orElseGet(router::best), now);
        } else if (now >= overdueAtMillis) {
            // A cut-off server sends keep-alives until it notices, which takes longer than a deadline allows.
            overdueAtMillis = Long.MAX_VALUE;
            router.healthy(endpointsInUse()).ifPresent(other -> open(other, now));
        }
        return Math.min(newest().heardMillis + silenceMillis, overdueAtMillis) - now;
    }

    private Leg newest() {
        return legs.get(legs.size() - 1);
    }

    private List<Endpoint> endpointsInUse() {
        return legs.stream().map(leg -> leg.endpoint).toList();
    }

    private void open(Endpoint endpoint, long now) {
        if (legs.size() == MAX_LEGS) {
            legs.remove(MAX_LEGS - 1).drop();
        }
        legs.add(startLeg(router, endpoint, now, false));
    }

    private Leg startLeg(Router cluster, Endpoint endpoint, long now, boolean goesBack) {
        OptionalLong last = cursor.lastDelivered();
        // A feed that goes back begins with its last tick, to learn which queries had started there by then.
        int back = goesBack && query == null && last.isPresent() ? 1 : 0;
        Long version = query == null ? null : query.versionIn(cluster);
        String target = path + "/results?keepalive_ms=" + keepAliveMillis
                + (version == null ? "" : "&" + ShownQuery.ADDED_VERSION + "=" + version)
                + (cursor.nextTick() == FROM_NOW ? "" : "&from=" + (cursor.nextTick() - back));
        OptionalLong lastEventId = last.isPresent() ? OptionalLong.of(last.getAsLong() - back) : last;
        Leg leg = new Leg(this, cluster, endpoint, new Leg.Request(target, lastEventId, version, goesBack), now);
        threads.execute(leg);
        return leg;
    }

    String path() {
        return path;
    }

    Router cluster() {
        return router;
    }

    /**
     * The query has been ended through this client, in these clusters. One that has not heard from a server yet must not
     * take the id's next query for its own. Returns the last tick that the listener gets at the latest.
     */
    synchronized long endsWith(List<QueryChange.Ended> lives, long lastTick) {
        for (QueryChange.Ended life : lives) {
            ShownQuery ended = life.after();
            boolean isOwn = cursor.nextTick() == FROM_NOW || cursor.nextTick() >= ended.first();
            if (query != null && isOwn && life.cluster().equals(router)) {
                query.identify(router, ended.addedVersion(), ended.rider());
            }
        }
        return lives.size() > 1 ? cursor.stopAfter(lastTick) : lastTick;
    }

    /** The same for a query of this feed, which the clusters of a move may have ended at different ticks. */
    synchronized void endsOneWith(List<QueryChange.Ended> lives, long lastTick) {
        lives.forEach(life -> overruns.add(life, lastTick));
    }

    /**
     * Returns once the stream comes from a new connection to that cluster, or has ended. If it throws, nothing changed.
     *
     * @param hasEveryChange whether that cluster's word on the query is final, as the old one's is in a move
     */
    void reopenAt(Router cluster, boolean hasEveryChange, Backoff step) throws InterruptedException {
        Backoff toEnd = step.atMost(TIME_TO_END);
        while (!isOver()) {
            Endpoint endpoint = cluster.best();
            Reply reply = trySuccessor(cluster, endpoint, hasEveryChange, step);
            if (reply.status() == 200) {
                return;
            }
            if (reply.blamesServer()) {
                cluster.suspect(endpoint);
            }
            boolean hasEnded = reply.status() == NO_MORE_RESULTS;
            if (query == null
                    || !(hasEnded || reply.isOfAnotherQuery() || reply.status() == 404 || reply.status() == 409)) {
                if ((!reply.isWorthRepeating() || !step.pauseAfter(reply)) && !isOver()) {
                    throw reply.asException();
                }
            } else if ((hasEnded && hasEveryChange) || !isHeard() || !toEnd.pause()) {
                if (!hasEveryChange && isHeard() && !isOver()) {
                    throw new ClientException(
                            409,
                            "the new cluster lacks query %d, or has ended it; run tailwatch move again (%s)"
                                    .formatted(query.id, reply.asException().getMessage()));
                }
                finish(hasEnded || (hasEveryChange && reply.isOfAnotherQuery()) ? null : reply.asException());
            }
        }
    }

    /** Whether the cluster that it reads is still there. */
    private synchronized boolean isHeard() {
        return inListener || wasHeardLately(true);
    }

    synchronized boolean wasHeardLately(boolean keepAlivesCount) {
        return System.nanoTime() - (keepAlivesCount ? heardNanos : eventNanos)
                < SUCCESSOR_PATIENCE.plusMillis(silenceMillis).toNanos();
    }

    private Reply trySuccessor(Router cluster, Endpoint endpoint, boolean hasEveryChange, Backoff step)
            throws InterruptedException {
        Leg leg;
        synchronized (this) {
            boolean goesBack = hasEveryChange && !cluster.equals(router);
            leg = startLeg(cluster, endpoint, router.options.clock().millis(), goesBack);
            successor = leg;
        }
        try {
            long millis = Math.min(
                    SUCCESSOR_PATIENCE.toMillis() + silenceMillis,
                    step.leftForAttempt().toMillis());
            Reply reply = leg.firstReply.poll(millis, TimeUnit.MILLISECONDS);
            synchronized (this) {
                reply = reply == null ? leg.firstReply.poll() : reply;
                dropIfSuccessor(leg);
            }
            return reply == null
                    ? Reply.problem(endpoint.url, ClientException.NO_REPLY, "it did not answer", false)
                    : reply;
        } finally {
            dropIfSuccessor(leg);
        }
    }

    private synchronized void dropIfSuccessor(Leg leg) {
        if (leg.equals(successor)) {
            successor = null;
            leg.drop();
        }
    }

    /** What a server's answer comes to. With 200, the leg is to be read. */
    Reply answered(Leg leg, StreamConnection connection) throws IOException, InterruptedException {
        int status = connection.status();
        Reply reply = Reply.of(
                leg.endpoint.url,
                status,
                status == 200 ? new byte[0] : connection.body().readAllBytes());
        if (query != null && (reply.isSuccess() || status == 404)) {
            reply = ofOwnQuery(leg, connection, query, reply);
        }
        return reply.status() == 200 ? agreed(leg, reply) : reply;
    }

    private Reply ofOwnQuery(Leg leg, StreamConnection connection, FollowedQuery followed, Reply reply)
            throws InterruptedException {
        try {
            Backoff brief = new Backoff(SUCCESSOR_PATIENCE);
            boolean moves = !leg.cluster.equals(router);
            if (reply.isSuccess() && followed.isStreamOf(leg.cluster, connection, leg.request, moves, brief)) {
                return reply;
            }
        } catch (ClientException notKnownYet) {
            return Reply.comeAgain(leg.endpoint.url, String.valueOf(notKnownYet.getMessage()));
        }
        if (leg.request.addedVersion() != null) {
            followed.forgetVersionIn(leg.cluster);
            return Reply.comeAgain(leg.endpoint.url, "it does not know the query by its added version");
        }
        if (followed.versionIn(leg.cluster) != null) {
            return Reply.comeAgain(leg.endpoint.url, "the query was identified after this request");
        }
        return reply.isSuccess() ? Reply.ofAnotherQuery(leg.endpoint.url, followed.id) : reply;
    }

    private synchronized Reply agreed(Leg leg, Reply reply) {
        if (leg.equals(successor) && !isOver()) {
            if (leg.request.lastEventId().isEmpty() && cursor.lastDelivered().isPresent()) {
                // One that starts from now may begin anywhere.
                return Reply.comeAgain(leg.endpoint.url, "the first tick was delivered after this request");
            }
            successor = null;
            dropLegsExcept(null);
            router = leg.cluster;
            legs.add(leg);
            keptAlive(leg);
            lastFailure = null;
            leg.firstReply.add(reply);
        }
        return reply;
    }

    private synchronized void dropLegsExcept(@Nullable Leg winner) {
        for (Leg leg : List.copyOf(legs)) {
            if (!leg.equals(winner)) {
                legs.remove(leg);
                leg.drop();
            }
        }
    }

    void deliver(Leg leg, FeedEvent event, long receivedMillis) {
        boolean hasWaited = !listening.tryLock();
        if (hasWaited) {
            listening.lock();
        }
        try {
            Stream<FeedEvent> due = take(leg, event);
            if (due != null) {
                // A stream that has ended meanwhile still owes these, unless its caller has closed it.
                for (Iterator<FeedEvent> events = due.iterator();
                        events.hasNext() && !done.isDone();
                        hasWaited = true) {
                    FeedEvent next = events.next();
                    // What waits for the listener has not arrived, just as if it were still unread.
                    long millis = hasWaited ? leg.cluster.options.clock().millis() : receivedMillis;
                    listener.onEvent(next.isLateAt(millis) ? next.late() : next, millis);
                }
                listened(event, receivedMillis);
            }
        } catch (Throwable thrown) {
            // Also a checked exception, which a listener in another language can throw.
            finish(thrown);
        } finally {
            listening.unlock();
        }
        if (isAtItsEnd()) {
            // The leg ends with whatever comes next. Closing it now would hold up other streams' events of this tick.
            done.complete(null);
        }
    }

    /** What the listener is to get for the event, or null if nothing. */
    private synchronized @Nullable Stream<FeedEvent> take(Leg leg, FeedEvent event) {
        if (!legs.contains(leg) || isOver()) {
            return null;
        }
        if (query != null && cursor.isOfALaterQuery(event)) {
            finish(null);
            return null;
        }
        FeedEvent marked = query == null && event.tick() < leg.cluster.hasQueriesFrom
                ? new FeedEvent(event.tick(), event.deadlineMillis(), event.results(), event.started(), true)
                : event;
        Stream<FeedEvent> next = cursor.advance(overruns.removeFrom(marked, leg.cluster));
        if (next != null) {
            dropLegsExcept(leg);
            inListener = true;
        }
        return next;
    }

    private synchronized boolean isAtItsEnd() {
        return cursor.isAtItsEnd() && !inListener && failure == null;
    }

    /** The time that the listener took is not a server's silence. */
    private synchronized void listened(FeedEvent event, long receivedMillis) {
        inListener = false;
        eventNanos = System.nanoTime();
        legs.forEach(this::keptAlive);
        long deadline = event.deadlineMillis();
        overdueAtMillis = Long.MAX_VALUE;
        if (query == null && lastDeadlineMillis != FeedEvent.NO_DEADLINE && receivedMillis <= deadline) {
            // The next tick closes at this deadline. Half a tick later there is still time to ask elsewhere.
            // But a cluster that was as slow in this tick is busy, and a second stream would only add to that.
            long tickMillis = deadline - lastDeadlineMillis;
            overdueAtMillis = Math.max(deadline + tickMillis / 2, receivedMillis + tickMillis + tickMillis / 8);
            wakeUps.release();
        }
        lastDeadlineMillis = deadline;
    }

    synchronized void admitted(Leg leg) {
        leg.queuing = false;
        leg.heardMillis = router.options.clock().millis();
    }

    synchronized void keptAlive(Leg leg) {
        leg.heardMillis = router.options.clock().millis();
        heardNanos = System.nanoTime();
        backoff = new Backoff(router.options.giveUpAfter());
    }

    synchronized void ended(Leg leg, Reply why) {
        leg.firstReply.offer(why);
        if (legs.remove(leg)) {
            if (why.status() == NO_MORE_RESULTS) {
                finish(null);
                return;
            }
            if (why.blamesServer()) {
                router.suspect(leg.endpoint);
            }
            lastFailure = why;
            wakeUps.release();
        }
    }

    /** A successor that fails before it has taken over leaves the stream as it was. */
    synchronized void failed(Leg leg, Throwable thrown) {
        leg.firstReply.offer(Reply.unusable(leg.endpoint.url, String.valueOf(thrown.getMessage())));
        if (legs.contains(leg)) {
            finish(thrown);
        }
    }
}
