package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.model.wire.ApiNames;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says which sites' pages may call this server. With tokens any may, since a browser sends a token only for a page that
 * has it. Without, only a map that another member served may, for when that one dies.
 */
public record OtherOrigins(GatewayParts parts) {
    /** People type localhost for 127.0.0.1. */
    List<String> ofMembers() {
        return parts.liveness().members().stream()
                .map(member -> member.origin(parts.keys() != null))
                .flatMap(url -> Stream.of(url, url.replace("//127.0.0.1:", "//localhost:")))
                .distinct()
                .toList();
    }

    static boolean sent(RoutingContext request) {
        return request.response().headers().contains("Access-Control-Allow-Origin");
    }

    public void admit(RoutingContext request) {
        String origin = request.request().getHeader(Headers.ORIGIN);
        if (origin != null && (parts.tokens() != null || ofMembers().contains(origin))) {
            request.response()
                    .putHeader("Access-Control-Allow-Origin", origin)
                    .putHeader("Vary", "Origin")
                    .putHeader(
                            "Access-Control-Expose-Headers",
                            String.join(
                                    ", ",
                                    ApiNames.ADDED_VERSION_HEADER,
                                    ApiNames.RIDER_HEADER,
                                    ApiNames.RIDER_NAME_HEADER,
                                    ApiNames.FIRST_TICK_HEADER));
        }
        if (request.request().method().equals(HttpMethod.OPTIONS) && sent(request)) {
            request.response()
                    .putHeader("Access-Control-Allow-Methods", "PUT, DELETE")
                    // No header opens anything but the token, so a page's libraries may add what they like.
                    .putHeader(
                            "Access-Control-Allow-Headers",
                            String.join(",", request.request().headers().getAll("Access-Control-Request-Headers")))
                    .putHeader("Access-Control-Max-Age", "600")
                    .setStatusCode(204)
                    .end();
        } else {
            request.next();
        }
    }
}
