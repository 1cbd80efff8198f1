package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.request.Replies.json;

import io.micrometer.core.instrument.Gauge;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.LocalOnly;
import io.tailwatch.gateway.http.access.OtherOrigins;
import io.tailwatch.gateway.http.export.ExportRoutes;
import io.tailwatch.gateway.http.export.LogRoutes;
import io.tailwatch.gateway.http.operator.LoadBoard;
import io.tailwatch.gateway.http.operator.OperatorRoutes;
import io.tailwatch.gateway.http.operator.SwitchRoutes;
import io.tailwatch.gateway.http.positions.PathRoute;
import io.tailwatch.gateway.http.positions.PositionRoutes;
import io.tailwatch.gateway.http.queries.ChangeRoutes;
import io.tailwatch.gateway.http.queries.QueryFileRoute;
import io.tailwatch.gateway.http.queries.QueryListing;
import io.tailwatch.gateway.http.queries.QueryRoutes;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.http.request.Parameters;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.gateway.http.request.UrlPaths;
import io.tailwatch.gateway.http.results.EventSources;
import io.tailwatch.gateway.http.results.GrantedQuery;
import io.tailwatch.gateway.http.results.StreamRoutes;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.transport.Drain;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.Objects;

/** The table of routes, with the right that each one needs. */
final class Routes {
    private final GatewayParts parts;
    private final Access access;
    private final AuditLog audit;
    private final GrantedQuery granted;
    private final PositionRoutes positions;
    private final ExportRoutes exports;
    private final LogRoutes log;
    private final QueryRoutes queries;
    private final ChangeRoutes changes;
    private final QueryListing listing;
    private final QueryFileRoute queryFile;
    private final OperatorRoutes operator;
    private final SwitchRoutes switches;
    private final MapRoutes map;
    private final Pages pages = new Pages();

    Routes(GatewayParts parts, RequestMemory memory, LoadBoard loads, AuditLog audit) {
        this.parts = parts;
        this.audit = audit;
        access = new Access(parts, audit);
        Bodies bodies = new Bodies(parts.platform(), memory);
        positions = new PositionRoutes(parts, bodies, audit);
        exports = new ExportRoutes(parts);
        log = new LogRoutes(parts);
        changes = new ChangeRoutes(parts, bodies);
        queries = new QueryRoutes(parts, bodies, changes);
        listing = new QueryListing(parts, queries);
        queryFile = new QueryFileRoute(parts, audit);
        granted = new GrantedQuery(parts, queries);
        operator = new OperatorRoutes(parts, bodies, loads, positions::canSnap);
        switches = new SwitchRoutes(parts, bodies);
        map = new MapRoutes(() -> parts.roads().graph(), parts.graphFolder());
        Gauge.builder("tailwatch.request.bytes", memory, RequestMemory::bytes)
                .description("Bytes of requests being read or answered, and of replies not read yet")
                .register(parts.registry());
    }

    Access access() {
        return access;
    }

    /** A query string is decoded when it is first used, which could be after the request has had its effect. */
    Handler<HttpServerRequest> handler(Context eventLoop, int maxStreams) {
        Router router = router(eventLoop, maxStreams);
        return request -> {
            request.response().putHeader(Headers.CACHE_CONTROL, Headers.NO_STORE);
            if (Drain.of(parts.liveness(), parts.self().id()).givesUp(Drain.Work.CLIENTS)) {
                // A pool that connects anew reaches another server, since this one is not ready.
                request.response().putHeader("Connection", "close").putHeader("Tailwatch-Draining", "1");
            }
            try {
                request.params();
            } catch (IllegalArgumentException quotingTheUrl) {
                refuse(request, malformedUrl());
                return;
            }
            router.handle(request);
        };
    }

