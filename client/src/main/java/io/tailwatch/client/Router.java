package io.tailwatch.client;

import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses servers, and takes a request to another when one fails it.
 *
 * <p>A slow reply is no reason to move: sending everything twice would deepen an overload. A server is suspect only
 * when it fails a request, or has answered none at all for a while. The attempt it holds is not cancelled, so a wrong
 * suspicion loses nothing. Every request is safe to repeat, and to arrive late.
 */
final class Router implements AutoCloseable {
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

    private record Version(long version) {}

    final Http http;
    final ClientOptions options;
    private final List<Endpoint> endpoints;
    private final AtomicInteger turn = new AtomicInteger();
    private final AtomicInteger requests = new AtomicInteger();
    private final AtomicLong usualReplyNanos = new AtomicLong();
    private final ExecutorService threads = NewerJava.threadPerTask();
    private volatile long lastReplyNanos = System.nanoTime();

    Router(ClientOptions options) {
        this.options = options;
        http = new Http(options);
        endpoints = options.servers().stream()
                .map(url -> new Endpoint(url, options.servers().size()))
                .toList();
    }

    /** A blocking job that stops when the client is closed. */
    interface Job {
        void run() throws InterruptedException;
    }

    /** Runs the job on a thread of its own, unless the client is closed. */
    Future<?> start(Job job) {
        try {
            return threads.submit(() -> {
                job.run();
                return null;
            });
        } catch (RejectedExecutionException e) {
            throw closed();
        }
    }

    static ClientException closed() {
        return new ClientException(ClientException.NO_REPLY, "the client is closed");
    }

    /** The next server in turn that is neither suspect nor among these. */
    Optional<Endpoint> healthy(Collection<Endpoint> except) {
        return healthy(except, turn.getAndIncrement());
    }

    private Optional<Endpoint> healthy(Collection<Endpoint> except, int number) {
        List<Endpoint> choices = endpoints.stream()
                .filter(endpoint -> !endpoint.isSuspect() && !except.contains(endpoint))
                .toList();
        return choices.isEmpty() ? Optional.empty() : Optional.of(choices.get(Math.floorMod(number, choices.size())));
    }

    /** A healthy server if there is one, otherwise any. */
    Endpoint best() {
        return best(turn.getAndIncrement());
    }

    private Endpoint best(int number) {
        return healthy(List.of(), number).orElseGet(() -> endpoints.get(Math.floorMod(number, endpoints.size())));
    }

    /**
     * A server that holds any positions at the end of a round calls every shard, however few they are. So in a large cluster
     * each gets a run of requests, of at most half as many as it has connections.
     */
    private Endpoint bestForRequest() {
        int run = Math.min(endpoints.size() / SERVERS_FOR_EACH_IN_A_RUN, Endpoint.mostInFlight(endpoints.size()) / 2);
        return best(requests.getAndIncrement() / Math.max(1, run));
    }

    /** Avoids a server until it answers again. */
    void suspect(Endpoint endpoint) {
        endpoint.suspect();
        if (!threads.isShutdown() && endpoint.beingProbed.compareAndSet(false, true)) {
            Future<?> unused = start(() -> probe(endpoint));
        }
    }

