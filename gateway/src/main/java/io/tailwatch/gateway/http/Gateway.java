package io.tailwatch.gateway.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Keys;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's HTTP API. */
public final class Gateway implements AutoCloseable {
    /**
     * What a gateway needs of its server.
     *
     * @param status gives the body of {@code /v1/status}, as anything that Jackson writes as an object
     * @param keys turn on TLS
     * @param tokens if null, every request is allowed
     */
    public record Parts(
            Platform platform,
            Member self,
            ClusterConfig config,
            RoadIndex roads,
            Liveness liveness,
            PositionLog log,
            QueryBook book,
            Streams streams,
            BooleanSupplier ready,
            Supplier<Object> status,
            Admin admin,
            PrometheusMeterRegistry registry,
            @Nullable Keys keys,
            @Nullable Supplier<Tokens> tokens,
            Path auditFolder) {}

    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    /** Thousands of streams reconnect at once when another server dies. */
    private static final int ACCEPT_BACKLOG = 16_384;

    private static final int IDLE_SECONDS = 600;
    private static final int CHUNK_BYTES = 64 << 10;

    private final Vertx eventLoops;
    private final AuditLog audit;

    private Gateway(Vertx eventLoops, AuditLog audit) {
        this.audit = audit;
        this.eventLoops = eventLoops;
    }

    /** Listens on the member's host and HTTP port, with event loops of its own, so that no client can delay a heartbeat. */
    public static Gateway start(Parts parts) {
        return start(parts, ConnectionLimit.ofThisProcess(), RequestMemory.ofThisProcess());
    }

    static Gateway start(Parts parts, int maxConnections, RequestMemory memory) {
        ListenAddress.requireLoopbackUnless(
                parts.keys() != null && parts.tokens() != null, parts.self().host());
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
        ConnectionLimit limit = new ConnectionLimit(maxConnections, parts.platform(), parts.streams()::isBusy);
        Vertx eventLoops = Vertx.builder()
                .withTransport(Connections.limitedBy(limit))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(loops)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
        Gateway gateway = new Gateway(eventLoops, new AuditLog(parts));
        LoadBoard loads = new LoadBoard(parts);
        Routes routes = new Routes(parts, limit, memory, loads, gateway.audit);
        // Streams stop short of the limit, so that there are connections left to refuse them on, and for positions.
        int maxStreams = maxConnections - maxConnections / 5;
        Supplier<Deployable> listener = () -> context -> listen(context, parts, routes, memory, maxStreams);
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
        eventLoops.setPeriodic(
                Access.REVIEW_MILLIS,
                _ -> parts.platform().workers(Priority.LIVE).execute(routes.access()::review));
        return gateway;
    }

    @Override
    public void close() {
        eventLoops.close().await();
        audit.close().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
    }

    private static io.vertx.core.Future<?> listen(
            Context eventLoop, Parts parts, Routes routes, RequestMemory memory, int maxStreams) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setHandle100ContinueAutomatically(true)
                .setMaxChunkSize(CHUNK_BYTES)
                .setAcceptBacklog(ACCEPT_BACKLOG)
                .setIdleTimeout(IDLE_SECONDS);
        Keys keys = parts.keys();
        if (keys != null) {
            options.setSsl(true)
                    .setSslEngineOptions(Keys.engine())
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertPath(keys.cert().toString())
                            .setKeyPath(keys.key().toString()));
        }
        return eventLoop
                .owner()
                .createHttpServer(options)
                .requestHandler(routes.handler(eventLoop, maxStreams))
                .invalidRequestHandler(routes::refuseMalformed)
                .exceptionHandler(failure -> LOG.debug("A client's connection failed", failure))
                .connectionHandler(connection -> Connections.prepare(connection, memory))
                .listen(parts.self().httpPort(), parts.self().host());
    }
}
