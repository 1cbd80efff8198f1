package io.tailwatch.server.standby;

import io.tailwatch.client.log.ClusterReader;
import io.tailwatch.client.log.Exchange;
import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.gateway.http.access.ServerPass;
import io.tailwatch.gateway.http.access.TokenPass;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.transport.tls.AuthoritySockets.PublicTrust;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Decides which servers of one other cluster this server believes, and what it shows them. Thread-safe. */
public final class OtherClusterTrust implements ClusterReader.Access {
    /** This server's, as they are at each call. A cluster may have neither keys nor tokens. */
    public record Credentials(
            @Nullable KeyFiles keys, @Nullable TokenSource tokens, LongSupplier nowMillis) {}

    final String cluster;
    final List<URI> given;

    private final Credentials own;

    /** As release 0.5.0 does. */
    private volatile boolean knowsOnlyTokens;

    /** @param given the addresses that the operator named, and not a request or a reply */
    public OtherClusterTrust(String cluster, List<String> given, Credentials own) {
        this.cluster = cluster;
        this.given = given.stream().map(URI::create).toList();
        this.own = own;
    }

    long nowMillis() {
        return own.nowMillis.getAsLong();
    }

    @Override
    public Exchange call(URI server, Request request) throws IOException {
        if (own.keys == null) {
            String secret = secretFor(request);
            // A given address may be a load balancer's, or lead to release 0.5.0.
            return begin(
                    server,
                    request,
                    null,
                    secret == null || given.contains(server)
                            ? secret
                            : TokenPass.issue(secret, cluster, server.toString(), nowMillis()));
        }
        KeyFiles keys = own.keys;
        boolean withToken = knowsOnlyTokens;
        try {
            return call(server, request, keys, withToken);
        } catch (Exchange.Refused refused) {
            if (refused.status() != 401 && !(withToken && refused.status() == 403)) {
                throw refused;
            }
            try {
                Exchange exchange = call(server, request, keys, !withToken);
                knowsOnlyTokens = !withToken;
                return exchange;
            } catch (Exchange.Silence _) {
                throw refused;
            }
        }
    }

    private Exchange call(URI server, Request request, KeyFiles files, boolean withToken) throws IOException {
        KeyFiles.Loaded keys = files.loaded();
        return begin(
                server,
                request,
                files.sockets(publicTrustAt(server, keys)),
                withToken ? secretFor(request) : ServerPass.issue(keys.own(), cluster, nowMillis()));
    }

    private static Exchange begin(URI server, Request request, @Nullable SSLSocketFactory tls, @Nullable String bearer)
            throws IOException {
        if ("https".equalsIgnoreCase(server.getScheme()) == (tls == null)) {
            throw new Exchange.Silence(server + " is not called: both clusters must use TLS, or neither");
        }
        try {
            return Exchange.begin(
                    server,
                    server,
                    request,
                    tls,
                    bearer == null ? Map.of() : Map.of("Authorization", "Bearer " + bearer));
        } catch (SSLException e) {
            String cause = e.getCause() instanceof CertificateException
                    ? " shows no valid certificate of an authority in this cluster's ca.pem"
                            + " (or, at an address given to init, one for that host from the chain in https.pem): "
                    : " fails at TLS: ";
            throw new IOException(server + cause + e.getMessage(), e);
        }
    }

    /** Release 0.5.0 shows only its public certificate if that names its host. Anyone can get one for a host of their own. */
    private @Nullable PublicTrust publicTrustAt(URI server, KeyFiles.Loaded keys) {
        return keys.https()
                .filter(_ -> given.contains(server) && server.getHost() != null)
                .map(https -> new PublicTrust(https.chain(), server.getHost().replaceAll("[\\[\\]]", "")))
                .orElse(null);
    }

    private @Nullable String secretFor(Request request) {
        Right needed = request.body() == null ? Right.EXPORT : Right.ADMIN;
        return own.tokens == null ? null : own.tokens.get().secretWith(needed).orElse(null);
    }
}