    /**
     * While a lost server's successor is elected every server is silent, and only asking tells which is lost. Suspecting
     * the others too would crowd all requests, and copies of them, onto the last few.
     */
    private void judgeSilence(Endpoint endpoint, long triedNanos) {
        long limit = Math.max(options.patience().toNanos(), USUAL_REPLIES_OF_SILENCE * usualReplyNanos.get());
        long silent = endpoint.silentNanos(triedNanos);
        long now = System.nanoTime();
        boolean mayBeElecting = now - lastReplyNanos >= limit / 2 && now - triedNanos < LONGEST_ELECTION.toNanos();
        if (silent < limit * 3 / 4 || endpoint.isSuspect()) {
            return;
        }
        if (mayBeElecting && endpoint.beingAsked.compareAndSet(false, true)) {
            Future<?> unused = start(() -> {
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

    /** Repeats a call until it succeeds, and returns the reply's body. */
    byte[] settle(Call call) throws InterruptedException {
        return bodyOf(lastReply(call, new Backoff(options.giveUpAfter())));
    }

    /**
     * The same for a change of queries. Every copy names the version from before the first, so the cluster turns away
     * one that comes after a later change.
     */
    byte[] settleChange(Call call, Duration giveUpAfter) throws InterruptedException {
        Backoff backoff = new Backoff(giveUpAfter);
        while (true) {
            byte[] version = bodyOf(lastReply(Call.of("GET", "/v1/queries/version"), backoff));
            Reply reply = lastReply(
                    call.unchangedSince(Json.read(version, Version.class).version()), backoff);
            // If a copy may have taken effect first, to start again would undo the other client's later change.
            if (!reply.isOvertaken() || reply.hidesOutcome() || !backoff.pauseAfter(reply)) {
                return bodyOf(reply);
            }
        }
    }

    /** It hides the outcome if any before it did. */
    private Reply lastReply(Call call, Backoff backoff) throws InterruptedException {
        for (boolean hidden = false; ; ) {
            Reply reply = ask(call);
            hidden |= reply.hidesOutcome();
            if (!reply.isWorthRepeating() || !backoff.pauseAfter(reply)) {
                return hidden ? reply.hidingOutcome() : reply;
            }
        }
    }

    private static byte[] bodyOf(Reply reply) {
        if (!reply.isSuccess()) {
            throw reply.asException();
        }
        return reply.body();
    }

    /** One server's reply: the first that comes, once silence has sent the call to more than one. */
    Reply ask(Call call) throws InterruptedException {
        // Holds at most one reply from each server.
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        AtomicBoolean wanted = new AtomicBoolean(true);
        List<Endpoint> tried = new ArrayList<>();
        long patienceNanos = options.patience().toNanos();
        long triedNanos = 0;
        try {
            for (Optional<Endpoint> next = Optional.of(bestForRequest()); ; ) {
                if (next.isPresent()) {
                    Endpoint endpoint = next.get();
                    tried.add(endpoint);
                    triedNanos = System.nanoTime();
                    Future<?> unused = start(() -> attempt(endpoint, call, wanted, replies));
                }
                Reply reply = replies.poll(patienceNanos / 4, TimeUnit.NANOSECONDS);
                if (reply != null) {
                    return tried.size() > 1 ? reply.hidingOutcome() : reply;
                }
                Endpoint latest = tried.get(tried.size() - 1);
                judgeSilence(latest, triedNanos);
                next = latest.isSuspect() ? healthy(tried) : Optional.empty();
            }
        } finally {
            wanted.set(false);
        }
    }

    private void attempt(Endpoint endpoint, Call call, AtomicBoolean wanted, BlockingQueue<Reply> replies)
            throws InterruptedException {
        Duration timeout = MIN_ATTEMPT_TIMEOUT.plus(options.patience());
        if (!endpoint.connections.enter(timeout)) {
            replies.add(Reply.problem(endpoint.url, ClientException.NO_REPLY, "too many requests waiting", false));
            return;
        }
        try {
            if (wanted.get()) {
                long sentNanos = System.nanoTime();
                Reply reply = http.send(endpoint.url, call, timeout);
                if (reply.blamesServer()) {
                    suspect(endpoint);
                } else {
                    endpoint.answered();
                    noteReply(Math.min(System.nanoTime() - sentNanos, SLOWEST_USUAL_REPLY.toNanos()));
                }
                replies.add(reply);
            }
        } finally {
            endpoint.connections.leave();
        }
    }

    /** Servers that are only overloaded go on replying. */
    boolean hasLongHadNoReply() {
        return System.nanoTime() - lastReplyNanos >= 2 * options.patience().toNanos();
    }

    private void noteReply(long nanos) {
        lastReplyNanos = System.nanoTime();
        usualReplyNanos.updateAndGet(usual -> usual + (nanos - usual) / REPLIES_REMEMBERED);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        http.close();
    }
}
