package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. Thread-safe; one is enough for a process. Requests are repeated, on other servers if need
 * be, until they are settled or {@link ClientOptions#giveUpAfter} has passed. Failures are {@link ClientException}s.
 *
 * <p>To move to another cluster with no gap, call {@link #beginMove}, {@link #moveSubscriptions} and {@link #finishMove}.
 */
public final class TailwatchClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private static final Pattern CHANGES_QUERIES =
            Pattern.compile("/v1/(queries(/[0-9]+)?|feeds/[^/]+/queries)(\\?.*)?");

    private interface Step {
        void take(Backoff backoff) throws InterruptedException;
    }

    private final Subscriptions subscriptions = new Subscriptions();
    private final Copies copies = new Copies();
    private final Queries queries = new Queries(copies);

    /** Held for each whole step of a move. Not a monitor, as a listener may wait for it. */
    private final Lock steps = new ReentrantLock();

    /** Held to change the clusters, and to begin something that a change must find. */
    private final Object changes = new Object();

    private boolean closed;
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
        synchronized (changes) {
            if (closed) {
                throw Router.closed();
            }
            if (clusters.isMoving()) {
                throw new IllegalStateException("a move has already begun; finish or abandon it first");
            }
            Cluster next = new Cluster(newCluster);
            copies.beginMove(router(), next.router);
            clusters = new Destinations(List.of(clusters.serving(), next), clusters.serving());
        }
    }

    /**
     * Takes every subscription to the new cluster, with no tick skipped or repeated. Call it once {@code tailwatch move}
     * has said that the new cluster is ready. It refuses while that lacks a query that this client follows,
     * alone or in a feed, or a change of this client's that has failed. If it fails, those that have not moved go on as before, and it can be repeated.
     */
    public void moveSubscriptions() throws InterruptedException {
        take(this::serveFromNew);
    }

    /** Leaves the old cluster, after moving any subscription that is still there. Do it when all subscribers have moved. */
    public void finishMove() throws InterruptedException {
        take(backoff -> {
            serveFromNew(backoff);
            Cluster next = moving().get(1);
            copies.finishMove(moving().get(0).router, next.router, backoff);
            keepOnly(next);
        });
    }

    /** Takes every subscription back to the old cluster. Positions and changes still go to both, for others who read the new. */
    public void returnSubscriptions() throws InterruptedException {
        take(backoff -> serveFrom(moving().get(0), true, backoff));
    }

    /** Leaves the new cluster, which may be dead, after returning any subscription. Do it when no subscriber reads it. */
    public void abandonMove() throws InterruptedException {
        take(backoff -> {
            serveFrom(moving().get(0), true, backoff);
            keepOnly(moving().get(0));
        });
    }

    private void take(Step step) throws InterruptedException {
        Backoff backoff = router().newBackoff();
        if (!steps.tryLock(TimeUnit.NANOSECONDS.convert(backoff.leftForAttempt()), TimeUnit.NANOSECONDS)) {
            throw new ClientException(ClientException.NO_REPLY, "another step of the move is still under way");
        }
        try {
            step.take(backoff);
        } finally {
            steps.unlock();
        }
    }

    private List<Cluster> moving() {
        Destinations now = clusters;
        if (!now.isMoving()) {
            throw new IllegalStateException("no move has begun");
        }
        return now.all();
    }

    private void serveFromNew(Backoff backoff) throws InterruptedException {
        Cluster old = moving().get(0);
        Cluster next = moving().get(1);
        if (clusters.serving().equals(old)) {
            // A client with no subscription would otherwise leave a live cluster for a dead one.
            Progress now = Progress.of(next.router, backoff);
            // It is ready, so its queries were copied at least 2W - 1 ticks ago.
            next.router.hasQueriesFrom = now.fixedThrough() - 2 * now.window() + 1;
            old.router.hasPositionsThrough = now.closedThrough();
            next.router.hasPositionsFrom = now.closedThrough() - 2 * now.window() + 2;
        }
        Set<String> feeds = subscriptions.feedPathsIn(old.router);
        Map<MissedChanges.Change, MissedChanges.Failure> missed = next.missed.worthRepeating(next.router, backoff);
        if (!feeds.isEmpty() || !missed.isEmpty()) {
            Predicate<Query> subject =
                    MissedChanges.subjectOf(missed.keySet()).or(query -> feeds.contains(Call.feedPath(query.feed())));
            if (new Comparison(old.router, next.router, missed, backoff).requireAlike(subject, subscriptions)) {
                next.missed.forget(missed.keySet(), missed);
            }
        }
        serveFrom(next, false, backoff);
    }

    /** The cluster serves only once every stream that was open has got there, so a failure leaves the other in charge. */
    private void serveFrom(Cluster cluster, boolean isOld, Backoff backoff) throws InterruptedException {
        subscriptions.moveTo(cluster.router, isOld, backoff);
        synchronized (changes) {
            clusters = new Destinations(clusters.all(), cluster);
        }
        // Those that were opened meanwhile.
        subscriptions.moveTo(cluster.router, isOld, backoff);
    }

    private void keepOnly(Cluster kept) {
        synchronized (changes) {
            List<Cluster> all = clusters.all();
            clusters = Destinations.only(kept);
            all.stream().filter(cluster -> !cluster.equals(kept)).forEach(Cluster::leave);
        }
    }

    /** Uses this token from now on, and opens every stream again with it, so that the old one can be removed. */
    public void useToken(String token) throws InterruptedException {
        String checked = ClientOptions.checked(token);
        take(backoff -> {
            clusters.all().forEach(cluster -> cluster.router.http.useToken(checked));
            subscriptions.reopen(backoff);
        });
    }

    /**
     * Sends up to {@link PositionBatch#MAX_SIZE} positions without blocking. If too many are already unsettled, these
     * are not sent and come back {@code UNAVAILABLE} at once.
     */
    public CompletableFuture<Receipt> send(PositionBatch batch) {
        CompletableFuture<Receipt> ours = sendOnOwnThreads(batch);
        if (ours.isDone()) {
            return ours;
        }
        CompletableFuture<Receipt> callers = new CompletableFuture<>();
        Background.pass(ours, callers);
        return callers;
    }

    CompletableFuture<Receipt> sendOnOwnThreads(PositionBatch batch) {
        if (batch.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a batch holds at most " + PositionBatch.MAX_SIZE + " positions");
        }
        return clusters.send(batch);
    }

    /** Starts any number of queries, and returns them in the same order with the ticks they will cover. */
    public List<StandingQuery> addQueries(List<Query> wanted) throws InterruptedException {
        List<StandingQuery> standing = new ArrayList<>(wanted.size());
        for (int from = 0; from < wanted.size(); from += Query.MAX_PER_REQUEST) {
            try {
                standing.addAll(queries.add(
                        clusters, wanted.subList(from, Math.min(wanted.size(), from + Query.MAX_PER_REQUEST))));
            } catch (ClientException failure) {
                throw from == 0 ? failure : failure.afterAnEffect();
            }
        }
        return standing;
    }

    public StandingQuery addQuery(Query query) throws InterruptedException {
        return addQueries(List.of(query)).get(0);
    }

    /** Ends a query that was added, and never a later one with its id. Returns its last tick. */
    public long endQuery(StandingQuery standing) throws InterruptedException {
        return end(standing.query().id(), standing);
    }

    /** Ends whichever query has the id now, and returns its last tick. */
    public long endQuery(long id) throws InterruptedException {
        return end(id, null);
    }

    private long end(long id, @Nullable StandingQuery standing) throws InterruptedException {
        List<Subscription> followers = subscriptions.ofQuery(id);
        List<QueryChange.Ended> lives = queries.end(clusters, id, standing);
        long lastTick = Queries.lastTickOf(lives);
        List<QueryChange.Ended> cutShort =
                lives.stream().filter(QueryChange.Ended::isCutShortNow).toList();
        for (Subscription follower : followers) {
            lastTick = follower.endsWith(cutShort, lastTick);
        }
        if (cutShort.size() > 1
                && cutShort.get(0)
                        .after()
                        .stated()
                        .equals(cutShort.get(1).after().stated())) {
            for (Subscription feed :
                    subscriptions.ofFeed(cutShort.get(0).after().feed())) {
                feed.endsOneWith(cutShort, lastTick);
            }
        }
        return lastTick;
    }

    /** Ends all of a feed's queries, and returns a tick after which none of them has a result. */
    public long endFeed(String feed) throws InterruptedException {
        return queries.endFeed(clusters, feed);
    }

    /** Follows a query that was added, and never another with its id, from its first tick until it ends. */
    public Subscription subscribeToQuery(StandingQuery standing, ResultListener listener) {
        FollowedQuery query =
                new FollowedQuery(standing.query().id(), (cluster, found) -> copies.isSame(cluster, standing, found));
        Router serving = router();
        query.identify(
                serving, copies.versionIn(serving, standing), standing.query().rider());
        return subscribe(Call.queryPath(query.id), query, Cursor.over(standing), listener);
    }

    /** Follows the query that has this id at a tick, usually its first, until it ends. */
    public Subscription subscribeToQuery(long id, long fromTick, ResultListener listener) {
        return subscribeToQuery(id, fromTick, Query.FOREVER, listener);
    }

    /** With the last tick known, the stream's end needs no second request to tell it from a fault. */
    public Subscription subscribeToQuery(long id, long fromTick, long untilTick, ResultListener listener) {
        return subscribe(
                Call.queryPath(id),
                new FollowedQuery(id, (cluster, found) -> true),
                new Cursor(fromTick, untilTick),
                listener);
    }

    /** Follows all queries of a feed over these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public Subscription subscribeToFeed(String feed, long fromTick, long untilTick, ResultListener listener) {
        return subscribe(Call.feedPath(feed), null, new Cursor(fromTick, untilTick), listener);
    }

    private Subscription subscribe(String path, @Nullable FollowedQuery query, Cursor cursor, ResultListener listener) {
        synchronized (changes) {
            return subscriptions.open(router(), path, query, cursor, listener);
        }
    }

    /** Reads the saved positions of these ticks, both inclusive. The last may be {@link Query#FOREVER}. */
    public PositionExport export(long fromTick, long untilTick) {
        return new PositionExport(() -> clusters.serving(), fromTick, untilTick);
    }

    /**
     * Repeats any request of the HTTP API until it is settled, in the cluster that subscriptions read. A change of queries
     * that names no version is given one. The body is anything that Jackson writes, or null.
     */
    public JsonNode request(String method, String path, @Nullable Object body) throws InterruptedException {
        Call call = body == null ? Call.of(method, path) : Call.json(method, path, body);
        if (method.equals("GET")) {
            return read(call);
        }
        Router router = router();
        if (!CHANGES_QUERIES.matcher(path).matches() || path.contains(QueryChange.UNCHANGED_SINCE)) {
            return Json.read(router.settle(call), JsonNode.class);
        }
        QueryChange change = new QueryChange(router, router.newBackoff());
        boolean endsById = method.equals("DELETE") && path.startsWith("/v1/queries/");
        return Json.read(endsById ? change.makeOnce(call) : change.make(call), JsonNode.class);
    }

    /** A read whose cluster is left meanwhile goes to the one that stays. */
    private JsonNode read(Call call) throws InterruptedException {
        Backoff backoff = router().newBackoff();
        while (true) {
            Cluster cluster = clusters.serving();
            Reply reply = cluster.router.lastReply(call, backoff);
            if (reply.isSuccess() || !cluster.isLeft()) {
                return Json.read(reply.bodyOfRead(), JsonNode.class);
            }
        }
    }

    /** On the manual clock, closes every tick up to this one. */
    public void closeTick(long tick) throws InterruptedException {
        Backoff backoff = router().newBackoff();
        boolean closedInOne = false;
        for (Cluster cluster : clusters.all()) {
            Reply reply = cluster.router.lastReply(Call.of("POST", "/v1/ticks/" + tick + "/close"), backoff);
            if (!reply.isSuccess() && !cluster.isLeft()) {
                throw (closedInOne ? reply.hidingOutcome() : reply).asException();
            }
            closedInOne = true;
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
        return read(Call.of("GET", "/v1/status"));
    }

    /** The newest tick whose queries are fixed. Unlike a {@link #status()}, it is not that of a server that is behind. */
    public long fixedThrough() throws InterruptedException {
        Router router = router();
        return Progress.of(router, router.newBackoff()).fixedThrough();
    }

    /** The cluster as this server sees it, with its own costs. Asks once. */
    public JsonNode status(URI server) throws InterruptedException {
        Reply reply = router().http.send(server, Call.of("GET", "/v1/status"), STATUS_TIMEOUT);
        return Json.read(reply.bodyOfRead(), JsonNode.class);
    }

    public boolean isReady(URI server) throws InterruptedException {
        return router().http
                .send(server, Call.of("GET", "/readyz"), STATUS_TIMEOUT)
                .isSuccess();
    }

    /** Ends all subscriptions and abandons unsettled requests. */
    @Override
    public void close() {
        synchronized (changes) {
            closed = true;
            subscriptions.close();
            clusters.all().forEach(cluster -> cluster.router.close());
        }
    }
}
