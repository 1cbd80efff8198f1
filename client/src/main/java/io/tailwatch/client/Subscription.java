package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream of results that outlives any one server.
 *
 * <p>A connection is a <i>leg</i>. When the newest falls silent, or a feed's event is overdue, a second is opened on
 * another server from the same tick. The first to bring an event wins and the other is dropped unread, so no tick can
 * come twice and a false alarm delays nothing. To move to another cluster or token, a <i>successor</i> is opened beside
 * them, and replaces them as soon as its server has agreed to it.
 */
public final class Subscription implements AutoCloseable {
    /** Start at the next tick that is published. */
    public static final long FROM_NOW = -1;

    private static final int MAX_LEGS = 2;
    private static final int NO_MORE_RESULTS = 204;
    private static final Duration LONGEST_QUEUING = Duration.ofSeconds(10);

    /** How long a server has to agree to a successor, which is in no hurry. */
    private static final Duration SUCCESSOR_PATIENCE = Duration.ofSeconds(2);

    private final String path;
    private final long untilTick;
    private final boolean racesWhenOverdue;
    private final ResultListener listener;
    private final long keepAliveMillis;
    private final long silenceMillis;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Semaphore wakeUps = new Semaphore(0);
    private final List<Leg> legs = new ArrayList<>();
    private volatile Router router;
    private @Nullable Leg successor;
    private long nextTick;

    /** Names the query too. The next tick alone could be the first of another that has taken over its id. */
    private OptionalLong lastDelivered = OptionalLong.empty();

    private long lastDeadlineMillis = FeedEvent.NO_DEADLINE;
    private long overdueAtMillis = Long.MAX_VALUE;
    private Backoff backoff;
    private @Nullable Reply lastFailure;

    Subscription(
            Router router,
            String path,
            long fromTick,
            long untilTick,
            boolean racesWhenOverdue,
            ResultListener listener) {
        this.router = router;
        this.path = path;
        this.untilTick = untilTick;
        this.racesWhenOverdue = racesWhenOverdue;
        this.listener = listener;
        nextTick = fromTick;
        keepAliveMillis = router.options.patience().toMillis();
        silenceMillis = 2 * keepAliveMillis;
        backoff = new Backoff(router.options.giveUpAfter());
    }

    /** Completes after the last tick or {@link #close}. Fails if the cluster refuses the stream or stays away. */
    public CompletableFuture<Void> done() {
        return done;
    }

    @Override
    public void close() {
        done.complete(null);
        wakeUps.release();
    }

    void supervise() throws InterruptedException {
        try {
            while (!done.isDone()) {
                pauseAfterFailure();
                if (wakeUps.tryAcquire(keepALegOpen(), TimeUnit.MILLISECONDS)) {
                    wakeUps.drainPermits();
                }
            }
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        } finally {
            done.complete(null);
            dropLegsExcept(null);
        }
    }

    private void pauseAfterFailure() throws InterruptedException {
        Reply failure;
        Backoff pauses;
        synchronized (this) {
            failure = lastFailure;
            pauses = backoff;
            lastFailure = null;
        }
        if (failure != null && (!failure.isWorthRepeating() || !pauses.pauseAfter(failure))) {
            throw failure.asException();
        }
    }

