package io.tailwatch.gateway.http.access;

import io.tailwatch.gateway.http.access.QueryTokens.Grant;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Parameters;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.transport.tls.KeyFiles;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides who may make a request. In a cluster without tokens everyone may. */
public final class Access {
    /** With a grant, the caller holds only that query's token, and this is the token that gave it out. */
    public record Caller(Tokens.Token token, @Nullable Grant grant) {}

    /** With no right, any token of the file will do. */
    private record Need(@Nullable Right right, boolean takesGrant) {
        boolean isMetBy(List<Right> rights) {
            return right == null || rights.contains(right) || (right == Right.WATCH && rights.contains(Right.QUERY));
        }
    }

    /** @param authority behind the caller's certificate, if that is another cluster's server */
    private record Pass(Caller caller, Need need, @Nullable X509Certificate authority) {}

    /** As the audit log names them. */
    private static final Caller OTHER_CLUSTER = new Caller(new Tokens.Token("+cluster", "", List.of()), null);

    /** How often {@link #review} is due. */
    public static final Duration REVIEW = Duration.ofMillis(250);

    static final String CALLER = "caller";
    private static final String BEARER = "Bearer ";
    private static final long DEFAULT_SECONDS = 900;
    private static final long MAX_SECONDS = 4 * 3600;
    private static final Pattern ORIGIN = Pattern.compile("[a-z][a-z0-9+.-]{0,31}://[a-z0-9.:\\[\\]-]{1,260}");

    private final GatewayParts parts;
    private final AuditLog audit;
    private final Map<RoutingContext, Pass> unfinished = new ConcurrentHashMap<>();

    public Access(GatewayParts parts, AuditLog audit) {
        this.parts = parts;
        this.audit = audit;
    }

    public static @Nullable Caller callerOf(RoutingContext request) {
        return request.get(CALLER);
    }

    public static @Nullable Grant grantOf(RoutingContext request) {
        Caller caller = callerOf(request);
        return caller == null ? null : caller.grant();
    }

    public Handler<RoutingContext> with(Right right, Handler<RoutingContext> handler) {
        return guarded(new Need(right, false), handler);
    }

    public Handler<RoutingContext> withAnyRight(Handler<RoutingContext> handler) {
        return guarded(new Need(null, false), handler);
    }

    /** For a change of the query that the request names. The handler must call {@link OwnQueries#requireFeed} for one that it adds. */
    public Handler<RoutingContext> toChangeAQuery(Handler<RoutingContext> handler) {
        return with(Right.WATCH, request -> {
            OwnQueries.prefixOf(request).ifPresent(prefix -> {
                String name = NamedQuery.of(request).id().name();
                if (name == null || !name.startsWith(prefix)) {
                    throw forbidden(
                            request,
                            "this needs a token with the right 'query', unless the query's name begins with " + prefix);
                }
            });
            handler.handle(request);
        });
    }

    /** The handler must keep a caller with a {@link #grantOf grant} to what that allows. */
    public Handler<RoutingContext> withQueryTokenOr(Right right, Handler<RoutingContext> handler) {
        return guarded(new Need(right, true), handler);
    }

    /** Also lets in the servers of another cluster with this one's authority. */
    public Handler<RoutingContext> withServerPassOr(Right right, Handler<RoutingContext> handler) {
        return parts.keys() == null
                ? withTokenOrItsPass(right, handler)
                : withServerPass(handler, with(right, handler));
    }

    /** Only those servers. A cluster without TLS cannot tell them, so there the right must do. */
    public Handler<RoutingContext> withServerPass(Right withoutTls, Handler<RoutingContext> handler) {
        return parts.keys() == null
                ? withTokenOrItsPass(withoutTls, handler)
                : withServerPass(handler, withAnyRight(request -> {
                    throw forbidden(request, "only another cluster's server may do this, from release 0.6.0 on");
                }));
    }

    private Handler<RoutingContext> withTokenOrItsPass(Right right, Handler<RoutingContext> handler) {
        return guarded(new Need(right, false), this::identifyByPassOrToken, handler);
    }

