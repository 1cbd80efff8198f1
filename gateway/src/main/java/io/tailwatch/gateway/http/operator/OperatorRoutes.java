package io.tailwatch.gateway.http.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.OwnQueries;
import io.tailwatch.gateway.http.positions.FixCounts;
import io.tailwatch.gateway.http.queries.QueryJson;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import io.vertx.ext.web.RoutingContext;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Health, status, metrics, the manual clock and the cluster's members. */
public final class OperatorRoutes {
    private static final int MAX_ORDER_BYTES = 1024;
    private static final int MAX_MEMBER_BYTES = 4096;
    private static final int MAX_ZONES_BYTES = 128 << 10;

    private final GatewayParts parts;
    private final Bodies bodies;
    private final LoadBoard loads;
    private final BooleanSupplier canSnap;

    public OperatorRoutes(GatewayParts parts, Bodies bodies, LoadBoard loads, BooleanSupplier canSnap) {
        this.canSnap = canSnap;
        this.parts = parts;
        this.bodies = bodies;
        this.loads = loads;
    }

    /** A restore or a standby may have another cluster's hosts, keys and tokens. */
    public void requireOwnCluster(RoutingContext request) {
        String named = request.request().getHeader(Headers.CLUSTER);
        String own = parts.config().clusterId();
        if (named != null && !named.equals(own)) {
            request.response().putHeader(ApiNames.CLUSTER_HEADER, own);
            throw new Refusal(
                    409, "this server is of cluster " + own + ", and the request is for " + Numbers.quote(named));
        }
        request.next();
    }

    public static CompletableFuture<?> health() {
        return CompletableFuture.completedFuture(Map.of("alive", true));
    }

    public CompletableFuture<?> readiness() {
        Access.requireKnown(parts.tokens());
        Refusal.requireMajority(parts.liveness());
        if (!parts.ready().getAsBoolean() || !canSnap.getAsBoolean()) {
            throw new Refusal(503, "this server is not ready yet; /v1/status says what it is waiting for");
        }
        new Ownership(parts).requireReady();
        return CompletableFuture.completedFuture(Map.of("ready", true));
    }

    public CompletableFuture<?> status(RoutingContext request) {
        Optional<String> prefix = OwnQueries.prefixOf(request);
        return CompletableFuture.supplyAsync(
                () -> {
                    ObjectNode status = Json.MAPPER.valueToTree(parts.status().get());
                    prefix.ifPresent(text -> status.put("own_query_prefix", text));
                    List<LoadBoard.Load> all = loads.read();
                    FixCounts fixes = all.stream().map(LoadBoard.Load::fixes).reduce(FixCounts.ZERO, FixCounts::plus);
                    return Json.write(status.putPOJO("loads", all).putPOJO("fixes", fixes.summary(loads.isPartial())));
                },
                bodies.executor(true));
    }

    public void metrics(RoutingContext request) {
        Replies.whenDone(
                request,
                CompletableFuture.supplyAsync(parts.registry()::scrape, bodies.executor(true)),
                text -> sendMetrics(request, text));
    }

    public static void sendMetrics(RoutingContext request, String text) {
        request.response()
                .putHeader("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
                .end(text);
    }

    public CompletableFuture<?> closeTick(RoutingContext request) {
        long tick = Numbers.tick("the tick", request.pathParam("tick"));
        if (!parts.config().schedule().manual()) {
            throw new Refusal(400, "ticks close by the wall clock here; only a cluster with --clock manual takes this");
        }
        Refusal.requireMajority(parts.liveness());
        new Ownership(parts).require();
        return parts.book().close(tick).thenApply(_ -> Map.of("tick", tick));
    }

    public CompletableFuture<?> agreeToFound(RoutingContext request) {
        return bodies.read(request, MAX_ORDER_BYTES, (json, _) -> {
            JsonNode order = QueryJson.tree(json);
            // A standby has the same tokens.
            if (!order.path("cluster").asText().equals(parts.config().clusterId())) {
                throw new Refusal(
                        400,
                        "cluster must be this cluster's id, " + parts.config().clusterId());
            }
            Instant at =
                    Instant.ofEpochMilli(Numbers.whole("at_ms", Numbers.text(order.path("at_ms")), 0, Long.MAX_VALUE));
            if (!parts.admin().agreeToFound(at)) {
                throw new Refusal(503, "it is not " + at + ", or the time in config.json, yet on this server");
            }
            return CompletableFuture.completedFuture(
                    Map.of("server", parts.self().id()));
        });
    }

    public CompletableFuture<?> addMember(RoutingContext request) {
        return bodies.read(request, MAX_MEMBER_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            Member member = member(QueryJson.tree(json));
            return parts.admin().addMember(member).thenApply(_ -> member);
        });
    }

    public CompletableFuture<?> retireMember(RoutingContext request) {
        int id = (int) Numbers.whole("the server id", request.pathParam("id"), 0, Integer.MAX_VALUE);
        Refusal.requireMajority(parts.liveness());
        return parts.admin().retireMember(id).thenApply(_ -> Map.of("id", id));
    }

    public CompletableFuture<?> setZones(RoutingContext request) {
        return bodies.read(request, MAX_ZONES_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            Map<Integer, String> zones = new TreeMap<>();
            QueryJson.tree(json)
                    .forEachEntry((id, zone) -> zones.put(
                            (int) Numbers.whole("a server's id", id, 0, Integer.MAX_VALUE),
                            Zones.requireName(zone.asText(""))));
            return parts.admin().setZones(zones).thenApply(_ -> zones);
        });
    }

    public CompletableFuture<?> setReplicas(RoutingContext request) {
        return bodies.read(request, MAX_MEMBER_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            String named = QueryJson.tree(json).path("replicas").asText("");
            int count = (int) Numbers.whole("replicas", named, 0, Integer.MAX_VALUE);
            ClusterConfig.requireReplicas(count);
            return parts.admin().setReplicas(count).thenApply(_ -> Map.of("replicas", count));
        });
    }

    private static Member member(JsonNode object) {
        JsonNode host = object.path("host");
        if (!host.isTextual() || !Hosts.isValid(host.textValue())) {
            throw new Refusal(400, "host must be the server's name or address");
        }
        int id = (int) Numbers.whole("id", Numbers.text(object.path("id")), 0, Member.MAX_ID);
        String zone = object.hasNonNull("zone")
                ? Zones.requireName(object.path("zone").asText())
                : "";
        return new Member(id, host.textValue(), port(object, "http_port"), port(object, "peer_port"), zone);
    }

    private static int port(JsonNode object, String name) {
        return (int) Numbers.whole(name, Numbers.text(object.path(name)), 1, 65_535);
    }
}
