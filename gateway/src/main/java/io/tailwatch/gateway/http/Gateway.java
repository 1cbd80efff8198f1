package io.tailwatch.gateway.http;

import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.connections.ConnectionLimit;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.connections.HttpsCertificates;
import io.tailwatch.gateway.http.connections.IdleConnections;
import io.tailwatch.gateway.http.operator.LoadBoard;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's HTTP API. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    /** Thousands of streams reconnect at once when another server dies. */
    private static final int ACCEPT_BACKLOG = 16_384;

    private static final int MOST_EVENT_LOOPS = 8;

    /** A proxy that makes thousands of handshakes at once is slow to finish each. */
    private static final int HANDSHAKE_SECONDS = 60;

    private static final int IDLE_SECONDS = 600;
    private static final int CHUNK_BYTES = 64 << 10;

    /** As much as the common load balancers pass on. */
    private static final int HEADER_BYTES = 64 << 10;

    /** A name takes up to 3 kB when it is percent-encoded. */
    private static final int REQUEST_LINE_BYTES = 16 << 10;

    private static final Duration LAST_REPLIES = Duration.ofSeconds(2);

    private final GatewayParts parts;
    private final Vertx eventLoops;
    private final ConnectionLimit limit;
    private final AuditLog audit;
    private final Routes routes;
    private final List<HttpServer> listeners = new CopyOnWriteArrayList<>();

    private Gateway(GatewayParts parts, Vertx eventLoops, ConnectionLimit limit, AuditLog audit, Routes routes) {
        this.parts = parts;
        this.eventLoops = eventLoops;
        this.limit = limit;
        this.audit = audit;
        this.routes = routes;
    }

    /** Listens on the member's host and HTTP port, with event loops of its own, so that no client can delay a heartbeat. */
    public static Gateway start(GatewayParts parts) {
        return start(parts, ConnectionLimit.ofThisProcess(), RequestMemory.ofThisProcess());
    }

    static Gateway start(GatewayParts parts, int maxConnections, RequestMemory memory) {
        ListenAddress.requireLoopbackUnless(
                parts.keys() != null && parts.tokens() != null, parts.self().host());
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MOST_EVENT_LOOPS);
        IdleConnections idle = new IdleConnections(parts.platform()::nanos);
        ConnectionLimit limit = new ConnectionLimit(maxConnections, loops, parts.keys() != null, idle);
        Vertx eventLoops = eventLoops(loops, limit);
        AuditLog audit = new AuditLog(parts);
        LoadBoard loads = new LoadBoard(parts);
        Routes routes = new Routes(parts, memory, loads, audit);
        Gateway gateway = new Gateway(parts, eventLoops, limit, audit, routes);
        // Streams stop short of the limit, so that there are connections left to refuse them on, and for positions.
        int maxStreams = maxConnections - maxConnections / 5;
        parts.streams()
                .room()
                .begin(
                        parts.self().id(),
                        maxStreams,
                        () -> parts.liveness().memberList().shardReplicas(parts.config()) / 2);
        Supplier<Deployable> listener = () -> context -> gateway.listen(context, memory, idle, maxStreams);
        try {
            eventLoops
                    .deployVerticle(listener, new DeploymentOptions().setInstances(loops))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            gateway.close();
            throw new BadInputException(
                    "cannot serve HTTP on %s:%d: %s"
                            .formatted(
                                    parts.self().host(),
                                    parts.self().httpPort(),
                                    Objects.requireNonNull(e.getCause()).getMessage()),
                    e);
        }
        eventLoops.setPeriodic(
                LoadBoard.POST_MILLIS,
                _ -> parts.platform().workers(Priority.LIVE).execute(loads::post));
        // On a loop of its own, since workers can be busy for seconds.
        parts.platform().newLoop("access").every(Access.REVIEW, routes.access()::review);
        return gateway;
    }

    /** If the server has said that it is stopping, requests that are under way get a moment to be answered. */
    @Override
    public void close() {
        limit.stopListening();
        if (parts.isStopping()) {
            Future.join(listeners.stream()
                            .map(listener -> listener.shutdown(LAST_REPLIES))
                            .toList())
                    .otherwiseEmpty()
                    .await();
        }
        eventLoops.close().await();
        audit.close().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
    }

    /** @param certificates turn on TLS */
    static HttpServerOptions options(@Nullable KeyCertOptions certificates) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setHandle100ContinueAutomatically(true)
                .setMaxHeaderSize(HEADER_BYTES)
                .setMaxInitialLineLength(REQUEST_LINE_BYTES)
                .setMaxChunkSize(CHUNK_BYTES)
                .setAcceptBacklog(ACCEPT_BACKLOG)
                .setTcpKeepAlive(true)
                .setIdleTimeout(IDLE_SECONDS);
        if (certificates != null) {
            options.setSsl(true)
                    .setSslHandshakeTimeout(HANDSHAKE_SECONDS)
                    .setSslEngineOptions(Keys.engine())
                    .setKeyCertOptions(certificates);
        }
        return options;
    }

    static Vertx eventLoops(int count, ConnectionLimit limit) {
        return Vertx.builder()
                .withTransport(Connections.limitedBy(limit))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(count)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
    }

    private Future<?> listen(Context eventLoop, RequestMemory memory, IdleConnections idle, int maxStreams) {
        KeyFiles keys = parts.keys();
        HttpServerOptions options =
                options(keys == null ? null : KeyCertOptions.wrap(new HttpsCertificates(keys, parts::calledHost)));
        return eventLoop
                .owner()
                .createHttpServer(options)
                .requestHandler(routes.handler(eventLoop, maxStreams))
                .invalidRequestHandler(Routes::refuseMalformed)
                .exceptionHandler(failure -> LOG.debug("A client's connection failed", failure))
                .connectionHandler(connection -> Connections.prepare(connection, memory, idle))
                // Given a name, Vert.x would ask only /etc/hosts and DNS, and not the system.
                .listen(SocketAddress.inetSocketAddress(
                        new InetSocketAddress(parts.self().host(), parts.self().httpPort())))
                .onSuccess(listeners::add);
    }
}
