package io.tailwatch.kafka;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Stands in for a cluster in which the shard of the odd vehicles has no leader, for as long as a test likes. */
final class HalfCluster implements AutoCloseable {
    static final int ONE_LATE_IN = 10_000;

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Set<Long> answered = ConcurrentHashMap.newKeySet();
    private volatile boolean leaderless = true;
    private volatile boolean asked;

    HalfCluster() throws IOException {
        server.createContext(
                "/v1/status",
                exchange -> reply(
                        exchange,
                        Map.of(
                                "majority",
                                true,
                                "tenure",
                                Map.of("role", "owning"),
                                "tick_ms",
                                1000,
                                "close_delay_ms",
                                500,
                                "now_ms",
                                System.currentTimeMillis())));
        server.createContext("/v1/positions", exchange -> {
            long[] vehicles = PositionBatchCodec.decode(
                            exchange.getRequestBody().readAllBytes())
                    .vehicles();
            String outcomes = LongStream.of(vehicles)
                    .mapToObj(vehicle -> Byte.toString(answer(vehicle).code()))
                    .collect(Collectors.joining());
            reply(exchange, Map.of("outcomes", outcomes));
        });
        server.start();
    }

    private Outcome answer(long vehicle) {
        asked = true;
        if (leaderless && vehicle % 2 == 1) {
            return Outcome.UNAVAILABLE;
        }
        answered.add(vehicle);
        return vehicle % ONE_LATE_IN == 1 ? Outcome.LATE : Outcome.ACCEPTED;
    }

    private static void reply(HttpExchange exchange, Map<String, ?> json) throws IOException {
        try (exchange) {
            byte[] body = Json.write(json);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    boolean wasAsked() {
        return asked;
    }

    void elect() {
        leaderless = false;
    }

    /** How many vehicles have had a final outcome. */
    int answered() {
        return answered.size();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
