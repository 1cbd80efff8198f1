package io.tailwatch.gateway.http.queries;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.runtime.Priority;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Adds, shows and ends standing queries. */
public final class QueryRoutes {
    private static final int MAX_BYTES = 32 << 20;
    private static final int SMALL_BYTES = 4 << 10;
    private static final int DEFAULT_LISTED = 100;
    private static final int JUST_RUN_OUT_TICKS = 120;
    private static final long FURTHEST_START_MILLIS = Duration.ofDays(366).toMillis();

    private interface Addition {
        CompletableFuture<List<StandingQuery>> make(List<Query> queries, long unchangedSince);
    }

    private final GatewayParts parts;
    private final QueryBook book;
    private final Bodies bodies;
    private final Ownership ownership;

    public QueryRoutes(GatewayParts parts, Bodies bodies) {
        this.parts = parts;
        this.book = parts.book();
        this.bodies = bodies;
        ownership = new Ownership(parts);
    }

    public CompletableFuture<?> put(RoutingContext request) {
        NamedQuery replaced = NamedQuery.of(request);
        return add(
                request,
                json -> List.of(QueryParser.readOne(replaced.id(), json)),
                (one, since) -> replaced.addedVersion().isEmpty()
                        ? book.add(one, since)
                        : book.replace(replaced.addedVersion().getAsLong(), one.getFirst(), since),
                added -> QueryJson.Added.of(added.getFirst()));
    }

    public CompletableFuture<?> post(RoutingContext request) {
        return add(
                request,
                QueryParser::readMany,
                book::add,
                added -> added.stream().map(QueryJson.Added::of).toList());
    }

    public CompletableFuture<?> get(RoutingContext request) {
        NamedQuery named = NamedQuery.of(request);
        return sync().thenApply(_ -> WireQuery.shown(named.newest(book)));
    }

    public CompletableFuture<?> delete(RoutingContext request) {
        NamedQuery named = NamedQuery.of(request);
        Refusal.requireMajority(parts.liveness());
        ChangeOrder order = new ChangeOrder(book, request);
        return ownership
                .change(() -> order.make(
                        () -> named.addedVersion().isEmpty()
                                ? book.admitPlainEnd(named.id())
                                : CompletableFuture.completedFuture(true),
                        since -> book.end(named.id(), named.addedVersion(), since)))
                .thenApply(WireQuery::shown);
    }

    public CompletableFuture<?> deleteFeed(RoutingContext request) {
        String feed = QueryJson.feedName(request.pathParam("feed"));
        Refusal.requireMajority(parts.liveness());
        ChangeOrder order = new ChangeOrder(book, request);
        return ownership.change(
                () -> order.makeUnlessPaused(() -> book.admitPlainEnd(feed), since -> book.endFeed(feed, since)));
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
        return sync().thenApplyAsync(
                        _ -> Json.write(book.standingIn(feed, limit).stream()
                                .map(WireQuery::shown)
                                .toList()),
                        bodies.executor(true));
    }

    /** Completes when this server knows of every change that any server has acknowledged. */
    public CompletableFuture<Void> sync() {
        Refusal.requireMajority(parts.liveness());
        ownership.require();
        return Refusal.unavailableIfFails(book.sync(), "read the queries").thenRun(ownership::require);
    }

    private CompletableFuture<byte[]> add(
            RoutingContext request,
            Function<byte[], List<Query>> parse,
            Addition addition,
            Function<List<StandingQuery>, Object> reply) {
        ChangeOrder order = new ChangeOrder(book, request);
        return bodies.read(request, MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            Executor executor = bodies.executor(json.length > SMALL_BYTES, Priority.BACKGROUND);
            return CompletableFuture.supplyAsync(() -> inTicks(parse.apply(json)), executor)
                    .thenCompose(queries -> queries.isEmpty()
                            ? CompletableFuture.completedFuture(List.<StandingQuery>of())
                            : refuseIfOver(request, queries).thenCompose(_ -> add(request, order, addition, queries)))
                    .thenApplyAsync(reply.andThen(Json::write), executor);
        });
    }

    /** The audit log lists what the request started, or may have. Otherwise repeats could push out all other lines. */
    private CompletableFuture<List<StandingQuery>> add(
            RoutingContext request, ChangeOrder order, Addition addition, List<Query> queries) {
        Set<StandingQuery> known = queries.stream()
                .flatMap(query -> book.lives(query.id()).stream())
                .collect(Collectors.toSet());
        AuditLog.concerns(request, queries);
        return ownership
                .change(() ->
                        order.make(() -> book.admitPlainAddition(queries), since -> addition.make(queries, since)))
                .thenApply(added -> {
                    AuditLog.concerns(
                            request,
                            added.stream()
                                    .filter(life -> !known.contains(life))
                                    .map(StandingQuery::query)
                                    .toList());
                    return added;
                });
    }

    /**
     * Refuses a query about the past, which would have no result. One that was added in time may be repeated. One that
     * has only just run out is let through, since a fault may have delayed it or it may come from a listing, unless a PUT
     * names its first tick too.
     */
    private CompletableFuture<Void> refuseIfOver(RoutingContext request, List<Query> queries) {
        Schedule schedule = parts.config().schedule();
        long now = schedule.tickAt(parts.liveness().nowMillis());
        boolean single = request.request().method().equals(HttpMethod.PUT);
        List<Query> over = queries.stream()
                .filter(query -> query.untilTick()
                        < (single && query.fromTick() != Query.AT_ONCE ? now : now - JUST_RUN_OUT_TICKS))
                .toList();
        if (schedule.manual() || over.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return sync().thenRun(() -> over.forEach(query -> {
            if (book.lives(query.id()).stream().noneMatch(life -> life.query().equals(query))) {
                throw new Refusal(
                        400,
                        "query %d: until_tick %d has passed, as the current tick is %d; for the past, keep an archive or an export, and use incident or replay"
                                .formatted(query.id(), query.untilTick(), now));
            }
        }));
    }

    /** Refuses a time in place of a tick, which would give a query that never starts or never ends. */
    private List<Query> inTicks(List<Query> queries) {
        Schedule schedule = parts.config().schedule();
        if (schedule.manual()) {
            return queries;
        }
        long nowMillis = parts.liveness().nowMillis();
        long now = schedule.tickAt(nowMillis);
        long furthest = schedule.tickAt(nowMillis + FURTHEST_START_MILLIS);
        for (Query query : queries) {
            if (query.fromTick() > furthest) {
                throw notATick(query, "from_tick", query.fromTick(), now);
            }
            // Any other distant end is a way to say "never".
            if (query.untilTick() > furthest && Math.abs(query.untilTick() - nowMillis) < FURTHEST_START_MILLIS) {
                throw notATick(query, "until_tick", query.untilTick(), now);
            }
        }
        return queries;
    }

    private static Refusal notATick(Query query, String name, long value, long now) {
        return new Refusal(
                400,
                "query %d: %s %d is over a year after the current tick, %d; give a tick, not milliseconds"
                        .formatted(query.id(), name, value, now));
    }
}
