package io.tailwatch.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tailwatch.gateway.streams.Allowance;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.Platform;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Sits on the listening socket. It keeps clients from using up the file descriptors that the log and the other servers
 * need, and admits them at a rate that spares the present tick. A crowd of subscribers then waits for its handshakes,
 * but machines that have sent positions or checked its readiness do not wait behind it.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
    private static final int MOST = 80_000;

    /** For libraries, the logs' files and the links to other servers. An idle server of three uses 150. */
    private static final int KEPT_DESCRIPTORS = 512;

    /** A TLS handshake and the opening of a stream take over half a millisecond. */
    private static final int ACCEPTED_A_CORE_SECOND = 200;

    private static final int REST_MILLIS = 5;
    private static final int MOST_KNOWN = 4096;

    private final int max;
    private final AtomicInteger open = new AtomicInteger();
    private final Set<String> known = ConcurrentHashMap.newKeySet();
    private final Queue<Channel> ofKnown = new ArrayDeque<>();
    private final Queue<Channel> ofOthers = new ArrayDeque<>();
    private final Allowance admissions;

    ConnectionLimit(int max, Platform platform, BooleanSupplier busy) {
        this.max = max;
        admissions = new Allowance(platform, ACCEPTED_A_CORE_SECOND, busy);
    }

    /** The most connections that this process can afford. */
    static int ofThisProcess() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : MOST;
        if (descriptors < 2 * KEPT_DESCRIPTORS) {
            throw new BadInputException("a server needs at least %d file descriptors, but ulimit -n is %d"
                    .formatted(2 * KEPT_DESCRIPTORS, descriptors));
        }
        return (int) Math.min(MOST, descriptors - Math.max(KEPT_DESCRIPTORS, descriptors / 5));
    }

    /** That machine's next connections go ahead of the others. On any thread. */
    void favour(String address) {
        if (known.add(address) && known.size() > MOST_KNOWN) {
            known.clear();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel connection = (Channel) accepted;
        if (open.get() >= max) {
            connection.unsafe().closeForcibly();
            return;
        }
        open.incrementAndGet();
        boolean favoured = connection.remoteAddress() instanceof InetSocketAddress from
                && known.contains(from.getAddress().getHostAddress());
        (favoured ? ofKnown : ofOthers).add(connection);
        if (waiting() == 1) {
            admit(listener);
        }
    }

    private void admit(ChannelHandlerContext listener) {
        while (waiting() > 0 && admissions.hasLeft()) {
            Channel connection = (ofKnown.isEmpty() ? ofOthers : ofKnown).remove();
            admissions.spend(1);
            listener.fireChannelRead(connection);
            // Only now has it the event loop on which a listener runs.
            connection.closeFuture().addListener(_ -> open.decrementAndGet());
        }
        if (waiting() > 0) {
            var _ = listener.executor().schedule(() -> admit(listener), REST_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private int waiting() {
        return ofKnown.size() + ofOthers.size();
    }

    @Override
    public void channelInactive(ChannelHandlerContext listener) {
        while (waiting() > 0) {
            (ofKnown.isEmpty() ? ofOthers : ofKnown).remove().unsafe().closeForcibly();
        }
        listener.fireChannelInactive();
    }
}
