package io.tailwatch.transport.links;

import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Member;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

    private void lookUp() {
        InetAddress found = ListenAddress.find(peer.host());
        if (found != null) {
            known = found;
        }
        // A dead server is dialled many times a second.
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        lookingUp.set(false);
    }
}
