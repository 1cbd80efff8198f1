package io.tailwatch.gateway.http.queries;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.OwnQueries;
import io.tailwatch.gateway.http.queries.QueryParser.Stated;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.runtime.Priority;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Adds, shows and ends standing queries. */
public final class QueryRoutes {
    static final int MAX_BYTES = 32 << 20;
    static final int SMALL_BYTES = 4 << 10;

    private static final int DEFAULT_LISTED = 100;

    private interface Addition {
        CompletableFuture<List<StandingQuery>> make(List<Stated> queries, long unchangedSince);
    }

    private final GatewayParts parts;
    private final QueryBook book;
    private final Bodies bodies;
    private final ChangeRoutes changes;
    private final Ownership ownership;
    private final WatcherQuota quota;

    public QueryRoutes(GatewayParts parts, Bodies bodies, ChangeRoutes changes) {
        this.parts = parts;
        this.book = parts.book();
        this.bodies = bodies;
        this.changes = changes;
        ownership = new Ownership(parts);
        quota = new WatcherQuota(book, parts.liveness()::nowMillis);
    }

    public CompletableFuture<?> put(RoutingContext request) {
        NamedQuery named = NamedQuery.of(request);
        return add(
                request,
                json -> {
                    Stated stated = QueryParser.readOne(named.id(), json);
                    if (stated.asOf().isPresent()) {
                        requireMayHaveTime(request, named);
                    }
                    OwnQueries.requireFeed(request, stated.query());
                    OwnQueries.prefixOf(request)
                            .ifPresent(prefix ->
                                    quota.admitAddition(prefix, named.id().number(), json.length));
                    return List.of(stated);
                },
                (one, since) -> named.addedVersion().isEmpty()
                        ? start(one, since)
                        : book.replace(
                                named.addedVersion().getAsLong(), one.getFirst().query(), since),
                added -> QueryJson.Added.of(added.getFirst()));
    }

    public CompletableFuture<?> post(RoutingContext request) {
        return add(
                request,
                QueryParser::readMany,
                this::startAllButListed,
                added -> added.stream().map(QueryJson.Added::of).toList());
    }

    public CompletableFuture<?> get(RoutingContext request) {
        NamedQuery named = NamedQuery.of(request);
        return sync().thenApply(_ -> WireQuery.shown(named.newest(book)));
    }

    public CompletableFuture<?> delete(RoutingContext request) {
        NamedQuery named = NamedQuery.of(request);
        Id id = named.id();
        long since = unchangedSince(request);
        String asOf = request.request().getParam(ApiNames.AS_OF);
        if (asOf != null) {
            requireMayHaveTime(request, named);
        }
        Refusal.requireMajority(parts.liveness());
        OwnQueries.prefixOf(request).ifPresent(prefix -> quota.admitEnd(prefix, id.number()));
        return asOf != null
                ? changes.end(request, id, QueryJson.asOf(asOf), since)
                : ownership
                        .change(() -> book.end(id.number(), id.name(), named.addedVersion(), since))
                        .thenApply(WireQuery::shown);
    }

    public CompletableFuture<?> deleteFeed(RoutingContext request) {
        String feed = QueryJson.feedName(request.pathParam("feed"));
        long since = unchangedSince(request);
        Refusal.requireMajority(parts.liveness());
        return ownership.change(() -> book.endFeed(feed, since));
    }

    public CompletableFuture<?> floor(RoutingContext request) {
        String feed = QueryJson.feedName(request.pathParam("feed"));
        return sync().thenApply(_ -> changes.floorOf(feed));
    }

    public CompletableFuture<?> version() {
        Refusal.requireMajority(parts.liveness());
        return book.version().whenComplete((_, _) -> ownership.require()).thenApply(QueryJson.Version::new);
    }

    /** The first of the feed's queries that stand or are yet to start. */
    public CompletableFuture<?> ofFeed(RoutingContext request) {
        String feed = QueryJson.feedName(request.pathParam("feed"));
        String limitText = request.request().getParam("limit", Integer.toString(DEFAULT_LISTED));
        int limit = (int) Numbers.whole("limit", limitText, 1, Query.MAX_PER_REQUEST);
        return sync().thenApplyAsync(_ -> listed(book.standingIn(feed, limit)), bodies.executor(true));
    }

    /** This listing has no pages, so a part of it would pass for all. */
    private static byte[] listed(List<StandingQuery> queries) {
        int count = QueryListing.countThatFits(queries);
        if (count < queries.size()) {
            throw new Refusal(
                    413,
                    "only %d of these queries fit one reply, as their names are long; lower limit, or use GET /v1/queries"
                            .formatted(count));
        }
        return Json.write(queries.stream().map(WireQuery::shown).toList());
    }

    /** Completes when this server knows of every change that any server has acknowledged. */
    public CompletableFuture<Void> sync() {
        Refusal.requireMajority(parts.liveness());
        ownership.require();
        return Refusal.unavailableIfFails(book.sync(), "read the queries").thenRun(ownership::require);
    }

