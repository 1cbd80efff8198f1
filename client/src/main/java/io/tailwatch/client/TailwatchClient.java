package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. Thread-safe; one is enough for a process. Requests are repeated, on other servers if need
 * be, until they are settled or {@link ClientOptions#giveUpAfter} has passed. Failures are {@link ClientException}s.
 *
 * <p>To move to another cluster with no gap, call {@link #beginMove}, {@link #moveSubscriptions} and {@link #finishMove}.
 */
public final class TailwatchClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private record Started(long firstTick) {}

    private record Ended(long lastTick) {}

    private final ExecutorService threads = NewerJava.threadPerTask();
    private final Workers workers = new Workers(threads);
    private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();

    /** Held for each whole step of a move. */
    private final Object steps = new Object();

    private volatile Destinations clusters;

    public TailwatchClient(ClientOptions options) {
        clusters = Destinations.only(new Cluster(options));
    }

    /** A client whose move from the old cluster to the new one has {@link #beginMove begun}. */
    public TailwatchClient(ClientOptions oldCluster, ClientOptions newCluster) {
        this(oldCluster);
        beginMove(newCluster);
    }

    /** Reads, and anything else that goes to one cluster only, go to the one that subscriptions read. */
    private Router router() {
        return clusters.serving().router;
    }

    public List<URI> servers() {
        return router().options.servers();
    }

    /** From now on, positions and changes of queries go to this cluster too. Subscriptions stay where they are. */
    public void beginMove(ClientOptions newCluster) {
        synchronized (steps) {
            if (clusters.isMoving()) {
                throw new IllegalStateException("a move has already begun; finish or abandon it first");
            }
            clusters = new Destinations(List.of(clusters.serving(), new Cluster(newCluster)), clusters.serving());
        }
    }

    /**
     * Takes every subscription to the new cluster, with no tick skipped or repeated. Call it once {@code tailwatch move}
     * has said that the new cluster is ready. If it fails, those that have not moved go on as before, and it can be repeated.
     */
    public void moveSubscriptions() throws InterruptedException {
        synchronized (steps) {
            serveFrom(moving().get(1));
        }
    }

    /** Leaves the old cluster, after moving any subscription that is still there. Do it when all subscribers have moved. */
    public void finishMove() throws InterruptedException {
        synchronized (steps) {
            moveSubscriptions();
            keepOnly(moving().get(1));
        }
    }

    /** Leaves the new cluster. Subscriptions that have moved go back. */
    public void abandonMove() throws InterruptedException {
        synchronized (steps) {
            serveFrom(moving().get(0));
            keepOnly(moving().get(0));
        }
    }

    private List<Cluster> moving() {
        if (!clusters.isMoving()) {
            throw new IllegalStateException("no move has begun");
        }
        return clusters.all();
    }

    /** The cluster serves only once every stream that was open has got there, so a failure leaves the other in charge. */
    private void serveFrom(Cluster cluster) throws InterruptedException {
        Cluster before = clusters.serving();
        if (!before.equals(cluster)) {
            cluster.missed.makeGood(before.router, cluster.router, workers);
        }
        Predicate<Subscription> elsewhere = subscription -> !subscription.reads(cluster.router);
        reopen(elsewhere, cluster.router);
        synchronized (subscriptions) {
            clusters = new Destinations(clusters.all(), cluster);
        }
        // What was missed or opened meanwhile.
        for (Cluster other : clusters.all()) {
            if (!other.equals(cluster)) {
                cluster.missed.makeGood(other.router, cluster.router, workers);
            }
        }
        reopen(elsewhere, cluster.router);
    }

    private void keepOnly(Cluster kept) {
        List<Cluster> all = clusters.all();
        clusters = Destinations.only(kept);
        all.stream().filter(cluster -> !cluster.equals(kept)).forEach(Cluster::leave);
    }

    /** Uses this token from now on, and opens every stream again with it, so that the old one can be removed. */
    public void useToken(String token) throws InterruptedException {
        synchronized (steps) {
            clusters.all().forEach(cluster -> cluster.router.http.useToken(token));
            reopen(subscription -> true, router());
        }
    }

    private void reopen(Predicate<Subscription> which, Router target) throws InterruptedException {
        workers.forEach(subscriptions.stream().filter(which).toList(), subscription -> subscription.reopenAt(target));
    }

    /**
     * Sends up to {@link PositionBatch#MAX_SIZE} positions without blocking. If too many are already unsettled, these
     * are not sent and come back {@code UNAVAILABLE} at once.
     */
    public CompletableFuture<Receipt> send(PositionBatch batch) {
        if (batch.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a batch holds at most " + PositionBatch.MAX_SIZE + " positions");
        }
        return clusters.send(batch);
    }

    /** Starts any number of queries, and returns them in the same order with the ticks they will cover. */
    public List<StandingQuery> addQueries(List<Query> queries) throws InterruptedException {
        List<StandingQuery> standing = new ArrayList<>(queries.size());
        for (int from = 0; from < queries.size(); from += Query.MAX_PER_REQUEST) {
            List<Query> part = queries.subList(from, Math.min(queries.size(), from + Query.MAX_PER_REQUEST));
            Call call = Call.json(
                    "POST",
                    "/v1/queries",
                    part.stream().map(TailwatchClient::body).toList());
            Destinations.Replies replies =
                    clusters.change(call, missed -> part.forEach(query -> missed.addQuery(query.id())));
            Started[] started = Json.read(replies.serving(), Started[].class);
            Started[] copies = replies.standby()
                    .map(reply -> Json.read(reply, Started[].class))
                    .orElse(started);
            for (int i = 0; i < part.size(); i++) {
                // During a move the two may start it a tick apart. Only from the later one can either serve it.
                long firstTick = Math.max(started[i].firstTick(), copies[i].firstTick());
                standing.add(
                        new StandingQuery(part.get(i), firstTick, part.get(i).untilTick()));
            }
        }
        return standing;
    }

    public StandingQuery addQuery(Query query) throws InterruptedException {
        return addQueries(List.of(query)).get(0);
    }

    private static Map<String, Object> body(Query query) {
        Map<String, Object> body = new LinkedHashMap<>();
        body.put("query", query.id());
        body.put("rider", query.rider());
        body.put("k", query.k());
        body.put("feed", query.feed());
        body.put("exclude", query.exclude());
        if (query.fromTick() != Query.AT_ONCE) {
            body.put("from_tick", query.fromTick());
        }
        if (query.untilTick() != Query.FOREVER) {
            body.put("until_tick", query.untilTick());
        }
        return body;
    }

    /** Ends a query and returns its last tick. */
    public long endQuery(long id) throws InterruptedException {
        return Json.read(
                        clusters.change(Call.of("DELETE", "/v1/queries/" + id), missed -> missed.addQuery(id))
                                .serving(),
                        Ended.class)
                .lastTick();
    }

    /** Ends all of a feed's queries, and returns a tick after which none of them has a result. */
    public long endFeed(String feed) throws InterruptedException {
        return Json.read(
                        clusters.change(
                                        Call.of("DELETE", pathOf(feed) + "/queries"),
                                        missed -> missed.addFeed(pathOf(feed)))
                                .serving(),
                        Ended.class)
                .lastTick();
    }

    private static String pathOf(String feed) {
        return "/v1/feeds/" + URLEncoder.encode(feed, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Follows one query from a tick, usually its first, until it ends. */
    public Subscription subscribeToQuery(long id, long fromTick, ResultListener listener) {
        return subscribeToQuery(id, fromTick, Query.FOREVER, listener);
    }

    /** With the last tick known, the stream's end needs no second request to tell it from a fault. */
    public Subscription subscribeToQuery(long id, long fromTick, long untilTick, ResultListener listener) {
        return subscribe("/v1/queries/" + id + "/results", fromTick, untilTick, false, listener);
    }

    /** Follows all queries of a feed over these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public Subscription subscribeToFeed(String feed, long fromTick, long untilTick, ResultListener listener) {
        return subscribe(pathOf(feed) + "/results", fromTick, untilTick, true, listener);
    }

    private Subscription subscribe(
            String path, long fromTick, long untilTick, boolean racesWhenOverdue, ResultListener listener) {
        Subscription subscription;
        synchronized (subscriptions) {
            subscription = new Subscription(router(), path, fromTick, untilTick, racesWhenOverdue, listener);
            subscriptions.add(subscription);
        }
        try {
            Future<?> unused = threads.submit(() -> {
                try {
                    subscription.supervise();
                    return null;
                } finally {
                    subscriptions.remove(subscription);
                }
            });
        } catch (RejectedExecutionException e) {
            throw Router.closed();
        }
        return subscription;
    }

    /** Reads the saved positions of these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public PositionExport export(long fromTick, long untilTick) {
        return new PositionExport(router(), fromTick, untilTick);
    }

    /** Repeats any request of the HTTP API until it is settled. The body is anything that Jackson writes, or null. */
    public JsonNode request(String method, String path, @Nullable Object body) throws InterruptedException {
        Call call = body == null ? Call.of(method, path) : Call.json(method, path, body);
        return Json.read(router().settle(call), JsonNode.class);
    }

    /** On the manual clock, closes every tick up to this one. */
    public void closeTick(long tick) throws InterruptedException {
        for (Cluster cluster : clusters.all()) {
            cluster.router.settle(Call.of("POST", "/v1/ticks/" + tick + "/close"));
        }
    }

    /** Adds a server, given as anything that Jackson writes as the API's member object. */
    public void addMember(Object member) throws InterruptedException {
        router().settle(Call.json("POST", "/v1/members", member));
    }

    /** Gives each server a zone, by its id. */
    public void setZones(Map<Integer, String> zones) throws InterruptedException {
        router().settle(Call.json("PUT", "/v1/zones", zones));
    }

    public void retireMember(int id) throws InterruptedException {
        router().settle(Call.of("DELETE", "/v1/members/" + id));
    }

    /** The cluster as any server sees it. */
    public JsonNode status() throws InterruptedException {
        return Json.read(router().settle(Call.of("GET", "/v1/status")), JsonNode.class);
    }

    /** The cluster as this server sees it, with its own costs. Asks once. */
    public JsonNode status(URI server) throws InterruptedException {
        Reply reply = router().http.send(server, Call.of("GET", "/v1/status"), STATUS_TIMEOUT);
        if (!reply.isSuccess()) {
            throw reply.asException();
        }
        return Json.read(reply.body(), JsonNode.class);
    }

    public boolean isReady(URI server) throws InterruptedException {
        return router().http
                .send(server, Call.of("GET", "/readyz"), STATUS_TIMEOUT)
                .isSuccess();
    }

    /** Ends all subscriptions and abandons unsettled requests. */
    @Override
    public void close() {
        threads.shutdownNow();
        clusters.all().forEach(cluster -> cluster.router.close());
    }
}
