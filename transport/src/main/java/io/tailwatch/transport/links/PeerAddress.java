package io.tailwatch.transport.links;

import io.tailwatch.model.Hosts;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Where one server was last found. Dialling never waits for a lookup, so losing the name service costs nothing. */
final class PeerAddress {
    private final Member peer;
    private final boolean named;
    private final AtomicBoolean lookingUp = new AtomicBoolean();
    private volatile @Nullable InetAddress known;

    PeerAddress(Member peer) {
        this.peer = peer;
        named = !ListenAddress.isLiteral(peer.host());
        known = named ? null : InetAddress.ofLiteral(peer.host());
    }

    /** Null until the name has been found once. Also looks it up again, for the next time. */
    @Nullable
    SocketAddress forDialling() {
        if (named && lookingUp.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("lookup").start(this::lookUp);
        }
        InetAddress address = known;
        return address == null
                ? null
                : SocketAddress.inetSocketAddress(new InetSocketAddress(address, peer.peerPort()));
    }

    /** The JDK checks the certificate against the address's name. One that it cannot read gives way to the name that all have. */
    private InetAddress withNameForTls(InetAddress found) {
        String name =
                Hosts.isStandard(peer.host()) ? Hosts.withoutLastDot(peer.host()) : CertificateAuthority.SHARED_NAME;
        try {
            return name.equals(peer.host()) ? found : InetAddress.getByAddress(name, found.getAddress());
        } catch (UnknownHostException wrongLength) {
            throw new IllegalStateException(wrongLength);
        }
    }

    private void lookUp() {
        InetAddress found = ListenAddress.find(peer.host());
        if (found != null) {
            known = withNameForTls(found);
        }
        // A dead server is dialled many times a second.
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        lookingUp.set(false);
    }
}
