package io.tailwatch.gateway.http.connections;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.tailwatch.model.BadInputException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sits on the listening socket. It keeps clients from using up the file descriptors and the heap that the log and the
 * other servers need. It also gives the event loops only a few new connections in each of their turns, and has their handshakes
 * take {@link HandshakeTurns turns}, so that a crowd holds up no open connection for long.
 */
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
    private static final int MOST = 80_000;

    /** For libraries, the logs' files and the links to other servers. An idle server of three uses 150. */
    private static final int KEPT_DESCRIPTORS = 512;

    /** An open stream over TLS was measured at 4.4 kB of heap. */
    private static final int CONNECTION_BYTES = 5 << 10;

    private static final int HEAP_PER_CONNECTION_BYTE = 16;

    // Either takes an event loop a few milliseconds.
    private static final int SECURE_IN_A_TURN = 32;
    private static final int PLAIN_IN_A_TURN = 256;

    /** At the limit, idle connections are closed until there is room for so many. */
    private static final int ROOM = 16;

    private static final int REST_MILLIS = 2;

    private final int max;
    private final boolean tls;
    private final IdleConnections idle;
    private final Map<EventExecutor, HandshakeTurns> turns = new ConcurrentHashMap<>();
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger closing = new AtomicInteger();
    private volatile @Nullable Channel socket;

    // Only the listener's thread uses these.
    private final Arrivals<Channel> arrivals = new Arrivals<>();
    private int mayAdmit;

    public ConnectionLimit(int max, int eventLoops, boolean tls, IdleConnections idle) {
        this.tls = tls;
        this.max = max;
        this.idle = idle;
        mayAdmit = eventLoops * (tls ? SECURE_IN_A_TURN : PLAIN_IN_A_TURN);
    }

    /** The most connections that this process can afford. */
    public static int ofThisProcess() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : MOST;
        return affordable(descriptors, Runtime.getRuntime().maxMemory());
    }

    static int affordable(long descriptors, long heapBytes) {
        if (descriptors < 2 * KEPT_DESCRIPTORS) {
            throw new BadInputException("a server needs at least %d file descriptors, but ulimit -n is %d"
                    .formatted(2 * KEPT_DESCRIPTORS, descriptors));
        }
        long byDescriptors = descriptors - Math.max(KEPT_DESCRIPTORS, descriptors / 5);
        long byHeap = heapBytes / HEAP_PER_CONNECTION_BYTE / CONNECTION_BYTES;
        return (int) Math.min(MOST, Math.min(byDescriptors, byHeap));
    }

    @Override
    public void channelActive(ChannelHandlerContext listener) {
        socket = listener.channel();
        listener.fireChannelActive();
    }

    /** Vert.x would go on accepting connections while it takes their event loops away. */
    public void stopListening() {
        Channel listener = socket;
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        arrivals.add((Channel) accepted, (Channel) accepted);
        if (open.incrementAndGet() >= max && listener.channel().config().isAutoRead()) {
            makeRoom(listener);
        }
        admit(listener);
    }

    /** Further connections wait in the kernel meanwhile, so none is turned away. */
    private void makeRoom(ChannelHandlerContext listener) {
        boolean full = open.get() >= max;
        listener.channel().config().setAutoRead(!full);
        if (full && listener.channel().isOpen()) {
            for (Channel connection : idle.takeLongestIdle(open.get() - closing.get() - max + ROOM)) {
                closing.incrementAndGet();
                connection.closeFuture().addListener(_ -> closing.decrementAndGet());
                Connections.breakOff(connection);
            }
            var _ = listener.executor().schedule(() -> makeRoom(listener), REST_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void admit(ChannelHandlerContext listener) {
        while (mayAdmit > 0 && !arrivals.isEmpty()) {
            mayAdmit--;
            Channel connection = arrivals.take();
            // Before its event loop has it, which may read its request at once.
            idle.add(connection);
            if (tls) {
                connection.pipeline().addFirst(new HandshakeTurns.Held(this::turnsOf));
            }
            listener.fireChannelRead(connection);
            // Only now has it the event loop on which a listener runs.
            connection.closeFuture().addListener(_ -> {
                idle.remove(connection);
                open.decrementAndGet();
            });
            afterNextRead(
                    connection.eventLoop(),
                    () -> listener.executor().execute(() -> {
                        mayAdmit++;
                        admit(listener);
                    }));
        }
    }

    private HandshakeTurns turnsOf(EventExecutor loop) {
        return turns.computeIfAbsent(loop, _ -> new HandshakeTurns(loop, System::nanoTime));
    }

    /** A task that a loop schedules for itself waits for the loop's next look at its sockets. */
    private static void afterNextRead(EventLoop loop, Runnable task) {
        loop.execute(() -> {
            var _ = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext listener) {
        while (!arrivals.isEmpty()) {
            arrivals.take().unsafe().closeForcibly();
        }
        listener.fireChannelInactive();
    }
}
