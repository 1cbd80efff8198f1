package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. Thread-safe; one is enough for a process. Requests are repeated, on other servers if need
 * be, until they are settled or {@link ClientOptions#giveUpAfter} has passed. Failures are {@link ClientException}s.
 *
 * <p>Given the servers of a cluster and of its standby, it follows a switch by itself.
 */
public final class TailwatchClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final String RESULTS = "/results";

    private static final Pattern CHANGES_QUERIES =
            Pattern.compile("/v1/(queries(/[^/?]+)?|feeds/[^/]+/queries)(\\?.*)?");

    private final Router router;

    /** A server may hold or refuse changes and streams while it saves well, and a tick does not wait. */
    private final Router positionsRouter;

    private final Outbox outbox;
    private final Queries queries;
    private final Subscriptions subscriptions;

    public TailwatchClient(ClientOptions options) {
        router = new Router(options);
        positionsRouter = router.separate();
        outbox = new Outbox(positionsRouter);
        queries = new Queries(router);
        subscriptions = new Subscriptions(router);
    }

    public List<URI> servers() {
        return router.options.servers();
    }

    /**
     * Uses this token from now on, and opens every stream again with it, so that the old one can be removed. If a
     * stream cannot be opened with it, this throws and the old one stays in use.
     */
    public void useToken(String token) throws InterruptedException {
        subscriptions.changeTo(new Credential(ClientOptions.checked(token)));
    }

    /**
     * Sends up to {@link PositionBatch#MAX_SIZE} positions without blocking. If too many are already unsettled, those
     * of earlier ticks are given up, or else these are not sent and come back {@code UNAVAILABLE} at once.
     * The arrays are copied, so the caller may fill them again.
     * A caller that cancels the future ends the repeats, and never learns whether the positions were saved.
     */
    public CompletableFuture<Receipt> send(PositionBatch batch) {
        return send(batch, soFar -> {});
    }

    /**
     * Also tells the outcomes so far after each attempt that has settled only some positions, as while one shard has no leader. The
     * rest show as {@code UNAVAILABLE} or {@code UNKNOWN}. The listener runs on the client's own threads, and must not block.
     * Whatever it throws fails this batch's future, and no other.
     */
    public CompletableFuture<Receipt> send(PositionBatch batch, Consumer<Receipt> soFar) {
        return dispatch(Payload.OnEdges.copyOf(batch), soFar);
    }

    /** The same for coordinates. One that is over 50 m from every road, or is no number, is {@code INVALID}. */
    public CompletableFuture<Receipt> send(CoordinateBatch batch) {
        return send(batch, soFar -> {});
    }

    public CompletableFuture<Receipt> send(CoordinateBatch batch, Consumer<Receipt> soFar) {
        return dispatch(new Payload.AtCoordinates(batch), soFar);
    }

    private CompletableFuture<Receipt> dispatch(Payload batch, Consumer<Receipt> soFar) {
        return dispatch(batch, soFar, null);
    }

    /** @param isCancelled by index, the positions that no further attempt is to have */
    CompletableFuture<Receipt> dispatch(Payload batch, Consumer<Receipt> soFar, @Nullable IntPredicate isCancelled) {
        if (batch.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a batch holds at most " + PositionBatch.MAX_SIZE + " positions");
        }
        return outbox.send(batch, soFar, isCancelled);
    }

    /** Starts any number of queries, and returns them in the same order with the ticks they will cover. */
    public List<StandingQuery> addQueries(List<Query> wanted) throws InterruptedException {
        return inRequests(wanted, queries::add);
    }

    /**
     * Applies any number of changes, in order and each by itself, and returns a receipt for each. Sending them again is
     * always safe.
     */
    public List<ChangeReceipt> applyChanges(List<Change> changes) throws InterruptedException {
        return inRequests(changes, queries::apply);
    }

    /** From now on the feed takes no start that is this old or older. Its queries that have no time get this one. */
    public void raiseFloor(String feed, Instant asOf) throws InterruptedException {
        queries.raiseFloor(feed, AsOf.of(asOf));
    }

    private interface Request<T, R> {
        List<R> make(List<T> part) throws InterruptedException;
    }

    private static <T, R> List<R> inRequests(List<T> all, Request<T, R> request) throws InterruptedException {
        List<R> answers = new ArrayList<>(all.size());
        for (int most = Query.MAX_PER_REQUEST; answers.size() < all.size(); ) {
            List<T> part = all.subList(answers.size(), Math.min(all.size(), answers.size() + most));
            try {
                answers.addAll(request.make(part));
            } catch (ClientException failure) {
                // Only the servers, and any proxy, know how many bytes they take.
                if (failure.status() != Reply.TOO_LARGE || part.size() == 1) {
                    throw answers.isEmpty() ? failure : failure.afterAnEffect();
                }
                most = (part.size() + 1) / 2;
            }
        }
        return answers;
    }

    public StandingQuery addQuery(Query query) throws InterruptedException {
        return addQueries(List.of(query)).get(0);
    }

    /**
     * Ends a query that was added, and starts another with its id at the next tick. It fails with 409 if the first has
     * ended.
     */
    public StandingQuery replaceQuery(StandingQuery standing, Query next) throws InterruptedException {
        return queries.replace(standing, next);
    }

    /** Ends a query that was added, and never a later one with its id. Returns its last tick. */
    public long endQuery(StandingQuery standing) throws InterruptedException {
        return end(QueryId.of(standing.query()), standing.addedVersion());
    }

    /**
     * Ends whichever query has the id now, turns away any addition that is still on its way, and returns the last tick.
     * If the id is changed meanwhile it fails with 412, and a query may stand.
     */
    public long endQuery(long id) throws InterruptedException {
        return end(QueryId.of(id), null);
    }

    /** The same for a name or a plain number. */
    public long endQuery(String id) throws InterruptedException {
        return end(QueryId.of(id), null);
    }

    private long end(QueryId id, @Nullable Long addedVersion) throws InterruptedException {
        List<Subscription> followers = subscriptions.ofQuery(id.number());
        boolean wasNewest = addedVersion == null
                || (!followers.stream().allMatch(Subscription::knowsItsQuery) && queries.isNewest(id, addedVersion));
        Queries.Life ended = queries.end(id, addedVersion);
        followers.forEach(follower -> follower.endsWith(ended, wasNewest));
        return ended.last();
    }

    /** Ends all of a feed's queries, and returns a tick after which none of them has a result. */
    public long endFeed(String feed) throws InterruptedException {
        return queries.endFeed(feed);
    }

    /** Follows a query that was added, and never another with its id, from its first tick until it ends. */
    public Subscription subscribeToQuery(StandingQuery standing, ResultListener listener) {
        FollowedQuery query = new FollowedQuery(standing.query().id(), standing.addedVersion());
        // A server begins no stream before its query, so one with no first tick yet misses none.
        Cursor cursor = new Cursor(Math.max(0, standing.firstTick()), standing.lastTick());
        return subscriptions.open(QueryId.of(standing.query()).path(RESULTS), query, cursor, listener);
    }

    /** Follows this id's first query from a tick until it ends. It fails with 428 if the tick could be a later query's. */
    public Subscription subscribeToQuery(long id, long fromTick, ResultListener listener) {
        return subscribeToQuery(id, fromTick, Query.FOREVER, listener);
    }

    /** With the last tick known, the stream's end needs no second request to tell it from a fault. */
    public Subscription subscribeToQuery(long id, long fromTick, long untilTick, ResultListener listener) {
        return subscribe(QueryId.of(id), new Cursor(fromTick, untilTick), listener);
    }

    /** The same for a name or a plain number. */
    public Subscription subscribeToQuery(String id, long fromTick, ResultListener listener) {
        return subscribeToQuery(id, fromTick, Query.FOREVER, listener);
    }

    public Subscription subscribeToQuery(String id, long fromTick, long untilTick, ResultListener listener) {
        return subscribe(QueryId.of(id), new Cursor(fromTick, untilTick), listener);
    }

    private Subscription subscribe(QueryId id, Cursor cursor, ResultListener listener) {
        return subscriptions.open(id.path(RESULTS), new FollowedQuery(id.number(), null), cursor, listener);
    }

    /** Follows all queries of a feed over these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public Subscription subscribeToFeed(String feed, long fromTick, long untilTick, ResultListener listener) {
        return subscriptions.open(Call.feedPath(feed) + RESULTS, null, new Cursor(fromTick, untilTick), listener);
    }

    /** Reads the saved positions of these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public PositionExport export(long fromTick, long untilTick) {
        return new PositionExport(router, fromTick, untilTick);
    }

    /**
     * Repeats any request of the HTTP API until it is settled. A change of queries that names no version is given one. The
     * body is anything that Jackson writes, or null.
     */
    public JsonNode request(String method, String path, @Nullable Object body) throws InterruptedException {
        Call call = body == null ? Call.of(method, path) : Call.json(method, path, body);
        if (method.equals("GET")) {
            return read(call);
        }
        if (!CHANGES_QUERIES.matcher(path).matches() || path.contains(ApiNames.UNCHANGED_SINCE + "=")) {
            return Json.read(router.settle(call), JsonNode.class);
        }
        VersionedRequest change = new VersionedRequest(router);
        if (path.contains(ApiNames.AS_OF + "=")
                || (body != null && Json.read(call.body(), JsonNode.class).findValue(ApiNames.AS_OF) != null)) {
            return Json.read(change.makeAsDated(call), JsonNode.class);
        }
        boolean endsById = method.equals("DELETE") && path.startsWith("/v1/queries/");
        return Json.read(endsById ? change.makeOnce(call) : change.make(call), JsonNode.class);
    }

    private JsonNode read(Call call) throws InterruptedException {
        return Json.read(router.lastReply(call, router.newBackoff()).bodyOfRead(), JsonNode.class);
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

    /** Sets how many replicas each shard has: 3 or 5. */
    public void setReplicas(int count) throws InterruptedException {
        router.settle(Call.json("PUT", "/v1/replicas", Map.of("replicas", count)));
    }

    public void retireMember(int id) throws InterruptedException {
        router.settle(Call.of("DELETE", "/v1/members/" + id));
    }

    /** The cluster as any server sees it. */
    public JsonNode status() throws InterruptedException {
        return read(Call.STATUS);
    }

    /** The newest tick whose queries are fixed. Unlike a {@link #status()}, it is not that of a server that is behind. */
    public long fixedThrough() throws InterruptedException {
        return FixedTick.of(router);
    }

    /** The cluster as this server sees it, with its own costs. Asks once. */
    public JsonNode status(URI server) throws InterruptedException {
        Reply reply = router.http.send(server, Call.STATUS, STATUS_TIMEOUT);
        return Json.read(reply.bodyOfRead(), JsonNode.class);
    }

    /** Whether it is ready, or is unready only because the ticks are another cluster's. */
    public boolean hasStarted(URI server) throws InterruptedException {
        Reply reply = router.http.send(server, Call.of("GET", "/readyz"), STATUS_TIMEOUT);
        return reply.isSuccess() || !reply.notOwner().isEmpty();
    }

    public boolean isReady(URI server) throws InterruptedException {
        return router.http
                .send(server, Call.of("GET", "/readyz"), STATUS_TIMEOUT)
                .isSuccess();
    }

    /**
     * The body of a GET from one server, as it comes. The caller closes it. A refusal is a {@link ClientException}, and ten
     * seconds of silence an {@link IOException}.
     */
    public InputStream open(URI server, String path, String mediaType) throws IOException {
        return router.http.download(server, path, mediaType);
    }

    /** Ends all subscriptions and abandons unsettled requests. */
    @Override
    public void close() {
        subscriptions.close();
        positionsRouter.close();
        router.close();
    }
}
