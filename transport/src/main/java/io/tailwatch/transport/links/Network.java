package io.tailwatch.transport.links;

import com.sun.management.OperatingSystemMXBean;
import io.tailwatch.model.BadInputException;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.DivergenceCheck;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Handlers;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.detector.Bridges;
import io.tailwatch.transport.detector.DetectorTimes;
import io.tailwatch.transport.detector.FailureDetector;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's connections to the others. All of it runs on one event loop, the network thread. */
public final class Network implements Peers, AutoCloseable {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final double SATURATED = 0.85;

    private static final int LAST_WRITE_SECONDS = 2;

    /** Loops and the network thread learn of new members, and neither may wait for the disk. */
    private final Executor memberWriter = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("members").factory());

    private final ContextInternal thread;
    private final int self;
    private final FailureDetector detector;
    private final NetServer server;
    private final NetClient client;
    private final Links links;
    private final Handlers handlers;
    private final Callers callers;
    private java.util.concurrent.Future<?> steps = CompletableFuture.completedFuture(null);
    private long fullSeconds;
    private long cpuReadAt = System.nanoTime();
    private long cpuNanos = SYSTEM.getProcessCpuTime();
    private volatile boolean closed;

    /**
     * Listens, and starts calling the other members. Blocks, so not for an event loop.
     *
     * @param member with the {@link ListenAddress} as its host. It need not be a founding member: it gains a majority once the others' lists hold it
     * @param keys mutual TLS, or null for none
     */
    public Network(
            Vertx vertx,
            ClusterConfig config,
            Member member,
            Path dataDir,
            String graphFingerprint,
            @Nullable Keys keys,
            InstantSource wall) {
        this(vertx, config, member, dataDir, graphFingerprint, keys, wall, new Founding(null), List.of());
    }

    /**
     * The same for a server whose disk may hold a history.
     *
     * @param described the added servers that the configuration describes, with the hosts at which they are called
     */
    public Network(
            Vertx vertx,
            ClusterConfig config,
            Member member,
            Path dataDir,
            String graphFingerprint,
            @Nullable Keys keys,
            InstantSource wall,
            Founding founding,
            List<Member> described) {
        this(vertx, config, member, dataDir, graphFingerprint, keys, wall, founding, described, System::nanoTime);
    }

    Network(
            Vertx vertx,
            ClusterConfig config,
            Member member,
            Path dataDir,
            String graphFingerprint,
            @Nullable Keys keys,
            InstantSource wall,
            Founding founding,
            List<Member> described,
            LongSupplier nanos) {
        ContextInternal loop = ((VertxInternal) vertx).createEventLoopContext();
        thread = loop;
        self = member.id();
        var hello = Hello.of(config, graphFingerprint, self);
        var memberFile = new MemberFile(dataDir, config);
        MemberList saved = memberFile.load();
        // Vert.x would only log a bug, and go on with the detector's state half changed.
        loop.exceptionHandler(bug ->
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), bug));
        Consumer<MemberList> save = list -> memberWriter.execute(() -> memberFile.save(list));
        // Vert.x would look a name up again at every dial, on the network thread.
        InetAddress own = ListenAddress.resolve(member.host());
        server = vertx.createNetServer(SocketOptions.listening(own, member.peerPort(), keys));
        client = vertx.createNetClient(SocketOptions.dialling(own, keys));
        links = new Links(
                vertx,
                client,
                hello,
                founding,
                Relocations.of(config, described, memberFile, id -> founding.id() == null || saved.has(id)),
                new IncarnationFile(dataDir, memberWriter),
                nanos,
                notes -> new FailureDetector(
                        new FailureDetector.Setup(
                                member.id(), !config.schedule().manual(), config.shardReplicas(), saved, save, notes),
                        nanos,
                        wall,
                        ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE)));
        detector = links.detector;
        handlers = new Handlers(self);
        callers = new Callers(loop, hello, links, handlers);
        Route.serveDetours(this);
        Bridges.serve(handlers);
        try {
            await(this::listen);
        } catch (CompletionException e) {
            close();
            Throwable cause = Failures.cause(e);
            String hint = cause instanceof BindException ? " (is the port in use?)" : "";
            throw new BadInputException(
                    "Cannot listen for other servers on " + member.host() + ":" + member.peerPort() + ": "
                            + cause.getMessage() + hint,
                    cause);
        }
    }

    /** A Vert.x with native sockets, for the network alone, so that no HTTP request can hold up a heartbeat. */
    public static Vertx newVertx() {
        return Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setPreferNativeTransport(true));
    }

    /** New connections use these keys, and those of a dropped authority close. Blocks, so not for an event loop. */
    public void useKeys(KeyFiles.Loaded keys) {
        await(() -> server.updateSSLOptions(SocketOptions.listeningWith(keys), true)
                .compose(_ -> client.updateSSLOptions(SocketOptions.diallingWith(keys), true))
                .onSuccess(_ -> links.certificates.trustOnly(keys.authorities())));
    }

    public Founding founding() {
        return links.founding;
    }

    public DivergenceCheck divergenceCheck() {
        return links.divergenceCheck;
    }

    public Liveness liveness() {
        return detector;
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void serve(Topic topic, Handler handler) {
        handlers.put(topic, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(int to, Topic topic, byte[] request, Duration timeout) {
        return callRepeatable(to, topic, request, timeout, null);
    }

    @Override
    public CompletableFuture<byte[]> callRepeatable(
            int to, Topic topic, byte[] request, Duration timeout, @Nullable Runnable beforeCopy) {
        if (closed) {
            return CompletableFuture.failedFuture(new NotSentException("this server is shutting down"));
        }
        if (to == self) {
            return handlers.handle(to, topic, request).orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
        var reply = new CompletableFuture<byte[]>();
        try {
            thread.runOnContext(_ -> {
                links.follow(closed ? List.of() : detector.members());
                links.to(to)
                        .ifPresentOrElse(
                                route -> route.callOrBridge(topic, request, timeout, beforeCopy, reply),
                                () -> reply.completeExceptionally(
                                        new NotSentException("server " + to + " is not a member")));
            });
        } catch (RejectedExecutionException _) {
            reply.completeExceptionally(new NotSentException("the network thread has ended"));
        }
        return reply;
    }

    @Override
    public void suspect(int server) {
        links.suspect(server);
    }

    /** Fails every open call to another server and frees the port. Leaves the Vert.x running. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        await(() -> {
            steps.cancel(false);
            detector.stop();
            links.follow(List.of());
            return server.close().eventually(client::close).onComplete(_ -> callers.closeAll());
        });
        CompletableFuture.runAsync(() -> {}, memberWriter)
                .completeOnTimeout(null, LAST_WRITE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private Future<?> listen() {
        return server.connectHandler(callers::accept)
                // A handshake that fails here fails when this server dials too, and is logged then.
                .exceptionHandler(_ -> {})
                .listen()
                .onSuccess(_ -> startSteps());
    }

    /** All servers step at the same moments of their wall clocks, so that one wake-up serves a step and the others' beats. */
    private void startSteps() {
        long sinceEpoch = Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
        steps = thread.nettyEventLoop()
                .scheduleAtFixedRate(
                        () -> thread.dispatch(null, _ -> step()),
                        Math.floorMod(-sinceEpoch, DetectorTimes.STEP),
                        DetectorTimes.STEP,
                        TimeUnit.NANOSECONDS);
    }

    private void step() {
        links.step();
        watchCores();
        detector.step();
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

    private void await(Supplier<Future<?>> action) {
        Promise<Void> started = Promise.promise();
        var done = started.future().compose(_ -> action.get());
        thread.runOnContext(_ -> started.complete());
        done.toCompletionStage().toCompletableFuture().join();
    }
}