    Router router(Context eventLoop, int maxStreams) {
        StreamRoutes results = new StreamRoutes(parts, queries, granted, maxStreams, eventLoop);
        Router router = Router.router(eventLoop.owner());
        OtherOrigins origins = new OtherOrigins(parts);
        router.route().handler(origins::admit);
        router.route().handler(operator::requireOwnCluster);
        if (parts.tokens() == null) {
            router.route().handler(new LocalOnly(parts.self().host())::check);
        }
        router.route().handler(UrlPaths::admit);
        Api api = new Api(router);
        api.post("/v1/positions", "brief").handler(access.with(Right.POSITIONS, json(positions::post)));
        api.get("/v1/positions", "from", "until", "partial", "names")
                .handler(access.with(Right.EXPORT, audit.ofStream(exports::get)));
        api.get("/v1/log").handler(access.withServerPassOr(Right.EXPORT, json(audit.of(log::describe))));
        api.get("/v1/log/shards/:shard", "from", "until", "partial", "names")
                .handler(access.withServerPassOr(Right.EXPORT, audit.ofStream(log::stream)));
        api.post("/v1/queries", ApiNames.UNCHANGED_SINCE)
                .handler(access.with(Right.QUERY, json(audit.of(queries::post))));
        api.get("/v1/queries", "after", "limit")
                .handler(access.with(Right.WATCH, json(audit.ofRead(listing::standing))));
        api.get("/v1/queries/history", "from", "after", "limit")
                .handler(access.with(Right.EXPORT, json(audit.of(listing::history))));
        api.get("/v1/log/queries", "since").handler(access.withServerPassOr(Right.EXPORT, queryFile::get));
        api.get("/v1/queries/version").handler(access.with(Right.WATCH, json(_ -> queries.version())));
        api.put("/v1/queries/:id", NamedQuery.parameters(ApiNames.UNCHANGED_SINCE))
                .handler(access.toChangeAQuery(json(audit.of(queries::put))));
        api.get("/v1/queries/:id", NamedQuery.parameters())
                .handler(access.with(Right.WATCH, json(audit.of(queries::get))));
        api.delete("/v1/queries/:id", NamedQuery.parameters(ApiNames.UNCHANGED_SINCE, ApiNames.AS_OF))
                .handler(access.toChangeAQuery(json(audit.of(queries::delete))));
        api.get("/v1/queries/:id/results", StreamRoutes.parameters(NamedQuery.parameters()))
                .handler(results::inTurn)
                .handler(access.withQueryTokenOr(Right.WATCH, audit.ofStream(results::ofQuery)));
        Replies.Endpoint issue = request -> access.issue(request, queries::sync);
        api.post("/v1/queries/:id/token", NamedQuery.parameters("seconds", "origin", "paths"))
                .handler(access.with(
                        Right.QUERY,
                        json(request -> (Access.asksForPaths(request) ? audit.ofRead(issue) : audit.of(issue))
                                .answer(request))));
        api.get("/v1/feeds/:feed/results", StreamRoutes.parameters())
                .handler(results::inTurn)
                .handler(access.with(Right.WATCH, audit.ofStream(results::ofFeed)));
        api.get("/v1/feeds/:feed/queries", "limit")
                .handler(access.with(Right.WATCH, json(audit.ofRead(queries::ofFeed))));
        api.delete("/v1/feeds/:feed/queries", ApiNames.UNCHANGED_SINCE)
                .handler(access.with(Right.QUERY, json(audit.of(queries::deleteFeed))));
        api.post("/v1/changes").handler(access.with(Right.QUERY, json(audit.of(changes::post))));
        api.get("/v1/feeds/:feed/floor").handler(access.with(Right.WATCH, json(queries::floor)));
        api.put("/v1/feeds/:feed/floor").handler(access.with(Right.QUERY, json(audit.of(changes::raiseFloor))));
        api.get("/v1/vehicles/:id/path", "coordinates")
                .handler(access.withQueryTokenOr(
                        Right.VEHICLES, json(audit.ofRead(granted.ifListed(new PathRoute(parts)::get)))));
        api.post("/v1/ticks/:tick/close").handler(access.with(Right.ADMIN, json(operator::closeTick)));
        api.post("/v1/founding").handler(access.with(Right.ADMIN, json(audit.of(operator::agreeToFound))));
        api.post("/v1/members").handler(access.with(Right.ADMIN, json(audit.of(operator::addMember))));
        api.delete("/v1/members/:id").handler(access.with(Right.ADMIN, json(audit.of(operator::retireMember))));
        api.put("/v1/zones").handler(access.with(Right.ADMIN, json(audit.of(operator::setZones))));
        api.put("/v1/replicas").handler(access.with(Right.ADMIN, json(audit.of(operator::setReplicas))));
        api.post(Switch.PATH).handler(access.with(Right.ADMIN, json(audit.of(switches::order))));
        api.post(Switch.CLAIM_PATH).handler(access.withServerPass(Right.ADMIN, json(audit.of(switches::claim))));
        api.get(Switch.EDGES_PATH).handler(access.withServerPassOr(Right.EXPORT, switches::edges));
        api.get("/v1/map/bounds").handler(access.with(Right.WATCH, json(_ -> map.bounds())));
        api.get("/v1/map/roads/:z/:x/:y").handler(access.with(Right.WATCH, json(map::roads)));
        api.get("/v1/map/regions").handler(access.with(Right.WATCH, json(_ -> map.regions(parts))));
        api.get("/v1/status").handler(access.withAnyRight(json(operator::status)));
        router.get("/metrics").handler(access.withAnyRight(operator::metrics));
        api.probe("/healthz").handler(json(_ -> OperatorRoutes.health()));
        api.probe("/readyz")
                .handler(json(_ -> operator.readiness()))
                // An answer, and not a refusal to be counted.
                .failureHandler(request ->
                        Replies.refuse(request.response(), Refusal.of(Objects.requireNonNull(request.failure()))));
        router.errorHandler(
                400, request -> refuse(request.request(), new Refusal(400, "the request's path or Host is malformed")));
        pages.addTo(router, origins);
        router.errorHandler(404, request -> refuse(request.request(), unrouted(404, "there is nothing at ", request)));
        router.errorHandler(
                405, request -> refuse(request.request(), unrouted(405, "this method is not allowed: ", request)));
        router.errorHandler(
                500, request -> refuse(request.request(), Refusal.of(Objects.requireNonNull(request.failure()))));
        return router;
    }

