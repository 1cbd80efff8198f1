package io.tailwatch.gateway.http.request;

import io.vertx.core.Handler;
import io.vertx.core.MultiMap;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a parameter that a route does not read, since to ignore it would answer another question than was asked. It
 * leaves each parameter and header that is read with one value, or none if it was empty.
 */
public record Parameters(List<String> known) implements Handler<RoutingContext> {
    /** For browsers' EventSource, which can send no header. Only a query's token is taken from a URL. */
    public static final String TOKEN_PARAMETER = "access_token";

    /** What browsers' libraries add to get past caches and proxies. */
    private static final Pattern HARMLESS = Pattern.compile(
            "_.*|[0-9.]+|[rtv]|ts|cb|timestamp|rand(om)?|nonce|no[-_]?cache|cache[-_]?bust(er)?|evs_preamble",
            Pattern.CASE_INSENSITIVE);

    private static final List<CharSequence> HEADERS =
            List.of(Headers.AUTHORIZATION, Headers.CONTENT_ENCODING, LastEventId.HEADER);

    public static Parameters of(String... known) {
        return new Parameters(List.of(known));
    }

    @Override
    public void handle(RoutingContext request) {
        if (request.request().query() != null) {
            request.queryParams().names().forEach(this::require);
            known.forEach(name -> settle(request.request().params(), name));
            settle(request.request().params(), TOKEN_PARAMETER);
        }
        HEADERS.forEach(name -> settle(request.request().headers(), name));
        request.next();
    }

    /** What all that are not empty agree on. The refusal quotes none, since they may be secrets. */
    static Optional<String> theValue(String name, List<? extends @Nullable String> given) {
        List<String> values = given.stream()
                .<String>flatMap(Stream::ofNullable)
                .filter(value -> !value.isEmpty())
                .distinct()
                .toList();
        if (values.size() > 1) {
            throw new Refusal(400, name + " is given twice, with different values");
        }
        return values.stream().findFirst();
    }

    private static void settle(MultiMap given, CharSequence name) {
        List<String> values = given.getAll(name);
        if (values.size() > 1 || values.contains("")) {
            theValue(name.toString(), values)
                    .ifPresentOrElse(value -> given.set(name, value), () -> given.remove(name));
        }
    }

    private void require(String name) {
        if (known.stream().noneMatch(name::equalsIgnoreCase)
                && !name.equals(TOKEN_PARAMETER)
                && !HARMLESS.matcher(name).matches()) {
            String taken = known.isEmpty() ? "none" : String.join(", ", known);
            throw new Refusal(400, "unknown parameter " + Numbers.quote(name) + "; this request takes " + taken);
        }
    }
}
