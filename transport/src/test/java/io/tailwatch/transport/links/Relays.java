package io.tailwatch.transport.links;

import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Loopback relays between servers that can lose everything in a direction without closing anything. */
public final class Relays implements AutoCloseable {
    private record Direction(int from, int to) {}

    private final Set<Direction> cut = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Duration> delays = new ConcurrentHashMap<>();
    private final Map<Integer, Member> redirected = new ConcurrentHashMap<>();
    private final List<AutoCloseable> sockets = new CopyOnWriteArrayList<>();

    /** The configuration for one server, in which every other is behind a relay. */
    public ClusterConfig seenBy(int server, ClusterConfig config) {
        List<Member> members = config.members().stream()
                .map(member -> member.id() == server ? member : relay(server, member))
                .toList();
        return new ClusterConfig(
                config.format(),
                config.clusterId(),
                members,
                config.shards(),
                config.window(),
                config.schedule(),
                config.partition());
    }

    public void cut(int from, int to) {
        cut.add(new Direction(from, to));
    }

    /** New connections to that server go to this address. */
    public void redirect(Member server) {
        redirected.put(server.id(), server);
    }

    /** Everything to and from that server takes at least this long each way. */
    public void slow(int server, Duration delay) {
        delays.put(server, delay);
    }

    /** Connections that have lost bytes stay dead, so only new ones help. */
    public void heal() {
        cut.clear();
    }

    @Override
    public void close() {
        sockets.forEach(Relays::closeQuietly);
    }

    private Member relay(int caller, Member target) {
        try {
            var listener = new ServerSocket(LocalNetworks.freePort(), 50, InetAddress.getLoopbackAddress());
            sockets.add(listener);
            Thread.startVirtualThread(() -> {
                while (!listener.isClosed()) {
                    connect(listener, caller, target);
                }
            });
            return new Member(target.id(), target.host(), target.httpPort(), listener.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void connect(ServerSocket listener, int caller, Member target) {
        var far = new Socket();
        try {
            Socket near = listener.accept();
            sockets.addAll(List.of(near, far));
            Thread.startVirtualThread(() -> {
                try (near;
                        far) {
                    int port = redirected.getOrDefault(target.id(), target).peerPort();
                    far.connect(new java.net.InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                    Thread.startVirtualThread(() -> pump(far, near, new Direction(target.id(), caller)));
                    pump(near, far, new Direction(caller, target.id()));
                } catch (IOException _) {
                    // The target is not listening, which the caller sees as a closed connection.
                }
            });
        } catch (IOException _) {
            closeQuietly(far);
        }
    }

    private void pump(Socket from, Socket to, Direction direction) {
        byte[] buffer = new byte[8192];
        boolean dead = false;
        try (to) {
            to.setTcpNoDelay(true);
            for (int read = 0; read >= 0; read = from.getInputStream().read(buffer)) {
                dead |= cut.contains(direction);
                if (!dead) {
                    Thread.sleep(delays.getOrDefault(direction.from(), Duration.ZERO)
                            .plus(delays.getOrDefault(direction.to(), Duration.ZERO)));
                    to.getOutputStream().write(buffer, 0, read);
                }
            }
        } catch (IOException | InterruptedException _) {
            // One end has closed.
        }
    }

    private static void closeQuietly(AutoCloseable socket) {
        try {
            socket.close();
        } catch (Exception _) {
            // Already closed.
        }
    }
}