    /** Adds routes, each with the parameters that it reads. */
    private record Api(Router router) {
        Route get(String path, String... parameters) {
            return router.get(path).handler(Parameters.of(parameters));
        }

        /** HAProxy asks with OPTIONS. */
        Route probe(String path) {
            return router.get(path).method(HttpMethod.HEAD).method(HttpMethod.OPTIONS);
        }

        Route post(String path, String... parameters) {
            return router.post(path).handler(Parameters.of(parameters));
        }

        Route put(String path, String... parameters) {
            return router.put(path).handler(Parameters.of(parameters));
        }

        Route delete(String path, String... parameters) {
            return router.delete(path).handler(Parameters.of(parameters));
        }
    }

    static Refusal malformedUrl() {
        return new Refusal(400, "the URL is malformed: a % must be followed by two hex digits");
    }

    /** Answers a request that is not even HTTP, or whose first lines are too long. */
    static void refuseMalformed(HttpServerRequest request) {
        String cause = String.valueOf(request.decoderResult().cause().getMessage());
        Replies.refuse(
                request.response().putHeader("Connection", "close"), new Refusal(400, "malformed HTTP: " + cause));
        request.connection().close();
    }

    private static Refusal unrouted(int status, String message, RoutingContext context) {
        HttpServerRequest request = context.request();
        return new Refusal(status, message + request.method() + " " + request.path() + "; see /openapi.yaml");
    }

    private void refuse(HttpServerRequest request, Refusal refusal) {
        parts.registry()
                .counter("tailwatch.refused.requests", "status", Integer.toString(refusal.status()))
                .increment();
        if (refusal.isPassing() && EventSources.sent(request)) {
            EventSources.tryLater(request, refusal);
        } else {
            Replies.refuse(request.response(), refusal);
        }
    }
}
