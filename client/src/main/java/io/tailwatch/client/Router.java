package io.tailwatch.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Chooses servers, and takes a request to another when one fails it.
 *
 * <p>A slow reply is no reason to move: sending everything twice would deepen an overload. A server is suspect only
 * when it fails a request, or has answered none at all for a while. The attempt it holds is not cancelled, so a wrong
 * suspicion loses nothing. Every request is safe to repeat, and to arrive late.
 */
final class Router implements AutoCloseable {
    private static final String CLOSED = "the client is closed";
    private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** A cut-off server may go on saying that it is ready for this long. */
    private static final Duration PROBE_PERIOD = Duration.ofSeconds(2);

    /** When every server is slow, each is silent between its replies, and copies would double the load. */
    private static final int USUAL_REPLIES_OF_SILENCE = 2;

    /** A server gives up on a shard without a leader before this. */
    private static final Duration LONGEST_ELECTION = Duration.ofSeconds(2);

    private static final int SERVERS_FOR_EACH_IN_A_RUN = 4;
    private static final int REPLIES_REMEMBERED = 32;
    private static final Duration SLOWEST_USUAL_REPLY = Duration.ofSeconds(2);

    final Http http;
    final ClientOptions options;

    private final List<Endpoint> endpoints;
    private final Map<String, Cluster> clusters = new ConcurrentHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicLong usualReplyNanos = new AtomicLong();
    private final ExecutorService threads = NewerJava.requestThreads();
    private final LongSupplier nanos;
    private final AtomicBoolean hasTrustedOne;
    private volatile long lastReplyNanos;

    Router(ClientOptions options) {
        this(options, System::nanoTime);
    }

    /** @param nanos the time by which it judges servers' silence */
    Router(ClientOptions options, LongSupplier nanos) {
        this(options, nanos, new Http(options), new AtomicBoolean());
    }

    private Router(ClientOptions options, LongSupplier nanos, Http http, AtomicBoolean hasTrustedOne) {
        this.nanos = nanos;
        lastReplyNanos = nanos.getAsLong();
        this.options = options;
        this.http = http;
        this.hasTrustedOne = hasTrustedOne;
        endpoints = options.servers().stream()
                .map(url -> new Endpoint(url, options.servers().size(), nanos))
                .toList();
    }

    /** One with the same credentials, but its own connections and its own judgement of the servers. */
    Router separate() {
        return new Router(options, nanos, http.withOwnConnections(), hasTrustedOne);
    }

    /** A blocking job that stops when the client is closed. */
    interface Job {
        void run() throws InterruptedException;
    }

    /** Runs the job on a thread of its own. False if the client is closed, or the process has no thread left. */
    boolean start(Job job) {
        try {
            var unused = threads.submit(() -> {
                job.run();
                return null;
            });
            return true;
        } catch (RejectedExecutionException | OutOfMemoryError e) {
            return false;
        }
    }

    /** For jobs that a close interrupts. */
    Lanes newLanes(int most) {
        return new Lanes(threads, most);
    }

    boolean isClosed() {
        return threads.isShutdown();
    }

    static ClientException closed() {
        return new ClientException(ClientException.NO_REPLY, CLOSED);
    }

    /** The next server in turn that may own the tick, and is neither suspect nor among these. */
    Optional<Endpoint> healthy(long tick, Collection<Endpoint> except) {
        return healthy(tick, except, turn.getAndIncrement());
    }

    private Optional<Endpoint> healthy(long tick, Collection<Endpoint> except, int number) {
        return pick(number, one -> !one.isSuspect() && one.cluster.ticks.mayInclude(tick) && !except.contains(one));
    }

    private Optional<Endpoint> pick(int number, Predicate<Endpoint> test) {
        List<Endpoint> choices = endpoints.stream().filter(test).toList();
        return choices.isEmpty() ? Optional.empty() : Optional.of(choices.get(Math.floorMod(number, choices.size())));
    }

    /** A healthy server that may own the tick if there is one, otherwise any. */
    Endpoint best(long tick) {
        return best(tick, turn.getAndIncrement());
    }

    Endpoint best() {
        return best(OwnedTicks.PRESENT);
    }

    private Endpoint best(long tick, int number) {
        return healthy(tick, List.of(), number)
                .or(() -> pick(number, any -> true))
                .orElseThrow();
    }