    private static long unchangedSince(RoutingContext request) {
        return Numbers.optionalId(request, ApiNames.UNCHANGED_SINCE).orElse(QueryBook.PLAIN);
    }

    private static void requireMayHaveTime(RoutingContext request, NamedQuery named) {
        OwnQueries.requireMayGiveTime(request);
        if (named.addedVersion().isPresent()) {
            throw new Refusal(400, "as_of and added_version each choose the query to change; give only one");
        }
    }

    /** A listed query that is still as it was listed is no change, so it needs no version and turns nothing away. */
    private CompletableFuture<List<StandingQuery>> startAllButListed(List<Stated> queries, long unchangedSince) {
        if (queries.stream().allMatch(stated -> stated.addedVersion().isEmpty())
                || queries.stream()
                                .map(stated -> stated.query().id())
                                .distinct()
                                .count()
                        < queries.size()) {
            return start(queries, unchangedSince);
        }
        return sync().thenComposeAsync(
                        _ -> {
                            Map<Long, StandingQuery> byId = new HashMap<>();
                            queries.forEach(stated -> asListed(stated)
                                    .ifPresent(one -> byId.put(one.query().id(), one)));
                            List<Stated> others = queries.stream()
                                    .filter(stated ->
                                            !byId.containsKey(stated.query().id()))
                                    .toList();
                            CompletableFuture<List<StandingQuery>> started = others.isEmpty()
                                    ? CompletableFuture.completedFuture(List.of())
                                    : start(others, unchangedSince);
                            return started.thenApply(added -> {
                                added.forEach(one -> byId.put(one.query().id(), one));
                                return queries.stream()
                                        .map(stated -> Objects.requireNonNull(
                                                byId.get(stated.query().id())))
                                        .toList();
                            });
                        },
                        bodies.executor(true, Priority.BACKGROUND));
    }

    private Optional<StandingQuery> asListed(Stated stated) {
        return book.find(stated.query().id())
                .filter(known -> stated.addedVersion().equals(OptionalLong.of(known.addedVersion()))
                        && known.query().equals(stated.query())
                        && known.lastTick() == known.query().untilTick()
                        && known.asOf() >= stated.asOf().orElse(StandingQuery.NO_TIME));
    }

    private CompletableFuture<List<StandingQuery>> start(List<Stated> queries, long unchangedSince) {
        return queries.stream().allMatch(stated -> stated.asOf().isEmpty())
                ? book.add(queries.stream().map(Stated::query).toList(), unchangedSince)
                : book.startAll(queries.stream().map(Stated::start).toList(), unchangedSince);
    }

    private CompletableFuture<byte[]> add(
            RoutingContext request,
            Function<byte[], List<Stated>> parse,
            Addition addition,
            Function<List<StandingQuery>, Object> reply) {
        long since = unchangedSince(request);
        return bodies.read(request, MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            Executor executor = bodies.executor(json.length > SMALL_BYTES, Priority.BACKGROUND);
            return CompletableFuture.supplyAsync(() -> parse.apply(json), executor)
                    .thenCompose(stated -> add(request, stated, () -> addition.make(stated, since)))
                    .thenApplyAsync(reply.andThen(Json::write), executor);
        });
    }

    private CompletableFuture<List<StandingQuery>> add(
            RoutingContext request, List<Stated> stated, Supplier<CompletableFuture<List<StandingQuery>>> addition) {
        List<Query> queries = stated.stream().map(Stated::query).toList();
        return queries.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : requireTicks(request, stated).thenCompose(_ -> audited(request, queries, addition));
    }

    /** The audit log lists what the request started, or may have. Otherwise repeats could push out all other lines. */
    private CompletableFuture<List<StandingQuery>> audited(
            RoutingContext request, List<Query> queries, Supplier<CompletableFuture<List<StandingQuery>>> addition) {
        Set<StandingQuery> known = queries.stream()
                .map(Query::id)
                .distinct()
                .flatMap(id -> book.lives(id).stream())
                .collect(Collectors.toSet());
        AuditLog.concerns(request, queries);
        return ownership.change(addition).thenApply(added -> {
            AuditLog.concerns(
                    request,
                    added.stream()
                            .filter(life -> !known.contains(life))
                            .map(StandingQuery::query)
                            .toList());
            return added;
        });
    }

    /** A query with no {@code as_of} that was added in time may still be repeated. */
    private CompletableFuture<Void> requireTicks(RoutingContext request, List<Stated> queries) {
        QueryTicks ticks = QueryTicks.now(parts);
        boolean isAlone = request.request().method().equals(HttpMethod.PUT);
        Map<Query, Refusal> refused = new LinkedHashMap<>();
        for (Stated stated : queries) {
            Refusal refusal = ticks.refusalOf(stated.start(), isAlone);
            if (refusal != null && stated.asOf().isPresent()) {
                throw refusal;
            } else if (refusal != null) {
                refused.put(stated.query(), refusal);
            }
        }
        return refused.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : sync().thenRun(() -> refused.forEach((query, refusal) -> {
                    if (book.lives(query.id()).stream()
                            .noneMatch(life -> life.query().equals(query))) {
                        throw refusal;
                    }
                }));
    }
}
