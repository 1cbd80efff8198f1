package io.tailwatch.gateway.http;

import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses a parameter that a route does not read, since to ignore it would answer another question than was asked. */
record Parameters(List<String> known) implements Handler<RoutingContext> {
    /** What browsers' libraries add to get past caches and proxies. */
    private static final Pattern HARMLESS = Pattern.compile(
            "_.*|[0-9.]+|[rtv]|ts|cb|timestamp|rand(om)?|nonce|no[-_]?cache|cache[-_]?bust(er)?|evs_preamble",
            Pattern.CASE_INSENSITIVE);

    static Parameters of(String... known) {
        return new Parameters(List.of(known));
    }

    @Override
    public void handle(RoutingContext request) {
        if (request.request().query() != null) {
            request.queryParams().names().forEach(this::require);
        }
        request.next();
    }

    private void require(String name) {
        if (known.stream().noneMatch(name::equalsIgnoreCase)
                && !name.equals(Access.TOKEN_PARAMETER)
                && !HARMLESS.matcher(name).matches()) {
            String taken = known.isEmpty() ? "none" : String.join(", ", known);
            throw new Refusal(400, "unknown parameter " + Numbers.quote(name) + "; this request takes " + taken);
        }
    }
}
