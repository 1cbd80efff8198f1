package io.tailwatch.gateway.http.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.queries.QueryJson;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.Switch;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes an operator's order to a standby, and a standby's claim or grant to the cluster that it follows. */
public final class SwitchRoutes {
    private static final int MAX_BYTES = 512 << 10;
    private static final int MAX_ID_CHARS = 128;
    private static final int MAX_URL_CHARS = 300;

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
            return parts.admin()
                    .advance(new Switch.Order(
                            id(body, "cluster"),
                            flag(body, "force"),
                            flag(body, "only_follow"),
                            flag(body, "allow_force"),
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

    public CompletableFuture<?> grant(RoutingContext request) {
        return bodies.read(request, MAX_BYTES, (json, _) -> {
            Refusal.requireMajority(parts.liveness());
            JsonNode body = QueryJson.tree(json);
            if (body.hasNonNull("through") && !flag(body, "enlists")) {
                AuditLog.markAsPoll(request);
            }
            return parts.admin()
                    .accept(new Switch.Grant(
                            id(body, "cluster"),
                            id(body, "standby"),
                            urls(body),
                            Numbers.whole("number", Numbers.text(body.path("number")), 0, Long.MAX_VALUE),
                            tick(body, "through"),
                            flag(body, "enlists"),
                            body.hasNonNull("copied")
                                    ? Numbers.whole("copied", Numbers.text(body.path("copied")), 0, Long.MAX_VALUE)
                                    : 0));
        });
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
