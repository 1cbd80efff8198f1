package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Guards a server that has no tokens. Listening on loopback keeps out other machines, but not the pages in its
 * operator's browser: they can send requests from their own origin, or point a name of theirs at 127.0.0.1.
 */
public final class LocalOnly {
    private static final Pattern LOOPBACK =
            Pattern.compile("([a-z0-9.-]+\\.)?localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1]", Pattern.CASE_INSENSITIVE);

    private final String ownHost;

    public LocalOnly(String ownHost) {
        this.ownHost = ownHost;
    }

    public void check(RoutingContext context) {
        HttpServerRequest request = context.request();
        HostAndPort asked = request.authority();
        if (asked != null
                && !asked.host().equalsIgnoreCase(ownHost)
                && !LOOPBACK.matcher(asked.host()).matches()) {
            throw new Refusal(
                    403,
                    "a server without tokens answers only to this machine's own names, not to the Host "
                            + Numbers.quote(asked.host()));
        }
        if (isFromAnotherSite(request) && !OtherOrigins.sent(context)) {
            throw new Refusal(403, "a server without tokens takes no request from a page of another site");
        }
        context.next();
    }

    /** Browsers name the origin of all but a plain GET, and say of that only whether it is ours. Links are harmless. */
    private static boolean isFromAnotherSite(HttpServerRequest request) {
        String origin = request.getHeader("Origin");
        if (origin != null) {
            return !origin.replaceFirst("^https?://", "").equalsIgnoreCase(request.getHeader("Host"));
        }
        String site = request.getHeader("Sec-Fetch-Site");
        return site != null
                && !List.of("same-origin", "none").contains(site)
                && !"navigate".equals(request.getHeader("Sec-Fetch-Mode"));
    }
}
