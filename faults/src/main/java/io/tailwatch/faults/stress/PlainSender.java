package io.tailwatch.faults.stress;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.PositionsJsonWriter;
import io.tailwatch.client.Receipt;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SocketAddress;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends positions as a simple program behind a load balancer would: a fixed number of requests at a time, oldest first, one
 * attempt each. The JDK's client would take more CPU for a small request than a server does.
 */
public final class PlainSender implements AutoCloseable {
    private static final int HANDSHAKES_AT_ONCE = 64;
    private static final int TIMEOUT_MILLIS = 20_000;
    private static final int KEPT_SECONDS = 600;

    private record Request(
            long tick, int size, String type, Supplier<byte[]> body, CompletableFuture<Receipt> receipt) {}

    private final ClientOptions options;
    private final ReadyServers ready;
    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setPreferNativeTransport(true)
            .setEventLoopPoolSize(Runtime.getRuntime().availableProcessors()));
    private final HttpClientAgent http;

    // Guarded by this. One of them is empty.
    private final Queue<Request> waiting = new ArrayDeque<>();
    private final Queue<Lane> idle = new ArrayDeque<>();

    /** Returns once each connection has been tried. */
    public PlainSender(ClientOptions options, int connections) {
        this.options = options;
        ready = new ReadyServers(options);
        var settings =
                new HttpClientOptions().setSslEngineOptions(Keys.engine()).setKeepAliveTimeout(KEPT_SECONDS);
        Path authority = options.caCert();
        http = vertx.createHttpClient(
                authority == null
                        ? settings
                        : settings.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString())));
        List<CompletableFuture<?>> tried = new ArrayList<>();
        for (int number = 0; number < connections; number++) {
            if (number >= HANDSHAKES_AT_ONCE) {
                tried.get(number - HANDSHAKES_AT_ONCE).join();
            }
            Lane lane = new Lane(number);
            tried.add(lane.tryToConnect());
            idle.add(lane);
        }
        tried.forEach(CompletableFuture::join);
    }

    public CompletableFuture<Receipt> send(PositionBatch batch) {
        return batch.hasNames()
                ? send(
                        batch.tick(),
                        batch.size(),
                        PositionBatchCodec.NAMED_MEDIA_TYPE,
                        () -> PositionBatchCodec.encodeNamed(batch))
                : send(
                        batch.tick(),
                        batch.size(),
                        PositionBatchCodec.MEDIA_TYPE,
                        () -> PositionBatchCodec.encode(batch));
    }

    public CompletableFuture<Receipt> send(CoordinateBatch batch) {
        return send(
                batch.tick(),
                batch.fixes().size(),
                "application/json",
                () -> PositionsJsonWriter.writeWithNamesAlone(batch));
    }

    private CompletableFuture<Receipt> send(long tick, int size, String type, Supplier<byte[]> body) {
        var request = new Request(tick, size, type, body, new CompletableFuture<>());
        Lane lane = laneFor(request);
        if (lane != null) {
            lane.loop.runOnContext(_ -> lane.send(request));
        }
        return request.receipt;
    }

    /** Null if the request must wait. */
    private synchronized @Nullable Lane laneFor(Request request) {
        if (idle.isEmpty()) {
            waiting.add(request);
        }
        return idle.poll();
    }

    /** Null if the lane must wait. */
    private synchronized @Nullable Request requestFor(Lane lane) {
        if (waiting.isEmpty()) {
            idle.add(lane);
        }
        return waiting.poll();
    }

    /** @param reply null unless its status was 200 */
    private static byte[] outcomesOf(int size, @Nullable Buffer reply) {
        byte[] codes = new byte[size];
        Arrays.fill(codes, (reply == null ? Outcome.UNKNOWN : Outcome.ACCEPTED).code());
        if (reply != null) {
            Json.read(reply.getBytes(), JsonNode.class)
                    .required("rejected")
                    .forEach(rejected -> codes[rejected.required("index").asInt()] = Outcome.valueOf(
                                    rejected.required("reason").asText().toUpperCase(Locale.ROOT))
                            .code());
        }
        return codes;
    }

    @Override
    public void close() {
        vertx.close().await();
        ready.close();
    }

    /** One request at a time, on a connection that is made again when it breaks or its server is unready. */
    private final class Lane {
        private final Context loop = ((VertxInternal) vertx).createEventLoopContext();
        private final int number;
        private @Nullable URI server;
        private @Nullable HttpClientConnection connection;

        Lane(int number) {
            this.number = number;
        }

        CompletableFuture<?> tryToConnect() {
            var tried = new CompletableFuture<Boolean>();
            loop.runOnContext(_ -> connected().onComplete(outcome -> tried.complete(outcome.succeeded())));
            return tried;
        }

        void send(Request request) {
            var head = new RequestOptions()
                    .setMethod(HttpMethod.POST)
                    .setURI("/v1/positions")
                    .setIdleTimeout(TIMEOUT_MILLIS)
                    .putHeader("Content-Type", request.type);
            if (options.token() != null) {
                head.putHeader("Authorization", "Bearer " + options.token());
            }
            connected()
                    .compose(open -> open.request(head))
                    .compose(post -> post.send(Buffer.buffer(request.body.get()))
                            .compose(reply -> {
                                if ("close".equalsIgnoreCase(reply.getHeader("Connection"))) {
                                    server = null;
                                }
                                return reply.body().map(body -> reply.statusCode() == 200 ? body : null);
                            }))
                    .otherwise(_ -> {
                        server = null;
                        return null;
                    })
                    .map(reply -> new Receipt(request.tick, outcomesOf(request.size, reply)))
                    .onSuccess(request.receipt::complete)
                    .onFailure(request.receipt::completeExceptionally)
                    .onComplete(_ -> {
                        Request next = requestFor(this);
                        if (next != null) {
                            loop.runOnContext(_ -> send(next));
                        }
                    });
        }

        private Future<HttpClientConnection> connected() {
            URI wanted;
            try {
                wanted = ready.of(number);
            } catch (ConnectException none) {
                return Future.failedFuture(none);
            }
            if (connection != null && wanted.equals(server)) {
                return Future.succeededFuture(connection);
            }
            if (connection != null) {
                connection.close();
                connection = null;
            }
            server = wanted;
            boolean isSecure = wanted.getScheme().equals("https");
            Hosts.Address address = Hosts.of(wanted).orElseThrow();
            int port = address.port() >= 0 ? address.port() : isSecure ? 443 : 80;
            return http.connect(new HttpConnectOptions()
                            .setServer(SocketAddress.inetSocketAddress(port, address.host()))
                            .setHost(isSecure ? Resumes.certifiedName(address) : address.host())
                            .setPort(port)
                            .setSsl(isSecure)
                            .setConnectTimeout(TIMEOUT_MILLIS))
                    .onSuccess(opened -> {
                        connection = opened;
                        opened.closeHandler(_ -> connection = opened.equals(connection) ? null : connection);
                    });
        }
    }
}
