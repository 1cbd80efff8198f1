package io.tailwatch.gateway.http.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.queries.QueryJson;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.ReplySource;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.roads.RoadGraph;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes an operator's order to a standby, and a standby's requests to the cluster that it follows. */
public final class SwitchRoutes {
    private static final int MAX_BYTES = 512 << 10;
    private static final int MAX_ID_CHARS = 128;
    private static final int MAX_URL_CHARS = 300;
    private static final int EDGES_AT_ONCE = 1 << 14;

    private final GatewayParts parts;
    private final Bodies bodies;

    public SwitchRoutes(GatewayParts parts, Bodies bodies) {
        this.parts = parts;
        this.bodies = bodies;
    }

    public CompletableFuture<?> order(RoutingContext request) {
        return bodies.read(request, MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            JsonNode body = QueryJson.tree(json);
            if (flag(body, "force") || flag(body, "allow_force")) {
                throw new Refusal(400, Switch.NO_FORCE);
            }
            return parts.admin()
                    .advance(new Switch.Order(
                            id(body, "cluster"),
                            flag(body, "only_follow"),
                            flag(body, "release"),
                            flag(body, "drop_off_map")));
        });
    }

    public CompletableFuture<?> claim(RoutingContext request) {
        return bodies.read(request, MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            JsonNode body = QueryJson.tree(json);
            if (flag(body, "only_follows") || body.hasNonNull("forced")) {
                throw new Refusal(400, "a standby of release 0.5.0 cannot follow this release: upgrade it");
            }
            return parts.admin()
                    .answer(new Switch.Claim(
                            id(body, "cluster"), id(body, "successor"), urls(body), tick(body, "confirms")))
                    .thenApply(Switch.Limit::new);
        });
    }

    public void edges(RoutingContext request) {
        RoadGraph graph = parts.roads().graph();
        ReplySource.of(parts).nameIn(request.response());
        write(
                request.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "application/octet-stream")
                        .setChunked(true),
                graph,
                0);
    }

    /** Each piece waits for the one before it, so a country's edges take no more memory than a town's. */
    private static void write(HttpServerResponse response, RoadGraph graph, int from) {
        int until = Math.min(from + EDGES_AT_ONCE, graph.edgeCount());
        Buffer ids = Buffer.buffer((until - from) * Integer.BYTES);
        for (int edge = from; edge < until; edge++) {
            ids.appendIntLE(graph.edgeId(edge));
        }
        if (until == graph.edgeCount()) {
            response.end(ids);
        } else {
            Context context = Objects.requireNonNull(Vertx.currentContext());
            response.write(ids).onSuccess(_ -> context.runOnContext(_ -> write(response, graph, until)));
        }
    }

    private List<String> urls(JsonNode body) {
        List<String> urls = body.path("urls")
                .valueStream()
                .limit(Switch.URLS_KEPT)
                .map(this::url)
                .toList();
        if (urls.isEmpty()) {
            throw new Refusal(400, "urls must list the standby's servers");
        }
        return urls;
    }

    private static String id(JsonNode body, String field) {
        JsonNode id = body.path(field);
        if (!id.isTextual() || id.textValue().isEmpty() || id.textValue().length() > MAX_ID_CHARS) {
            throw new Refusal(400, field + " must be a cluster's id");
        }
        return id.textValue();
    }

    private static @Nullable Long tick(JsonNode body, String field) {
        return body.hasNonNull(field) ? Numbers.tick(field, Numbers.text(body.path(field))) : null;
    }

    private static boolean flag(JsonNode body, String field) {
        return body.hasNonNull(field) && Numbers.flag(field, body.path(field).asText());
    }

    private String url(JsonNode text) {
        String scheme = parts.keys() == null ? "http" : "https";
        try {
            String bare = Hosts.of(new URI(text.asText()))
                    .map(at -> scheme + "://" + Hosts.inUrl(at.host()) + ":" + at.port())
                    .orElseThrow(() -> new URISyntaxException(text.asText(), "it has no host"));
            if (bare.equals(text.asText()) && bare.length() <= MAX_URL_CHARS) {
                return bare;
            }
        } catch (URISyntaxException _) {
            // Refused below.
        }
        throw new Refusal(400, "urls must be like " + scheme + "://alpha:7400");
    }
}