    private Caller identifyByPassOrToken(HttpServerRequest request, Tokens tokens) {
        String text = bearerOf(request);
        if (text == null || !ServerPass.isOne(text) || tokens.find(text).isPresent()) {
            return identify(request, tokens);
        }
        // Only the majority's time can tell whether it has expired.
        Refusal.requireMajority(parts.liveness());
        List<String> ownUrls = parts.liveness().members().stream()
                .map(member -> member.url(false))
                .toList();
        return new Caller(
                TokenPass.verify(
                        text,
                        tokens,
                        parts.config().clusterId(),
                        ownUrls,
                        parts.liveness().nowMillis()),
                null);
    }

    private Handler<RoutingContext> withServerPass(Handler<RoutingContext> handler, Handler<RoutingContext> otherwise) {
        KeyFiles keys = parts.keys();
        return request -> {
            String text = bearerOf(request.request());
            if (keys == null || text == null || !ServerPass.isOne(text)) {
                otherwise.handle(request);
                return;
            }
            // Only the majority's time can tell whether it has expired.
            Refusal.requireMajority(parts.liveness());
            X509Certificate authority = ServerPass.verify(
                    text,
                    keys.loaded().authorities(),
                    parts.config().clusterId(),
                    parts.liveness().nowMillis());
            request.put(CALLER, OTHER_CLUSTER);
            letIn(request, new Pass(OTHER_CLUSTER, new Need(null, false), authority), handler);
        };
    }

    /** Breaks off every unfinished request that would not be let in now, as a stream whose token has gone or expired. */
    public void review() {
        TokenSource source = parts.tokens();
        if (source == null) {
            return;
        }
        Tokens tokens = source.get();
        boolean outage = source.outage().isPresent();
        long now = parts.liveness().nowMillis();
        unfinished.forEach((request, pass) -> {
            Grant grant = pass.caller().grant();
            boolean ended = pass.authority() != null
                    ? !Objects.requireNonNull(parts.keys())
                            .loaded()
                            .authorities()
                            .contains(pass.authority())
                    : outage || (grant != null && grant.millisLeftAt(now) <= 0) || !stillAllows(tokens, pass);
            if (ended) {
                Connections.breakOff(request.request().connection());
            }
        });
    }

    private static boolean stillAllows(Tokens tokens, Pass pass) {
        Caller caller = pass.caller();
        for (Tokens.Token token : tokens.tokens()) {
            if (token.secret().equals(caller.token().secret())) {
                return lack(new Caller(token, caller.grant()), pass.need()) == null;
            }
        }
        return false;
    }

    private Handler<RoutingContext> guarded(Need need, Handler<RoutingContext> handler) {
        return guarded(need, this::identify, handler);
    }

    private Handler<RoutingContext> guarded(
            Need need, BiFunction<HttpServerRequest, Tokens, Caller> identify, Handler<RoutingContext> handler) {
        TokenSource tokens = parts.tokens();
        if (tokens == null) {
            return handler;
        }
        return request -> {
            requireKnown(tokens);
            Caller caller = identify.apply(request.request(), tokens.get());
            request.put(CALLER, caller);
            if (caller.grant() != null) {
                admit(request, caller.grant());
            }
            require(request, caller, need);
            letIn(request, new Pass(caller, need, null), handler);
        };
    }

    private void letIn(RoutingContext request, Pass pass, Handler<RoutingContext> handler) {
        unfinished.put(request, pass);
        request.addEndHandler(_ -> unfinished.remove(request));
        handler.handle(request);
    }

    /** 503 and not 401, so that clients go to another server. */
    public static void requireKnown(@Nullable TokenSource tokens) {
        Optional.ofNullable(tokens).flatMap(TokenSource::outage).ifPresent(cause -> {
            throw new Refusal(503, cause);
        });
    }

    private void require(RoutingContext request, Caller caller, Need need) {
        String lack = lack(caller, need);
        if (lack != null) {
            throw forbidden(request, lack);
        }
    }

    static void requireRight(Tokens.Token token, Right right) {
        String lack = lack(new Caller(token, null), new Need(right, false));
        if (lack != null) {
            throw new Refusal(403, lack);
        }
    }

