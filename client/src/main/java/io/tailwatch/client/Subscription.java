package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.wire.ApiNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A stream of results that outlives any one server.
 *
 * <p>A connection is a <i>leg</i>. When the newest falls silent, or a feed's event is overdue, a second is opened on
 * another server from the same tick, and for a feed a third if that one does not answer. The first to bring an event wins and the other is dropped unread, so no tick can
 * come twice and a false alarm delays nothing. To change to another token, a <i>successor</i> is opened beside
 * them, and replaces them as soon as its server has agreed to it.
 *
 * <p>No code of the caller's runs inside the monitor, so a listener may block or call the client.
 */
public final class Subscription implements AutoCloseable {
    /** Start at the next tick that is published. */
    public static final long FROM_NOW = -1;

    private static final int MAX_LEGS = 2;

    /** Of the usual silence, for a leg that a proxy may have queued. */
    private static final int MOST_SILENCES = 16;

    private static final int NO_MORE_RESULTS = 204;

    /** How long a server has to agree to a successor, which is in no hurry. */
    private static final Duration SUCCESSOR_PATIENCE = Duration.ofSeconds(2);

    /** Only a second request tells a query's end from a fault, so a stream that has worked gets time for one. */
    private static final Duration LEAST_TIME_TO_RESUME = Duration.ofSeconds(1);

    private final Executor threads;
    private final String path;
    private final @Nullable FollowedQuery query;
    private final Cursor cursor;
    private final ResultListener listener;
    private final long keepAliveMillis;
    private final long silenceMillis;
    private final Pace pace;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Semaphore wakeUps = new Semaphore(0);

    /** Held while the listener runs. A successor's first event waits here for its predecessor's last. */
    private final Lock listening = new ReentrantLock();

    private final List<Leg> legs = new ArrayList<>();
    private final Router router;
    private @Nullable Leg successor;
    private boolean inListener;

    /** How many legs in a row have been opened for silence. */
    private int silentLegs;

    /** When a feed's second leg should have had its answer. */
    private long answerDueMillis = Long.MAX_VALUE;

    private Backoff backoff;
    private @Nullable Reply lastFailure;

    /** One leg's final refusal, which counts only if the others fall silent. */
    private @Nullable Reply refusal;