    /** Returns the milliseconds until it should look again. */
    private synchronized long keepALegOpen() {
        long now = router.options.clock().millis();
        if (done.isDone()) {
            return 0;
        }
        for (Leg leg : legs) {
            // Until it has asked, the server owes it nothing. The legs ahead of it find out if the server is silent.
            if (leg.queuing && !leg.endpoint.isSuspect()) {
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
        legs.add(startLeg(router, endpoint, now));
    }

    private Leg startLeg(Router cluster, Endpoint endpoint, long now) {
        String from = nextTick == FROM_NOW ? "" : "&from=" + nextTick;
        Leg leg = new Leg(cluster, endpoint, path + "?keepalive_ms=" + keepAliveMillis + from, lastDelivered, now);
        leg.reader = cluster.start(leg::read);
        return leg;
    }

    boolean reads(Router cluster) {
        return router.equals(cluster);
    }

    /** Returns once the stream comes from a new connection to that cluster, or has ended. If it throws, nothing changed. */
    void reopenAt(Router cluster) throws InterruptedException {
        Backoff pauses = new Backoff(cluster.options.giveUpAfter());
        while (!done.isDone()) {
            Endpoint endpoint = cluster.best();
            Reply reply = trySuccessor(cluster, endpoint);
            if (reply.status() == 200) {
                return;
            }
            if (reply.blamesServer()) {
                cluster.suspect(endpoint);
            }
            // The query has ended there, so here it is about to.
            boolean soon = reply.status() == NO_MORE_RESULTS;
            if (!(soon || reply.isWorthRepeating()) || !pauses.pauseAfter(reply)) {
                throw reply.asException();
            }
        }
    }

    private Reply trySuccessor(Router cluster, Endpoint endpoint) throws InterruptedException {
        Leg leg;
        synchronized (this) {
            leg = startLeg(cluster, endpoint, router.options.clock().millis());
            successor = leg;
        }
        try {
            Reply reply = leg.firstReply.poll(SUCCESSOR_PATIENCE.toMillis() + silenceMillis, TimeUnit.MILLISECONDS);
            return reply == null
                    ? Reply.problem(endpoint.url, ClientException.NO_REPLY, "it did not answer", false)
                    : reply;
        } finally {
            synchronized (this) {
                if (leg.equals(successor)) {
                    successor = null;
                    leg.drop();
                }
            }
        }
    }

    private synchronized void agreed(Leg leg) {
        if (leg.equals(successor) && !done.isDone()) {
            successor = null;
            dropLegsExcept(null);
            router = leg.cluster;
            legs.add(leg);
            leg.heardMillis = router.options.clock().millis();
            lastFailure = null;
            leg.firstReply.add(Reply.of(leg.endpoint.url, 200, new byte[0]));
        }
    }

    private synchronized void dropLegsExcept(@Nullable Leg winner) {
        for (Leg leg : List.copyOf(legs)) {
            if (!leg.equals(winner)) {
                legs.remove(leg);
                leg.drop();
            }
        }
    }

    /** Holds the lock while the listener runs, so the time it takes is never mistaken for a server's silence. */
    private synchronized void deliver(Leg leg, FeedEvent event, long receivedMillis) {
        // A successor may begin with a tick that came from its predecessor while it was being opened.
        if (!legs.contains(leg) || done.isDone() || event.tick() < nextTick) {
            return;
        }
        dropLegsExcept(leg);
        long deadline = event.deadlineMillis();
        if (event.tick() <= untilTick) {
            listener.onEvent(event.isLateAt(receivedMillis) ? event.late() : event, receivedMillis);
        }
        nextTick = event.tick() + 1;
        lastDelivered = OptionalLong.of(event.tick());
        leg.heardMillis = router.options.clock().millis();
        backoff = new Backoff(router.options.giveUpAfter());
        overdueAtMillis = Long.MAX_VALUE;
        if (racesWhenOverdue && lastDeadlineMillis != FeedEvent.NO_DEADLINE && receivedMillis <= deadline) {
            // The next tick closes at this deadline. Half a tick later there is still time to ask elsewhere.
            // But a cluster that was as slow in this tick is busy, and a second stream would only add to that.
            long tickMillis = deadline - lastDeadlineMillis;
            overdueAtMillis = Math.max(deadline + tickMillis / 2, receivedMillis + tickMillis + tickMillis / 8);
            wakeUps.release();
        }
        lastDeadlineMillis = deadline;
        if (event.tick() >= untilTick) {
            // The leg ends with whatever comes next. Closing it now would hold up other streams' events of this tick.
            done.complete(null);
        }
    }

    private synchronized void admitted(Leg leg) {
        leg.queuing = false;
        leg.heardMillis = router.options.clock().millis();
    }

    private synchronized void keptAlive(Leg leg) {
        leg.heardMillis = router.options.clock().millis();
        backoff = new Backoff(router.options.giveUpAfter());
    }

    private synchronized void ended(Leg leg, Reply why) {
        leg.firstReply.offer(why);
        if (legs.remove(leg)) {
            if (why.status() == NO_MORE_RESULTS) {
                close();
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
    private synchronized void failed(Leg leg, RuntimeException failure) {
        if (leg.equals(successor)) {
            leg.firstReply.offer(Reply.problem(leg.endpoint.url, 400, String.valueOf(failure.getMessage()), false));
        } else {
            done.completeExceptionally(failure);
            wakeUps.release();
        }
    }

    private final class Leg {
        final Router cluster;
        final BlockingQueue<Reply> firstReply = new ArrayBlockingQueue<>(1);
        final Endpoint endpoint;
        final String target;
        final OptionalLong lastEventId;
        long heardMillis;
        boolean queuing = true;

        @Nullable
        Future<?> reader;

        Leg(Router cluster, Endpoint endpoint, String target, OptionalLong lastEventId, long now) {
            this.cluster = cluster;
            this.lastEventId = lastEventId;
            this.endpoint = endpoint;
            this.target = target;
            heardMillis = now;
        }

        /**
         * Interrupting a virtual thread closes its connection. On Java 17 the reader goes on to the next keep-alive, or to its
         * read timeout if the server is silent.
         */
        void drop() {
            Objects.requireNonNull(reader).cancel(true);
        }

        void read() throws InterruptedException {
            if (!endpoint.openings.enter(LONGEST_QUEUING)) {
                ended(this, Reply.noTurn(endpoint.url));
                return;
            }
            try (StreamConnection connection = ask()) {
                if (connection.status() == 200) {
                    agreed(this);
                    readEvents(EventReader.of(connection.body(), cluster.options.json()));
                } else {
                    ended(
                            this,
                            Reply.of(
                                    endpoint.url,
                                    connection.status(),
                                    connection.body().readAllBytes()));
                }
            } catch (EOFException e) {
                ended(this, Reply.streamEnded(endpoint.url));
            } catch (IOException e) {
                ended(this, Reply.failed(endpoint.url, e));
            } catch (RuntimeException e) {
                failed(this, e);
            }
        }

        private StreamConnection ask() throws IOException {
            try {
                admitted(this);
                return cluster.http.open(
                        endpoint.url.resolve(target), EventReader.mediaType(cluster.options.json()), lastEventId);
            } finally {
                endpoint.openings.leave();
            }
        }

        private void readEvents(EventReader events) throws IOException {
            for (byte[] bytes = events.next(); !done.isDone() && !Thread.interrupted(); bytes = events.next()) {
                long receivedMillis = router.options.clock().millis();
                keptAlive(this);
                if (bytes.length > 0) {
                    deliver(this, events.decode(bytes), receivedMillis);
                }
            }
        }
    }
}