    /** A server of none of these servers' clusters, and if possible one that is known to be. */
    private Optional<Endpoint> ofAnotherCluster(List<Endpoint> tried) {
        Predicate<Endpoint> other =
                one -> !one.isSuspect() && tried.stream().noneMatch(earlier -> earlier.cluster.equals(one.cluster));
        int number = turn.getAndIncrement();
        return pick(number, other.and(one -> !one.cluster.id.isEmpty())).or(() -> pick(number, other));
    }

    /** Takes in the reply to a request about that tick. */
    void learnOfOwner(Endpoint endpoint, long tick, Reply reply) {
        if (reply.isOfNoOwner()) {
            endpoint.cluster = clusters.computeIfAbsent(reply.notOwner(), Cluster::new);
            endpoint.cluster.ticks.refused(tick);
        } else if (reply.isSuccess() && !endpoint.cluster.ticks.mayInclude(tick)) {
            endpoint.cluster.ticks.took(tick);
        }
    }

    /**
     * A server that holds any positions at the end of a round calls every shard, however few they are. So in a large cluster
     * each gets a run of requests, of at most half as many as it has connections.
     */
    private Endpoint bestForRequest(Call call) {
        int run = Math.min(endpoints.size() / SERVERS_FOR_EACH_IN_A_RUN, Endpoint.mostInFlight(endpoints.size()) / 2);
        return best(call.tick(), requests.getAndIncrement() / Math.max(1, run));
    }

    /** A certificate that is not trusted is one server's fault, unless no other's is trusted or still may be. */
    Reply judgeTrust(Endpoint endpoint, Reply reply) {
        return judgeTrust(endpoint, reply, http.credential());
    }

    Reply judgeTrust(Endpoint endpoint, Reply reply, Credential sent) {
        if (!reply.isUntrusted()) {
            if (reply.isSuccess()) {
                endpoint.untrusted = false;
                hasTrustedOne.set(true);
            } else if (reply.status() == ClientException.NO_REPLY && !reply.hidesOutcome()) {
                endpoint.wasUnreachable = true;
            }
            return sent.refusals.judge(endpoint, reply, endpoints);
        }
        endpoint.untrusted = true;
        return endpoints.stream().anyMatch(other -> !other.untrusted && (hasTrustedOne.get() || !other.wasUnreachable))
                ? reply.blamingServer()
                : reply;
    }

    /** Avoids a server until it answers again. */
    void suspect(Endpoint endpoint) {
        endpoint.suspect();
        if (endpoint.beingProbed.compareAndSet(false, true) && !start(() -> probe(endpoint))) {
            endpoint.beingProbed.set(false);
        }
    }

    /**
     * While a lost server's successor is elected every server is silent, and only asking tells which is lost. Suspecting
     * the others too would crowd all requests, and copies of them, onto the last few.
     */
    private void judgeSilence(Endpoint endpoint, long triedNanos) {
        long limit = Math.max(options.patience().toNanos(), USUAL_REPLIES_OF_SILENCE * usualReplyNanos.get());
        long silent = endpoint.silentNanos(triedNanos);
        long now = nanos.getAsLong();
        boolean mayBeElecting = now - lastReplyNanos >= limit / 2 && now - triedNanos < LONGEST_ELECTION.toNanos();
        if (silent < limit * 3 / 4 || endpoint.isSuspect()) {
            return;
        }
        if (mayBeElecting && endpoint.beingAsked.compareAndSet(false, true)) {
            start(() -> {
                if (http.send(endpoint.url, Call.of("GET", "/healthz"), PROBE_TIMEOUT)
                        .isSuccess()) {
                    endpoint.answered();
                }
            });
        } else if (silent >= limit) {
            suspect(endpoint);
        }
    }

    private void probe(Endpoint endpoint) throws InterruptedException {
        do {
            Thread.sleep(PROBE_PERIOD.toMillis());
            if (endpoint.isSuspect()
                    && http.send(endpoint.url, Call.of("GET", "/readyz"), PROBE_TIMEOUT)
                            .isSuccess()) {
                endpoint.answered();
            }
            endpoint.beingProbed.set(false);
        } while (endpoint.isSuspect() && endpoint.beingProbed.compareAndSet(false, true));
    }

    Backoff newBackoff() {
        return new Backoff(options.giveUpAfter());
    }

    /** Repeats a call until it succeeds, and returns the reply's body. */
    byte[] settle(Call call) throws InterruptedException {
        return lastReply(call, newBackoff()).bodyOfChange();
    }