    /** Why the caller may not, or null if it may. A query's token has no right that the token behind it lacks. */
    private static @Nullable String lack(Caller caller, Need need) {
        Grant grant = caller.grant();
        if (grant != null && !need.takesGrant()) {
            return "a token for one query reads only its results";
        }
        if (grant != null && need.right() == Right.VEHICLES && !grant.paths()) {
            return "this token reads no paths; one with the right 'vehicles' must ask for it with paths=true";
        }
        if (need.isMetBy(caller.token().rights())) {
            return null;
        }
        Right right = Objects.requireNonNull(need.right());
        return "this needs a token with the right " + (right == Right.WATCH ? "'query' or '" : "'") + right.label()
                + "'";
    }

    static @Nullable String bearerOf(HttpServerRequest request) {
        String header = Objects.requireNonNullElse(request.getHeader(Headers.AUTHORIZATION), "");
        return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : null;
    }

    private Caller identify(HttpServerRequest request, Tokens tokens) {
        String bearer = bearerOf(request);
        boolean inHeader = bearer != null;
        String text = inHeader ? bearer : request.getParam(Parameters.TOKEN_PARAMETER);
        if (inHeader && !request.getParam(Parameters.TOKEN_PARAMETER, text).equals(text)) {
            throw new Refusal(
                    400, "Authorization and " + Parameters.TOKEN_PARAMETER + " have different tokens; send one");
        }
        if (text == null) {
            throw noToken();
        }
        return tokens.find(text)
                .filter(_ -> inHeader)
                .map(token -> new Caller(token, null))
                .or(() -> new QueryTokens(tokens, parts.config().clusterId())
                        .verify(text)
                        .map(signed -> new Caller(signed.issuer(), signed.grant())))
                .orElseThrow(() -> new Refusal(
                        401,
                        inHeader
                                ? "the token is not one of this cluster's"
                                : Parameters.TOKEN_PARAMETER + " takes only a token for one query"));
    }

    static Refusal noToken() {
        return new Refusal(401, "this needs a token: send Authorization: Bearer TOKEN");
    }

    private void admit(RoutingContext request, Grant grant) {
        String origin = request.request().getHeader(Headers.ORIGIN);
        // Only the majority's time can tell whether it has expired.
        Refusal.requireMajority(parts.liveness());
        if (grant.millisLeftAt(parts.liveness().nowMillis()) <= 0) {
            throw new Refusal(401, "the token has expired; ask for a new one");
        }
        if (origin != null && grant.origin() != null && !origin.equals(grant.origin())) {
            throw forbidden(request, "this token was not made for pages of " + Numbers.quote(origin));
        }
    }

    private Refusal forbidden(RoutingContext request, String message) {
        audit.note(request, 403);
        return new Refusal(403, message);
    }

    /** Gives out a token for the query that the request names. */
    public CompletableFuture<?> issue(RoutingContext request, Supplier<CompletableFuture<Void>> syncQueries) {
        NamedQuery named = NamedQuery.of(request);
        long seconds = Numbers.whole(
                "seconds", request.request().getParam("seconds", Long.toString(DEFAULT_SECONDS)), 1, MAX_SECONDS);
        String origin = request.request().getParam("origin");
        if (origin != null && !ORIGIN.matcher(origin).matches()) {
            throw new Refusal(400, "origin must be like https://app.example, in lower case and with no path");
        }
        Caller caller = callerOf(request);
        TokenSource tokens = parts.tokens();
        if (caller == null || tokens == null) {
            throw new Refusal(400, "this cluster has no tokens, so it can give out none");
        }
        boolean paths = asksForPaths(request);
        if (paths) {
            require(request, caller, new Need(Right.VEHICLES, false));
        }
        return syncQueries.get().thenApply(_ -> {
            StandingQuery query = named.only(parts.book());
            AuditLog.concerns(request, List.of(query.query()));
            Grant grant = Grant.of(query, Math.ceilDiv(parts.liveness().nowMillis(), 1000) + seconds, origin, paths);
            return Map.of(
                    "token",
                    new QueryTokens(tokens.get(), parts.config().clusterId()).issue(caller.token(), grant),
                    "expires_ms",
                    grant.exp() * 1000);
        });
    }

    /** Of a request for a phone's token. */
    public static boolean asksForPaths(RoutingContext request) {
        return Numbers.flag("paths", request.request().getParam("paths"));
    }
}
