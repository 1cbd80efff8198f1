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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A connection to a cluster. Thread-safe; one is enough for a process. Requests are repeated, on other servers if need
 * be, until they are settled or {@link ClientOptions#giveUpAfter} has passed. Failures are {@link ClientException}s.
 */
public final class TailwatchClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private record Started(long firstTick) {}

    private record Ended(long lastTick) {}

    private final Router router;
    private final Outbox outbox;

    public TailwatchClient(ClientOptions options) {
        router = new Router(options);
        outbox = new Outbox(router);
    }

    public List<URI> servers() {
        return router.options.servers();
    }

    /**
     * Sends up to {@link PositionBatch#MAX_SIZE} positions without blocking. If too many are already unsettled, these
     * are not sent and come back {@code UNAVAILABLE} at once.
     */
    public CompletableFuture<Receipt> send(PositionBatch batch) {
        if (batch.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a batch holds at most " + PositionBatch.MAX_SIZE + " positions");
        }
        return outbox.send(batch);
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
            Started[] started = Json.read(router.settleChange(call), Started[].class);
            for (int i = 0; i < part.size(); i++) {
                standing.add(new StandingQuery(
                        part.get(i), started[i].firstTick(), part.get(i).untilTick()));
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
        return Json.read(router.settleChange(Call.of("DELETE", "/v1/queries/" + id)), Ended.class)
                .lastTick();
    }

    /** Ends all of a feed's queries, and returns a tick after which none of them has a result. */
    public long endFeed(String feed) throws InterruptedException {
        return Json.read(router.settleChange(Call.of("DELETE", pathOf(feed) + "/queries")), Ended.class)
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
        return supervised(
                new Subscription(router, "/v1/queries/" + id + "/results", fromTick, untilTick, false, listener));
    }

    /** Follows all queries of a feed over these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public Subscription subscribeToFeed(String feed, long fromTick, long untilTick, ResultListener listener) {
        return supervised(new Subscription(router, pathOf(feed) + "/results", fromTick, untilTick, true, listener));
    }

    private Subscription supervised(Subscription subscription) {
        Future<?> unused = router.start(subscription::supervise);
        return subscription;
    }

    /** On the manual clock, closes every tick up to this one. */
    public void closeTick(long tick) throws InterruptedException {
        router.settle(Call.of("POST", "/v1/ticks/" + tick + "/close"));
    }

    /** Adds a server, given as anything that Jackson writes as the API's member object. */
    public void addMember(Object member) throws InterruptedException {
        router.settle(Call.json("POST", "/v1/members", member));
    }

    /** Gives each server a zone, by its id. */
    public void setZones(Map<Integer, String> zones) throws InterruptedException {
        router.settle(Call.json("PUT", "/v1/zones", zones));
    }

    public void retireMember(int id) throws InterruptedException {
        router.settle(Call.of("DELETE", "/v1/members/" + id));
    }

    /** The cluster as any server sees it. */
    public JsonNode status() throws InterruptedException {
        return Json.read(router.settle(Call.of("GET", "/v1/status")), JsonNode.class);
    }

    /** The cluster as this server sees it, with its own costs. Asks once. */
    public JsonNode status(URI server) throws InterruptedException {
        Reply reply = router.http.send(server, Call.of("GET", "/v1/status"), STATUS_TIMEOUT);
        if (!reply.isSuccess()) {
            throw reply.asException();
        }
        return Json.read(reply.body(), JsonNode.class);
    }

    public boolean isReady(URI server) throws InterruptedException {
        return router.http
                .send(server, Call.of("GET", "/readyz"), STATUS_TIMEOUT)
                .isSuccess();
    }

    /** Ends all subscriptions and abandons unsettled requests. */
    @Override
    public void close() {
        router.close();
    }
}
