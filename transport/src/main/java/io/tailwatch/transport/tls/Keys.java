package io.tailwatch.transport.tls;

import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SSLEngineOptions;
import java.nio.file.Path;

/**
 * A server's identity for mutual TLS, as PEM files.
 *
 * @param caCert the cluster's authority, which signed every server's certificate
 * @param key the private key of {@code cert}, in PKCS #8
 */
public record Keys(Path caCert, Path cert, Path key) {
    /** The native engine is quicker, but cannot be loaded from a folder that is mounted noexec. */
    public static SSLEngineOptions engine() {
        return OpenSSLEngineOptions.isAvailable() ? new OpenSSLEngineOptions() : new JdkSSLEngineOptions();
    }
}
