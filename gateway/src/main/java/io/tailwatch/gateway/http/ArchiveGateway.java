package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.request.Replies.json;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.PlainAccess;
import io.tailwatch.gateway.http.cases.CaseRoute;
import io.tailwatch.gateway.http.cases.CaseSource;
import io.tailwatch.gateway.http.connections.ConnectionLimit;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.connections.IdleConnections;
import io.tailwatch.gateway.http.operator.OperatorRoutes;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.gateway.http.tokens.TokenFile;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.transport.tls.CertificateFiles;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.SocketAddress;
import io.vertx.ext.web.Router;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An archive's HTTP API: the incident page, its cases, and metrics. It always needs tokens. */
public final class ArchiveGateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveGateway.class);

    /** Few, since the archive needs the process's descriptors for its files. */
    private static final int MOST_CONNECTIONS = 256;

    private static final Duration REREAD = Duration.ofSeconds(1);

    /**
     * What it needs of its archive.
     *
     * @param certificate turns on TLS
     * @param folder holds the audit log, and cases while they are sent
     * @param knowsTime whether this machine's clock is known to be right
     * @param graph for the map's roads
     */
    public record Parts(
            InetSocketAddress address,
            @Nullable CertificateFiles certificate,
            Path tokensFile,
            Path folder,
            BooleanSupplier knowsTime,
            RoadGraph graph,
            Path graphFolder,
            CaseSource cases,
            PrometheusMeterRegistry registry) {}

    private final IdleConnections idle = new IdleConnections(System::nanoTime);
    private final Platform platform;
    private final Vertx eventLoop;
    private final AuditLog audit;
    private final PlainAccess access;
    private final CaseRoute cases;
    private int port;

    private ArchiveGateway(Parts parts, Tokens first) {
        platform = new ThreadPlatform(1);
        eventLoop = Gateway.eventLoops(1, new ConnectionLimit(MOST_CONNECTIONS, 1, parts.certificate() != null, idle));
        audit = new AuditLog(parts.folder().resolve("audit"), platform, parts.registry(), parts.knowsTime());
        access = new PlainAccess(
                new TokenFile(parts.tokensFile(), first, platform.newDiskLoop("tokens"), platform::nanos), audit);
        cases = new CaseRoute(parts.cases(), access, audit, parts.folder());
        Gauge.builder("tailwatch.archive.cases.waiting", cases, CaseRoute::waiting)
                .description("Cases that wait for another to be worked out")
                .register(parts.registry());
    }

    public static ArchiveGateway start(Parts parts) {
        InetSocketAddress address = parts.address();
        if (parts.certificate() == null && !address.getAddress().isLoopbackAddress()) {
            throw new BadInputException("to listen on %s, beyond loopback, an archive needs a certificate and its key"
                    .formatted(address.getHostString()));
        }
        var gateway = new ArchiveGateway(parts, Tokens.read(parts.tokensFile()));
        try {
            gateway.port = gateway.listen(parts).actualPort();
        } catch (CompletionException e) {
            gateway.close();
            throw new BadInputException(
                    "cannot serve HTTP on %s:%d: %s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    Objects.requireNonNull(e.getCause()).getMessage()),
                    e);
        }
        return gateway;
    }

    public int port() {
        return port;
    }

    private HttpServer listen(Parts parts) {
        Router router = router(parts);
        RequestMemory memory = RequestMemory.ofThisProcess();
        CertificateFiles certificate = parts.certificate();
        HttpServerOptions options = Gateway.options(
                certificate == null ? null : certificate.current().options());
        HttpServer server = eventLoop
                .createHttpServer(options)
                .requestHandler(request -> handle(router, request))
                .invalidRequestHandler(Routes::refuseMalformed)
                .exceptionHandler(failure -> LOG.debug("A client's connection failed", failure))
                .connectionHandler(connection -> Connections.prepare(connection, memory, idle))
                .listen(SocketAddress.inetSocketAddress(parts.address()))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        if (certificate != null) {
            platform.newDiskLoop("certificate")
                    .every(
                            REREAD,
                            () -> certificate
                                    .reread()
                                    .ifPresent(renewed -> server.updateSSLOptions(options.getSslOptions()
                                                    .copy()
                                                    .setKeyCertOptions(renewed.options()))
                                            .onFailure(
                                                    failure -> LOG.warn("Cannot use the new certificate", failure))));
        }
        return server;
    }

    private static void handle(Router router, HttpServerRequest request) {
        request.response().putHeader("Cache-Control", "no-store");
        try {
            request.params();
        } catch (IllegalArgumentException quotingTheUrl) {
            Replies.refuse(request.response(), Routes.malformedUrl());
            return;
        }
        router.handle(request);
    }

    private Router router(Parts parts) {
        MapRoutes map = new MapRoutes(parts::graph, parts.graphFolder());
        Router router = Router.router(eventLoop);
        router.get("/v1/case").handler(access.with(CaseRoute.RIGHTS, cases));
        router.get("/v1/map/bounds").handler(access.with(List.of(Right.WATCH), json(_ -> map.bounds())));
        router.get("/v1/map/roads/:z/:x/:y").handler(access.with(List.of(Right.WATCH), json(map::roads)));
        router.get("/metrics")
                .handler(access.with(
                        List.of(),
                        request -> OperatorRoutes.sendMetrics(
                                request, parts.registry().scrape())));
        router.get("/healthz").method(HttpMethod.HEAD).handler(json(_ -> OperatorRoutes.health()));
        Pages.ofArchive().addTo(router, "");
        for (int status : List.of(400, 404, 405)) {
            var refusal = new Refusal(status, "an archive takes only GET of /, /v1/case, /metrics and /healthz");
            router.errorHandler(status, request -> Replies.refuse(request.response(), refusal));
        }
        router.errorHandler(
                500,
                request -> Replies.refuse(request.response(), Refusal.of(Objects.requireNonNull(request.failure()))));
        return router;
    }

    @Override
    public void close() {
        cases.close();
        eventLoop.close().toCompletionStage().toCompletableFuture().join();
        audit.close().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
        platform.close();
    }
}