    private boolean hasBeenAgreedTo;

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
        pace = new Pace(keepAliveMillis);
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
            open(router.best(nextTick()), now);
        } else if (now - newest().heardMillis >= toleratedSilenceMillis()) {
            if (refusal != null) {
                finish(refusal.asException());
                return 0;
            }
            if (newest().crawls) {
                pace.allowSlowerArrivals();
            }
            silentLegs += newest().queuing ? 0 : 1;
            Endpoint silent = newest().endpoint;
            router.suspect(silent);
            lastFailure = Reply.problem(silent.url, ClientException.NO_REPLY, "its stream is silent", false);
            open(router.healthy(nextTick(), endpointsInUse()).orElseGet(() -> router.best(nextTick())), now);
        } else if (now >= rivalDueMillis()) {
            // A cut-off server sends keep-alives until it notices, which takes longer than a deadline allows.
            if (legs.get(0).endpoint.rivals.admit(nextTick())) {
                pace.askedElsewhere();
                router.healthy(nextTick(), endpointsInUse()).ifPresent(other -> open(other, now));
            } else {
                pace.lookAgainSoon(now);
            }
        } else if (now >= answerDueMillis) {
            // The second server may have been lost with the first. To wait for its silence too would take until the
            // deadline.
            answerDueMillis = Long.MAX_VALUE;
            if (legs.size() == MAX_LEGS && !newest().isAnswered) {
                router.healthy(nextTick(), endpointsInUse())
                        .ifPresent(other -> legs.add(startLeg(other, router.http.credential(), now)));
            }
        }
        long dueMillis = Math.min(rivalDueMillis(), answerDueMillis);
        return Math.min(newest().heardMillis + toleratedSilenceMillis(), dueMillis) - now;
    }

    private long rivalDueMillis() {
        return pace.rivalDueMillis(newest().heardMillis);
    }

    /** A lone address may be a proxy that queues new streams, and each further leg lengthens its queue. */
    private long toleratedSilenceMillis() {
        boolean mayBeQueued = router.options.servers().size() == 1 && silentLegs > MAX_LEGS;
        return silenceMillis * (mayBeQueued ? Math.min(MOST_SILENCES, 4 * (silentLegs - MAX_LEGS)) : 1);
    }

    /** The one whose owner is to be asked. */
    private synchronized long nextTick() {
        return cursor.nextTick() == FROM_NOW ? OwnedTicks.PRESENT : cursor.nextTick();
    }

    private Leg newest() {
        return legs.get(legs.size() - 1);
    }

    private List<Endpoint> endpointsInUse() {
        return legs.stream().map(leg -> leg.endpoint).toList();
    }

    private void open(Endpoint endpoint, long now) {
        answerDueMillis = query == null && legs.size() == 1 ? now + keepAliveMillis : Long.MAX_VALUE;
        while (legs.size() >= MAX_LEGS) {
            legs.remove(MAX_LEGS - 1).drop();
        }
        legs.add(startLeg(endpoint, router.http.credential(), now));
    }

    private Leg startLeg(Endpoint endpoint, Credential credential, long now) {
        Long version = query == null ? null : query.addedVersion();
        String target = Call.with(path, "keepalive_ms", keepAliveMillis)
                + (version == null ? "" : "&" + Queries.ADDED_VERSION + "=" + version)
                + (cursor.nextTick() == FROM_NOW ? "" : "&from=" + cursor.nextTick());
        Leg leg = new Leg(
                this,
                router,
                endpoint,
                new Leg.Request(target, nextTick(), hasBeenAgreedTo ? cursor.lastEventId() : null, version),
                credential,
                now);
        threads.execute(leg);
        return leg;
    }

    boolean knowsItsQuery() {
        return query != null && query.addedVersion() != null;
    }

    /**
     * A query with its id has been ended through this client. One that has not heard from a server yet must not take the
     * id's next query for its own, nor an earlier one.
     *
     * @param wasNewest whether the id had no later query when it was ended
     */
    synchronized void endsWith(Queries.Life ended, boolean wasNewest) {
        long next = cursor.nextTick();
        boolean hasBegun = next == FROM_NOW || next >= ended.first();
        if (query != null && hasBegun && (wasNewest || (next != FROM_NOW && next <= ended.last()))) {
            query.identify(ended.addedVersion());
        }
    }

    /** Returns once the stream comes from a new connection, or has ended. If it throws, nothing changed. */
    void reopen(Credential credential, Backoff step) throws InterruptedException {
        while (!isOver()) {
            Endpoint endpoint = router.best(nextTick());
            Reply reply = trySuccessor(endpoint, credential, step);
            if (reply.status() == 200) {
                return;
            }
            if (reply.blamesServer()) {
                router.suspect(endpoint);
            }
            if (reply.status() == NO_MORE_RESULTS) {
                finish(null);
            } else if ((!reply.isWorthRepeating() || !step.pauseAfter(reply)) && !isOver()) {
                throw reply.asException();
            }
        }
    }

    synchronized boolean usesOnly(Credential credential) {
        return legs.stream().allMatch(leg -> leg.credential.equals(credential));
    }

    private Reply trySuccessor(Endpoint endpoint, Credential credential, Backoff step) throws InterruptedException {
        Leg leg;
        synchronized (this) {
            leg = startLeg(endpoint, credential, router.options.clock().millis());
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
    Reply answered(Leg leg, StreamConnection connection) throws IOException {
        int status = connection.status();
        Reply reply = connection.reply(leg.endpoint.url);
        router.learnOfOwner(leg.endpoint, leg.request.firstTick(), reply);
        if (query != null
                && leg.request.addedVersion() == null
                && (reply.isSuccess() || status == 404 || status == 428)) {
            Long version = connection.number(ApiNames.ADDED_VERSION_HEADER);
            if (status == 200) {
                query.identify(version);
            }
            if (!query.mayBe(version)) {
                return Reply.comeAgain(leg.endpoint.url, "the query was identified after this request");
            }
        }
        Long firstTick = connection.number(ApiNames.FIRST_TICK_HEADER);
        if (status == 200 && firstTick != null && !beginsAt(firstTick)) {
            return Reply.comeAgain(leg.endpoint.url, "the first tick was settled after this request");
        }
        return status == 200 ? agreed(leg, reply) : reply;
    }

    private synchronized boolean beginsAt(long tick) {
        return cursor.beginsAt(tick);
    }

    private synchronized Reply agreed(Leg leg, Reply reply) {
        if (!hasBeenAgreedTo) {
            hasBeenAgreedTo = true;
            renewBackoff();
        }
        if (leg.equals(successor) && !isOver()) {
            if (leg.request.lastEventId() == null && cursor.hasDelivered()) {
                // One that starts from now may begin anywhere.
                return Reply.comeAgain(leg.endpoint.url, "the first tick was delivered after this request");
            }
            successor = null;
            dropLegsExcept(null);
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
            // A stream that has ended meanwhile still owes this, unless its caller has closed it.
            if (take(leg, event) && !done.isDone()) {
                // What waits for the listener has not arrived, just as if it were still unread.
                long millis = hasWaited ? router.options.clock().millis() : receivedMillis;
                listener.onEvent(event.isLateAt(millis) ? event.late() : event, millis);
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

    /** Whether the listener is to get the event. */
    private synchronized boolean take(Leg leg, FeedEvent event) {
        if (!legs.contains(leg) || isOver()) {
            return false;
        }
        if (query != null && cursor.isOfALaterQuery(event)) {
            finish(null);
            return false;
        }
        if (!cursor.advance(event)) {
            return false;
        }
        if (!leg.equals(legs.get(0))) {
            legs.get(0).endpoint.rivals.won(event.tick());
            pace.expectQuickArrivals();
        }
        dropLegsExcept(leg);
        inListener = true;
        return true;
    }

    private synchronized boolean isAtItsEnd() {
        return cursor.isAtItsEnd() && !inListener && failure == null;
    }

    /** The time that the listener took is not a server's silence. */
    private synchronized void listened(FeedEvent event, long receivedMillis) {
        inListener = false;
        legs.forEach(this::keptAlive);
        if (query == null && pace.received(event, receivedMillis)) {
            wakeUps.release();
        }
    }

    /** A piece of the event has come. */
    synchronized void progressed(long receivedMillis) {
        pace.progressed(receivedMillis);
    }

    /** More bytes of an event have come. If it crawls they count for nothing, so that a server with a slow link gets a rival. */
    synchronized void arriving(Leg leg, long beganMillis, long nowMillis) {
        leg.crawls = pace.isCrawl(nowMillis - beganMillis);
        if (!leg.crawls) {
            keptAlive(leg);
            pace.progressed(nowMillis);
        }
    }

    synchronized void admitted(Leg leg) {
        leg.queuing = false;
        leg.heardMillis = router.options.clock().millis();
    }

    synchronized void keptAlive(Leg leg) {
        if (silentLegs > 0) {
            silentLegs = 0;
            wakeUps.release();
        }
        leg.heardMillis = router.options.clock().millis();
        leg.crawls = false;
        refusal = null;
        renewBackoff();
    }

    private void renewBackoff() {
        Duration limit = router.options.giveUpAfter();
        Duration least = LEAST_TIME_TO_RESUME.plusMillis(keepAliveMillis);
        backoff = new Backoff(limit.compareTo(least) > 0 ? limit : least);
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
            refusal = why.isWorthRepeating() || legs.isEmpty() ? null : why;
            if (refusal == null) {
                lastFailure = why;
            } else {
                newest().heardMillis = router.options.clock().millis();
            }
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
