package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.TlsCredential;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the certificate for each handshake with a client, from the files as they are now. A public one goes to those
 * who call a name that it has, and to all if it has the server's host. Others get the cluster's own, as do those who
 * call the name that only it has.
 */
public final class HttpsCertificates extends X509ExtendedKeyManager {
    private final KeyFiles keys;
    private final Supplier<String> host;

    /** By serial number and chain. A handshake asks for the key after it has chosen, so replaced ones stay: a few kB a renewal. */
    private final Map<String, TlsCredential> chosen = new ConcurrentHashMap<>();

    /** @param host the one that clients call, which need not be where the server listens */
    public HttpsCertificates(KeyFiles keys, Supplier<String> host) {
        this.keys = keys;
        this.host = host;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal @Nullable [] issuers, SSLEngine engine) {
        KeyFiles.Loaded now = keys.loaded();
        TlsCredential credential = now.https()
                .filter(_ -> namesCalled(engine).noneMatch(CertificateAuthority.SHARED_NAME::equals))
                .filter(https -> https.covers(host.get()) || namesCalled(engine).anyMatch(https::covers))
                .orElse(now.own());
        if (!keyType.equals(credential.key().getAlgorithm())) {
            return null;
        }
        String alias = credential.certificate().getSerialNumber().toString(16) + "-"
                + credential.chain().hashCode();
        chosen.put(alias, credential);
        return alias;
    }

    private static Stream<String> namesCalled(SSLEngine engine) {
        return engine.getHandshakeSession() instanceof ExtendedSSLSession session
                ? session.getRequestedServerNames().stream().map(name -> new String(name.getEncoded(), UTF_8))
                : Stream.empty();
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return Objects.requireNonNull(chosen.get(alias)).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return Objects.requireNonNull(chosen.get(alias)).key();
    }

    // The rest is for clients and for blocking sockets.

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        return null;
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return null;
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }
}
