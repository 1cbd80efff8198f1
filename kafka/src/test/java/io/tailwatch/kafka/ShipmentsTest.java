package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ShipmentsTest {
    @Test
    void aRenewalMakesRoomOnceAndSettlesNothing() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Settings settings = Records.settings(
                    PositionsSink.definition(), Map.of(Settings.SERVERS, "http://127.0.0.1:" + silent.getLocalPort()));
            try (TailwatchClient client = settings.newClient();
                    Tally tally = new Tally(settings, null)) {
                Shipments shipments = new Shipments(client, tally);
                send(shipments, 8, 9, 10);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(1);

                send(shipments, 9);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(2);
                assertThat(shipments.unsettled()).hasSize(4);
            }
        }
    }

    @Test
    @Timeout(120)
    void aShardWithoutALeaderTakesNoRoomFromTheOthersAndOnlyItsOldestPositionsAreGivenUp() throws Exception {
        AtomicBoolean leaderless = new AtomicBoolean(true);
        HttpServer server = serveAllButOddVehiclesWhile(leaderless);
        Settings settings = Records.settings(
                PositionsSink.definition(),
                Map.of(
                        Settings.SERVERS,
                        "http://127.0.0.1:" + server.getAddress().getPort()));
        try (TailwatchClient client = settings.newClient();
                Tally tally = new Tally(settings, null)) {
            Shipments shipments = new Shipments(client, tally);
            long half = 5000;
            long ticks = Shipments.MOST_SET_ASIDE / half + 1;
            SinkRecord record = Records.of("{}");
            for (long tick = 0; tick < ticks; tick++) {
                for (int vehicle = 0; vehicle < 2 * half; vehicle++) {
                    shipments.add(tick, new Position(record, "", vehicle, 1000 * tick, null, 3, 0), false);
                }
            }
            shipments.send();
            settleUntil(shipments, () -> shipments.size() == 0);
            assertThat(tally.of("saved")).isEqualTo(ticks * half);
            assertThat(shipments.unsettled())
                    .hasSize(Shipments.MOST_SET_ASIDE)
                    .allMatch(position -> position.vehicle() % 2 == 1);

            leaderless.set(false);
            settleUntil(shipments, () -> shipments.unsettled().findAny().isEmpty());
            assertThat(tally.of("unknown")).isEqualTo(half);
            assertThat(tally.of("saved")).isEqualTo((2 * ticks - 1) * half);
        } finally {
            server.stop(0);
        }
    }

    private static HttpServer serveAllButOddVehiclesWhile(AtomicBoolean leaderless) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/positions", exchange -> {
            boolean refuses = leaderless.get();
            String outcomes = LongStream.of(
                            PositionBatchCodec.decode(exchange.getRequestBody().readAllBytes())
                                    .vehicles())
                    .mapToObj(vehicle -> refuses && vehicle % 2 == 1 ? Outcome.UNAVAILABLE : Outcome.ACCEPTED)
                    .map(outcome -> Byte.toString(outcome.code()))
                    .collect(Collectors.joining());
            byte[] reply = Json.write(Map.of("outcomes", outcomes));
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
        server.start();
        return server;
    }

    private static void settleUntil(Shipments shipments, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Thread.sleep(10);
            shipments.settle();
        }
    }

    private static void send(Shipments shipments, long... ticks) {
        for (long tick : ticks) {
            shipments.add(tick, new Position(Records.of("{}"), "1", 1, 1000 * tick, null, 3, 0), false);
        }
        shipments.send();
    }
}