    /** Repeats a call while that may help. The reply hides the outcome if any before it did. */
    Reply lastReply(Call call, Backoff backoff) throws InterruptedException {
        for (boolean hidden = false; ; ) {
            Reply reply = ask(call, backoff);
            hidden |= reply.hidesOutcome();
            if (!reply.isWorthRepeating() || !backoff.pauseAfter(reply)) {
                return hidden ? reply.hidingOutcome() : reply;
            }
        }
    }

    /** One server's reply: the first that comes, once silence has sent the call to more than one. It returns in time. */
    Reply ask(Call call, Backoff backoff) throws InterruptedException {
        return ask(call, backoff, Hedges.Hedge.NONE);
    }

    Reply ask(Call call, Backoff backoff, Hedges.Hedge hedge) throws InterruptedException {
        // Holds at most one reply from each server.
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        AtomicBoolean wanted = new AtomicBoolean(true);
        List<Endpoint> tried = new ArrayList<>();
        long patienceNanos = options.patience().toNanos();
        long triedNanos = 0;
        int passedOn = 0;
        try {
            for (Optional<Endpoint> next = Optional.of(bestForRequest(call)); ; ) {
                if (next.isPresent()) {
                    Endpoint endpoint = next.get();
                    tried.add(endpoint);
                    triedNanos = nanos.getAsLong();
                    if (!start(() -> replies.add(attempt(endpoint, call, wanted)))) {
                        replies.add(
                                isClosed()
                                        ? Reply.unusable(endpoint.url, CLOSED)
                                        : Reply.comeAgain(endpoint.url, "this process has no thread left"));
                    }
                }
                long leftNanos = TimeUnit.NANOSECONDS.convert(backoff.leftForAttempt());
                long waitNanos = Math.min(patienceNanos / 4, Math.min(leftNanos, hedge.nanosUntilDue()));
                Reply reply = replies.poll(waitNanos, TimeUnit.NANOSECONDS);
                if (reply != null) {
                    // With no pause, since the tick may be about to close at its owner.
                    next = reply.isOfNoOwner() ? ofAnotherCluster(tried) : Optional.empty();
                    if (next.isEmpty()) {
                        return tried.size() - passedOn > 1 ? reply.hidingOutcome() : reply;
                    }
                    passedOn++;
                    continue;
                }
                Endpoint latest = tried.get(tried.size() - 1);
                if (leftNanos <= 0 || isClosed()) {
                    return Reply.problem(latest.url, ClientException.NO_REPLY, "it did not answer in time", true);
                }
                judgeSilence(latest, triedNanos);
                next = hedge.claim(latest, triedNanos) || latest.isSuspect()
                        ? healthy(call.tick(), tried, turn.getAndIncrement())
                        : Optional.empty();
            }
        } finally {
            wanted.set(false);
        }
    }

    /** Gives a reply whatever happens, since its caller waits for one. */
    private Reply attempt(Endpoint endpoint, Call call, AtomicBoolean wanted) {
        Duration timeout = MIN_ATTEMPT_TIMEOUT.plus(options.patience());
        PrioritySemaphore connections = endpoint.connections;
        try {
            if (!connections.enter(timeout)) {
                return Reply.problem(endpoint.url, ClientException.NO_REPLY, "too many requests waiting", false);
            }
            try {
                return wanted.get() ? send(endpoint, call, timeout) : Reply.comeAgain(endpoint.url, "not wanted");
            } finally {
                connections.leave();
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            return isClosed()
                    ? Reply.unusable(endpoint.url, CLOSED).hidingOutcome()
                    : Reply.problem(endpoint.url, ClientException.NO_REPLY, e.toString(), true);
        }
    }

    private Reply send(Endpoint endpoint, Call call, Duration timeout) throws InterruptedException {
        long sentNanos = nanos.getAsLong();
        Reply reply = judgeTrust(endpoint, http.send(endpoint.url, call, timeout));
        if (reply.isOfNoOwner() || call.needsTheOwner()) {
            learnOfOwner(endpoint, call.tick(), reply);
        }
        if (reply.blamesServer()) {
            suspect(endpoint);
        } else {
            endpoint.answered();
            noteReply(Math.min(nanos.getAsLong() - sentNanos, SLOWEST_USUAL_REPLY.toNanos()));
        }
        return reply;
    }

    /** Servers that are only overloaded go on replying. */
    boolean hasLongHadNoReply() {
        return nanos.getAsLong() - lastReplyNanos >= 2 * options.patience().toNanos();
    }

    private void noteReply(long tookNanos) {
        lastReplyNanos = nanos.getAsLong();
        usualReplyNanos.updateAndGet(usual -> usual + (tookNanos - usual) / REPLIES_REMEMBERED);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        http.close();
    }
}
