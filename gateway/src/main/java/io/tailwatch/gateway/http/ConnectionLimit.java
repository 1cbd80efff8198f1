package io.tailwatch.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.tailwatch.model.BadInputException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sits on the listening socket. It keeps clients from using up the file descriptors that the log and the other servers
 * need, and accepts the next few only when every event loop has had a turn since the last few. Thousands that arrive at
 * once then wait in the kernel, and their handshakes never stand between an open connection and its next request.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
    private static final int MOST = 80_000;

    /** For libraries, the logs' files and the links to other servers. An idle server of three uses 150. */
    private static final int KEPT_DESCRIPTORS = 512;

    /** Their handshakes take the loops some tens of milliseconds. With fewer, a new sender waits long in the kernel. */
    private static final int ACCEPTED_A_TURN = 128;

    private final int max;
    private final EventLoopGroup eventLoops;
    private final AtomicInteger open = new AtomicInteger();
    private int acceptedInTurn;

    ConnectionLimit(int max, EventLoopGroup eventLoops) {
        this.max = max;
        this.eventLoops = eventLoops;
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

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel connection = (Channel) accepted;
        if (++acceptedInTurn == ACCEPTED_A_TURN) {
            acceptedInTurn = 0;
            awaitTurns(listener);
        }
        if (open.get() >= max) {
            connection.unsafe().closeForcibly();
            return;
        }
        open.incrementAndGet();
        listener.fireChannelRead(connection);
        // Only now has it the event loop on which a listener runs.
        connection.closeFuture().addListener(_ -> open.decrementAndGet());
    }

    private void awaitTurns(ChannelHandlerContext listener) {
        listener.channel().config().setAutoRead(false);
        List<EventExecutor> loops = new ArrayList<>();
        eventLoops.forEach(loops::add);
        AtomicInteger busy = new AtomicInteger(loops.size());
        Runnable hadTurn = () -> {
            if (busy.decrementAndGet() == 0) {
                listener.channel().config().setAutoRead(true);
            }
        };
        // Behind the new connections' registration, and then behind the loop's next look at its sockets.
        for (EventExecutor loop : loops) {
            loop.execute(() -> {
                var _ = loop.schedule(hadTurn, 1, TimeUnit.MILLISECONDS);
            });
        }
    }
}
