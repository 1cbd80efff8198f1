package io.tailwatch.server.standby;

import io.tailwatch.gateway.http.access.ServerPass;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.server.standby.Exchange.Request;
import io.tailwatch.transport.tls.AuthoritySockets;
import io.tailwatch.transport.tls.Credential;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which servers of one other cluster this server believes, and what it shows them. Thread-safe. */
public final class Envoy {
    /** This server's, as they are at each call. A cluster may have neither keys nor tokens. */
    public record Credentials(
            @Nullable KeyFiles keys, @Nullable TokenSource tokens, LongSupplier nowMillis) {}

    final String cluster;
    final List<URI> given;

    private final Credentials own;
    private final Map<List<X509Certificate>, AuthoritySockets> socketsByTrust = new ConcurrentHashMap<>();

    /** As release 0.5.0 does. */
    private volatile boolean knowsOnlyTokens;

    /** @param given the addresses that the operator named, and not a request or a reply */
    public Envoy(String cluster, List<String> given, Credentials own) {
        this.cluster = cluster;
        this.given = given.stream().map(URI::create).toList();
        this.own = own;
    }

    long nowMillis() {
        return own.nowMillis.getAsLong();
    }

    Exchange call(URI server, Request request) throws IOException {
        if (own.keys == null) {
            return Exchange.begin(server, request, null, given.contains(server) ? secretFor(request) : null);
        }
        KeyFiles.Loaded keys = own.keys.loaded();
        boolean withToken = knowsOnlyTokens;
        try {
            return call(server, request, keys, withToken);
        } catch (Exchange.Refused refused) {
            if (refused.status != 401 && !(withToken && refused.status == 403)) {
                throw refused;
            }
            Exchange exchange = call(server, request, keys, !withToken);
            knowsOnlyTokens = !withToken;
            return exchange;
        }
    }

    private Exchange call(URI server, Request request, KeyFiles.Loaded keys, boolean withToken) throws IOException {
        return Exchange.begin(
                server,
                request,
                socketsByTrust.computeIfAbsent(trustedAt(server, keys), AuthoritySockets::new),
                withToken ? secretFor(request) : ServerPass.issue(keys.own(), cluster, nowMillis()));
    }

    /** Release 0.5.0 shows only its public certificate if that names its host. Its issuer is never trusted. */
    private List<X509Certificate> trustedAt(URI server, KeyFiles.Loaded keys) {
        return Stream.concat(
                        keys.authorities().stream(),
                        keys.https().filter(_ -> given.contains(server)).map(Credential::certificate).stream())
                .toList();
    }

    private @Nullable String secretFor(Request request) {
        Right needed = request.body() == null ? Right.EXPORT : Right.ADMIN;
        return own.tokens == null ? null : own.tokens.get().secretWith(needed).orElse(null);
    }
}
