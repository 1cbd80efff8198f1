package io.tailwatch.transport;

import com.sun.management.OperatingSystemMXBean;
import io.tailwatch.model.BadInputException;
import io.vertx.core.Context;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's connections to the others. All of it runs on one event loop, the network thread. */
public final class Network implements AutoCloseable {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final double SATURATED = 0.85;

    private final Vertx vertx;
    private final Context context;
    private final Member self;
    private final Handlers handlers;
    private final Hello hello;
    private final FailureDetector detector;
    private final NetServer server;
    private final NetClient client;
    private final Links links;
    private final Callers callers;
    private final Peers peers = new TcpPeers();
    private final Deadlines deadlines = new Deadlines();
    private long stepTimer = -1;
    private long fullSeconds;
    private long cpuReadAt = System.nanoTime();
    private long cpuNanos = SYSTEM.getProcessCpuTime();
    private volatile boolean closed;

    private Network(
            Vertx vertx,
            ClusterConfig config,
            Member self,
            Path dataDir,
            Hello hello,
            @Nullable Keys keys,
            InstantSource wall) {
        this.vertx = vertx;
        this.self = self;
        Context loop = ((VertxInternal) vertx).createEventLoopContext();
        context = loop;
        handlers = new Handlers(self.id());
        this.hello = hello;
        var memberFile = new MemberFile(dataDir, config);
        Consumer<MemberList> save = list -> {
            if (Context.isOnEventLoopThread()) {
                loop.executeBlocking(Executors.callable(() -> memberFile.save(list)));
            } else {
                memberFile.save(list);
            }
        };
        links = new Links(this::dialler);
        detector = new FailureDetector(
                new FailureDetector.Setup(self.id(), !config.schedule().manual(), memberFile.load(), save, links),
                System::nanoTime,
                wall,
                ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE));
        // Vert.x would look a name up again at every dial, on the network thread.
        InetAddress own = ListenAddress.resolve(self.host());
        server = vertx.createNetServer(SocketOptions.listening(own, self.peerPort(), keys));
        client = vertx.createNetClient(SocketOptions.dialling(own, keys));
        callers = new Callers(vertx, task -> loop.runOnContext(_ -> task.run()), hello, handlers, detector);
    }

    /** A Vert.x with native sockets, for the network alone, so that no HTTP request can hold up a heartbeat. */
    public static Vertx newVertx() {
        return Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setPreferNativeTransport(true));
    }

    /**
     * Listens, and starts calling the other members. Blocks, so not for an event loop.
     *
     * @param self with the {@link ListenAddress} as its host. It need not be a founding member: it gains a majority once the others' lists hold it
     * @param keys mutual TLS, or null for none
     */
    public static Network start(
            Vertx vertx,
            ClusterConfig config,
            Member self,
            Path dataDir,
            String graphFingerprint,
            @Nullable Keys keys) {
        return start(vertx, config, self, dataDir, graphFingerprint, keys, InstantSource.system());
    }

    /** The same with a given wall clock, which may be wrong. */
    public static Network start(
            Vertx vertx,
            ClusterConfig config,
            Member self,
            Path dataDir,
            String graphFingerprint,
            @Nullable Keys keys,
            InstantSource wall) {
        var network =
                new Network(vertx, config, self, dataDir, Hello.of(config, graphFingerprint, self.id()), keys, wall);
        Detour.serve(network.peers);
        try {
            network.await(network::listen);
        } catch (CompletionException e) {
            network.close();
            Throwable cause = Failures.cause(e);
            String hint = cause instanceof BindException ? " (is the port in use?)" : "";
            throw new BadInputException(
                    "Cannot listen for other servers on " + self.host() + ":" + self.peerPort() + ": "
                            + cause.getMessage() + hint,
                    cause);
        }
        return network;
    }

    public Peers peers() {
        return peers;
    }

    public Liveness liveness() {
        return detector;
    }

    /** Fails every open call and frees the port. Leaves the Vert.x running. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        await(() -> {
            vertx.cancelTimer(stepTimer);
            detector.stop();
            links.follow(List.of());
            deadlines.close();
            return server.close().eventually(client::close).onComplete(_ -> callers.closeAll());
        });
    }

    private io.vertx.core.Future<?> listen() {
        return server.connectHandler(callers::accept)
                .exceptionHandler(callers::handshakeFailed)
                .listen()
                .map(_ -> {
                    step();
                    stepTimer = vertx.setPeriodic(DetectorTimes.STEP / DetectorTimes.MILLI, _ -> step());
                    return stepTimer;
                });
    }

    private void step() {
        links.step(detector);
        watchCores();
        detector.step();
        deadlines.check();
    }

    private void watchCores() {
        long now = System.nanoTime();
        if (now - cpuReadAt >= DetectorTimes.LEASE) {
            long used = SYSTEM.getProcessCpuTime();
            double own = (double) (used - cpuNanos) / Runtime.getRuntime().availableProcessors() / (now - cpuReadAt);
            fullSeconds = Math.max(own, SYSTEM.getCpuLoad()) > SATURATED ? fullSeconds + 1 : 0;
            // A burst of compiling must not slow the next failover.
            if (fullSeconds >= 3) {
                detector.saturated();
            }
            cpuNanos = used;
            cpuReadAt = now;
        }
    }

    private Link.Dialler dialler() {
        return new Link.Dialler(vertx, client, hello, detector, deadlines);
    }

    private void await(Supplier<io.vertx.core.Future<?>> action) {
        Promise<Void> started = Promise.promise();
        var done = started.future().compose(_ -> action.get());
        context.runOnContext(_ -> started.complete());
        done.toCompletionStage().toCompletableFuture().join();
    }

    private final class TcpPeers implements Peers {
        @Override
        public int self() {
            return self.id();
        }

        @Override
        public void serve(Topic topic, Handler handler) {
            handlers.put(topic, handler);
        }

        @Override
        public CompletableFuture<byte[]> call(int to, Topic topic, byte[] request, Duration timeout) {
            return call(to, topic, request, timeout, null);
        }

        @Override
        public CompletableFuture<byte[]> callRepeatable(
                int to, Topic topic, byte[] request, Duration timeout, Runnable beforeCopy) {
            return call(to, topic, request, timeout, beforeCopy);
        }

        @Override
        public void suspect(int server) {
            links.suspect(server);
        }

        private CompletableFuture<byte[]> call(
                int to, Topic topic, byte[] request, Duration timeout, @Nullable Runnable beforeCopy) {
            if (closed) {
                return CompletableFuture.failedFuture(new NotSentException("this server is shutting down"));
            }
            if (to == self.id()) {
                CompletableFuture<byte[]> own = handlers.handle(to, topic, request);
                deadlines.add(own::isDone, timeout, () -> own.completeExceptionally(new TimeoutException()));
                return own;
            }
            var reply = new CompletableFuture<byte[]>();
            try {
                context.runOnContext(_ -> send(to, topic, request, timeout, beforeCopy, reply));
            } catch (RejectedExecutionException _) {
                reply.completeExceptionally(new NotSentException("the network thread has ended"));
            }
            return reply;
        }

        private void send(
                int to,
                Topic topic,
                byte[] request,
                Duration timeout,
                @Nullable Runnable beforeCopy,
                CompletableFuture<byte[]> reply) {
            if (links.to(to) == null && !closed) {
                links.follow(detector.members());
            }
            Links.Pair pair = links.to(to);
            if (pair == null) {
                reply.completeExceptionally(new NotSentException("server " + to + " is not a member"));
            } else if (beforeCopy == null) {
                pair.of(topic).call(topic, request, timeout, reply, null);
            } else {
                Runnable copy = () -> pair.detour().copy(topic, request, timeout, beforeCopy, reply);
                pair.of(topic).call(topic, request, timeout, reply, copy);
                copy.run();
            }
        }
    }
}
