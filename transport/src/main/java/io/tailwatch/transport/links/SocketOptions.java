package io.tailwatch.transport.links;

import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SSLOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.TCPSSLOptions;
import java.net.InetAddress;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The settings of sockets between servers. */
final class SocketOptions {
    /** TCP itself repeats a lost SYN only after a second, so dialling afresh notices a healed network sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 400;
    /** Ends a single connection that is black-holed while heartbeats still flow on another. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3000;
    /** Allows for a cold JVM on a busy machine. */
    private static final int TLS_TIMEOUT_MILLIS = 3000;

    private static final Set<String> PROTOCOLS = Set.of("TLSv1.3");

    private SocketOptions() {}

    static NetServerOptions listening(InetAddress own, int port, @Nullable Keys keys) {
        var options = new NetServerOptions().setHost(own.getHostAddress()).setPort(port);
        configure(options, keys);
        return keys == null ? options : options.setClientAuth(ClientAuth.REQUIRED);
    }

    static NetClientOptions dialling(InetAddress own, @Nullable Keys keys) {
        var options = new NetClientOptions()
                .setLocalAddress(own.isAnyLocalAddress() ? null : own.getHostAddress())
                .setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        configure(options, keys);
        return keys == null ? options : options.setHostnameVerificationAlgorithm("HTTPS");
    }

    static ServerSSLOptions listeningWith(KeyFiles.Loaded keys) {
        return secure(new ServerSSLOptions().setClientAuth(ClientAuth.REQUIRED), keys);
    }

    static ClientSSLOptions diallingWith(KeyFiles.Loaded keys) {
        return secure(new ClientSSLOptions().setHostnameVerificationAlgorithm("HTTPS"), keys);
    }

    private static <T extends SSLOptions> T secure(T options, KeyFiles.Loaded keys) {
        options.setEnabledSecureTransportProtocols(PROTOCOLS)
                .setSslHandshakeTimeout(TLS_TIMEOUT_MILLIS)
                .setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS)
                .setTrustOptions(keys.trust())
                .setKeyCertOptions(keys.own().options());
        return options;
    }

    private static void configure(TCPSSLOptions options, @Nullable Keys keys) {
        // No lingering: a request given up on must not be delivered when a partition heals minutes later.
        options.setTcpNoDelay(true).setSoLinger(0).setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS);
        if (keys != null) {
            options.setSsl(true)
                    .setSslEngineOptions(Keys.engine())
                    .setEnabledSecureTransportProtocols(PROTOCOLS)
                    .setSslHandshakeTimeout(TLS_TIMEOUT_MILLIS)
                    .setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS)
                    .setTrustOptions(
                            new PemTrustOptions().addCertPath(keys.caCert().toString()))
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertPath(keys.cert().toString())
                            .setKeyPath(keys.key().toString()));
        }
    }
}
