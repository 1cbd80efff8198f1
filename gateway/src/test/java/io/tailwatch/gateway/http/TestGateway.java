package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.gateway.http.tokens.TokenSource;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A real gateway on loopback over a {@link FakeCluster}, and a client that checks every reply against the OpenAPI. */
public final class TestGateway implements AutoCloseable {
    /** Edge 17 runs 100 m north from (10, 20), and edge 3 runs 200 m east from its end. */
    public static final RoadIndex TWO_ROADS = RoadIndexes.build(new RoadGraph(
            new RoadGraph.Nodes(new long[] {1, 2, 3}, new double[] {10, 10.001, 10.001}, new double[] {20, 20, 20.002}),
            new RoadGraph.Edges(new int[] {17, 3}, new int[] {0, 1}, new int[] {1, 2}, new int[] {1000, 2000})));

    public static final int MAX_CONNECTIONS = 200;
    public static final long MAX_REQUEST_BYTES = 128 << 20;

    volatile HttpHeaders lastHeaders;

    public record Reply(int status, String body) {
        public JsonNode json() {
            return Json.read(body.getBytes(StandardCharsets.UTF_8), JsonNode.class);
        }

        public void assertRefused(int expectedStatus, String cause) {
            assertThat(status).as(body).isEqualTo(expectedStatus);
            assertThat(json().get("error").asText()).contains(cause);
        }

        /** Single quotes stand for double ones. */
        public void assertJson(String expected) {
            assertThat(body).isEqualTo(expected.replace('\'', '"'));
            assertThat(status).isEqualTo(200);
        }
    }

    public final FakeCluster cluster;
    public final GatewayParts parts;
    final Vertx vertx = Vertx.vertx();
    public final HttpClient client;
    public volatile Tokens tokens;
    public volatile String tokensOutage;
    private final Path scratch = newFolder();
    private final Gateway gateway;
    private final Platform platform = new ThreadPlatform(2);

    public TestGateway(Schedule schedule) {
        this(schedule, TWO_ROADS, null, null, HttpClient.newBuilder());
    }

    public TestGateway(Schedule schedule, RoadIndex roads, Keys keys, Tokens tokens, HttpClient.Builder clientBuilder) {
        this.tokens = tokens;
        cluster = new FakeCluster(schedule);
        parts = parts(new Member(0, "127.0.0.1", freePort(), 1), cluster, roads, keys, tokens);
        cluster.members.add(parts.self());
        cluster.tls = keys != null;
        gateway = Gateway.start(parts, MAX_CONNECTIONS, new RequestMemory(MAX_REQUEST_BYTES));
        client = clientBuilder.build();
    }

    public GatewayParts parts(Member self, FakeCluster cluster, RoadIndex roads, Keys keys, Tokens tokens) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Loop loop = platform.newLoop("streams");
        cluster.loop = loop;
        return new GatewayParts(
                platform,
                self,
                new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(self), 2, 60, cluster.schedule, "cost"),
                roads,
                cluster,
                cluster,
                cluster.book,
                new Streams(platform, loop, cluster.schedule, cluster, cluster.book, cluster, cluster, 2, registry),
                () -> cluster.ready,
                cluster::status,
                () -> new double[] {12},
                () -> Optional.of(RegionMap.even(1, new int[] {0, 1})),
                cluster,
                registry,
                keys == null ? null : new KeyFiles(keys),
                tokens == null
                        ? null
                        : new TokenSource() {
                            @Override
                            public Tokens get() {
                                return TestGateway.this.tokens;
                            }

                            @Override
                            public Optional<String> outage() {
                                return Optional.ofNullable(tokensOutage);
                            }
                        },
                scratch.resolve("audit"),
                "fingerprint",
                scratch);
    }

    public URI uri(String target) {
        return URI.create((parts.keys() == null ? "http" : "https") + "://127.0.0.1:"
                + parts.self().httpPort() + target);
    }

    public Reply get(String target, String... headers) {
        return send("GET", target, "", headers);
    }

    /** Single quotes in the body stand for double ones. */
    public Reply send(String method, String target, String body, String... headers) {
        return sendAsync(method, target, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), headers)
                // The request's own limit ends with the head, so a stream that opens by mistake would hang the test.
                .orTimeout(120, TimeUnit.SECONDS)
                .join();
    }

    public CompletableFuture<Reply> sendAsync(String method, String target, byte[] body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri(target))
                .timeout(Duration.ofSeconds(60))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    lastHeaders = response.headers();
                    String type = response.headers().firstValue("Content-Type").orElse("");
                    OpenApi.check(method, target, response.statusCode(), type, response.body());
                    return new Reply(response.statusCode(), response.body());
                });
    }

    public EventStream stream(String target, String... headers) {
        return new EventStream(uri(target), headers);
    }

    /** A connection on which this has been sent, and which takes next to nothing until it is read. */
    public Socket sendRaw(String requestLine, byte[] body, int copies, String... headers) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(8192);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), parts.self().httpPort()));
        String head = requestLine + " HTTP/1.1\r\nHost: localhost\r\n"
                + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining())
                + "Content-Length: " + body.length + "\r\n\r\n";
        Thread.startVirtualThread(() -> {
            try {
                for (int i = 0; i < copies; i++) {
                    socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
                    socket.getOutputStream().write(body);
                }
            } catch (IOException _) {
                // Closed, which the test sees when it reads.
            }
        });
        return socket;
    }

    public double gauge(String name) {
        return parts.registry().get(name).gauge().value();
    }

    /** The secret of the first token that has all of these rights. */
    public static String secretFor(Tokens tokens, Tokens.Right... rights) {
        return tokens.tokens().stream()
                .filter(token -> token.rights().containsAll(List.of(rights)))
                .findFirst()
                .orElseThrow()
                .secret();
    }

    public static void await(String what, BooleanSupplier condition) {
        long giveUp = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - giveUp).as("waiting until " + what).isNegative();
            java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
        gateway.close();
        vertx.close().await();
        platform.close();
        try {
            DurableFiles.deleteTree(scratch);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path newFolder() {
        try {
            return Files.createTempDirectory("gateway");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Between the tools' ports and those that outgoing connections take, so that none takes it before the gateway does. */
    private static int freePort() {
        while (true) {
            int port = java.util.concurrent.ThreadLocalRandom.current().nextInt(30_000, 32_768);
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (java.net.BindException _) {
                // In use: try another.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
