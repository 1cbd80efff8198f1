package io.tailwatch.transport.links;

import io.tailwatch.transport.tls.Pem;
import io.vertx.core.Future;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Keeps a connection open only while its peer's authority is trusted. TLS checks that just once. Network thread only. */
final class PeerCertificates {
    private final Map<Connection, X509Certificate> open = new HashMap<>();

    /** Null until they change. */
    private @Nullable List<X509Certificate> authorities;

    /** Closes the socket instead if its authority was dropped while its handshake was under way. */
    Future<Connection> admit(NetSocket socket, Supplier<Connection> opener) {
        if (!socket.isSsl()) {
            return Future.succeededFuture(opener.get());
        }
        try {
            var peer = (X509Certificate) socket.peerCertificates().getFirst();
            if (!isTrusted(peer)) {
                throw new SSLPeerUnverifiedException("its authority has been dropped");
            }
            Connection connection = opener.get();
            open.put(connection, peer);
            var _ = ((NetSocketInternal) socket)
                    .channelHandlerContext()
                    .channel()
                    .closeFuture()
                    .addListener(_ -> open.remove(connection));
            return Future.succeededFuture(connection);
        } catch (SSLPeerUnverifiedException e) {
            var _ = socket.close();
            return Future.failedFuture(e);
        }
    }

    void trustOnly(List<X509Certificate> current) {
        authorities = current;
        open.entrySet().stream()
                .filter(one -> !isTrusted(one.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(Connection::close);
    }

    private boolean isTrusted(X509Certificate peer) {
        return authorities == null || authorities.stream().anyMatch(authority -> Pem.isSignedBy(peer, authority));
    }
}
