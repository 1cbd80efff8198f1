package io.tailwatch.client;

import io.tailwatch.client.log.ClusterReader;
import io.tailwatch.client.log.Exchange;
import java.io.IOException;
import java.net.URI;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Calls servers with a client's CA and token. Thread-safe. */
final class TokenAccess implements ClusterReader.Access {
    private final Targets targets = new Targets();
    private final @Nullable String cluster;
    private final SSLSocketFactory sockets;
    private volatile @Nullable String token;

    TokenAccess(ClientOptions options) {
        cluster = options.cluster();
        sockets = ServerTrust.context(options.caCert(), targets).getSocketFactory();
        token = options.token();
    }

    void useToken(String next) {
        token = next;
    }

    @Override
    public Exchange call(URI server, Exchange.Request request) throws IOException {
        return Exchange.begin(server, targets.of(server), request, sockets, Http.headers(token, cluster));
    }
}
