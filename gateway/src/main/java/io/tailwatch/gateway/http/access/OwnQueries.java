package io.tailwatch.gateway.http.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Query;
import io.vertx.ext.web.RoutingContext;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The queries that a token which only watches may add and end, as the live map does to show any vehicle. Their names say whose they
 * are, so no owner is stored, and such a token can take no id that another program will want.
 */
public final class OwnQueries {
    public static final String FEED = "map";
    private static final int OWNER_BYTES = 8;

    private OwnQueries() {}

    /** How the names of the caller's queries begin. Empty if it may change every query, or none. */
    public static Optional<String> prefixOf(RoutingContext request) {
        return Optional.ofNullable(Access.callerOf(request))
                .map(Access.Caller::token)
                .filter(token ->
                        token.rights().contains(Right.WATCH) && !token.rights().contains(Right.QUERY))
                .map(token -> Tokens.sha256(String.valueOf(token.name()).getBytes(UTF_8)))
                .map(owner -> FEED + "-" + HexFormat.of().formatHex(owner, 0, OWNER_BYTES) + "-");
    }

    /** In any other feed its results would reach someone else's subscribers. */
    public static void requireFeed(RoutingContext request, Query query) {
        if (prefixOf(request).isPresent() && !query.feed().equals(FEED)) {
            throw new Refusal(403, "only a token with the right 'query' may add to another feed than " + FEED);
        }
    }

    /** The time of a forgotten id becomes a floor for other callers. */
    public static void requireMayGiveTime(RoutingContext request) {
        if (prefixOf(request).isPresent()) {
            throw new Refusal(403, "as_of needs a token with the right 'query'");
        }
    }
}
