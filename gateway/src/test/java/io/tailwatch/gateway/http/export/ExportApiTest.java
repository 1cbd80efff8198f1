package io.tailwatch.gateway.http.export;

import static io.tailwatch.gateway.http.TestGateway.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.ShardStream;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExportApiTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    private InputStream export(String range) throws IOException {
        return api.uri("/v1/positions?" + range).toURL().openStream();
    }

    private static String next(InputStream in) throws IOException {
        PositionBatch batch = PositionBatchCodec.read(in).orElseThrow();
        return batch.tick() + " " + Arrays.toString(batch.vehicles()) + Arrays.toString(batch.edgeIds())
                + Arrays.toString(batch.offsetsDm());
    }

    @Test
    void givesEachTickOnceItIsSealedAndMarksItsEnd() throws IOException {
        api.send("POST", "/v1/positions", "{'tick':5,'positions':[{'vehicle':1,'edge':17,'offset_m':2}]}");
        api.cluster.book.fix(6);
        try (InputStream in = export("from=5&until=7")) {
            assertThat(List.of(next(in), next(in), next(in))).containsExactly("5 [1][17][20]", "5 [][][]", "6 [][][]");
            api.send("POST", "/v1/positions", "{'tick':7,'positions':[{'vehicle':2,'edge':3,'offset_m':4}]}");
            api.cluster.book.fix(9);
            assertThat(List.of(next(in), next(in))).containsExactly("7 [2][3][40]", "7 [][][]");
            assertThat(in.read()).isEqualTo(-1);
        }
    }

    @Test
    void givesEachNameOnceInSixteenTicksAndOnlyIfItIsAskedFor() throws IOException, InterruptedException {
        long van = Names.number("van 🚐");
        for (long tick = 13; tick < 19; tick++) {
            api.cluster
                    .save(PositionLog.TRUSTED, tick, new long[] {van, 1}, new long[2], VehicleNames.of("van 🚐"))
                    .join();
        }
        api.cluster.book.fix(18);

        try (InputStream plain = export("from=14&until=18");
                InputStream named = export("from=14&until=18&names=true")) {
            assertThat(plain.readAllBytes()).hasSize(5 * (12 + 2 * 16 + 12));
            assertThat(named.readAllBytes()).hasSize(5 * (12 + 2 * 16 + 12) + 2 * (16 + 10 + 8));
        }
        ClientOptions options = ClientOptions.of(List.of(api.uri("")));
        try (var client = new TailwatchClient(options);
                PositionExport whole = client.export(14, 18).withNames();
                var reader = new LogReader(options);
                ShardStream shard = reader.open(reader.describe(), 0, 14, 18)) {
            for (long tick = 14; tick <= 18; tick++) {
                for (PositionBatch batch : List.of(
                        whole.next(), shard.next().orElseThrow().batches().getFirst())) {
                    assertThat(batch.names()).containsExactlyInAnyOrder("van 🚐", null);
                    assertThat(batch.vehicles()[batch.name(0) == null ? 1 : 0]).isEqualTo(van);
                }
            }
        }
    }

    @Test
    void theTicksOfALostGenerationAreRefusedWithTheWayOn() {
        Refusal refusal = Refusal.of(new PositionLog.AwayException("ticks 5 to 70 cannot be read", 70));

        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal).hasMessageContainingAll("ticks 5 to 70", "go on from tick 71");
    }

    @Test
    void refusesWhatItCannotGiveAndBreaksOffWithoutAMajority() throws IOException {
        api.get("/v1/positions").assertRefused(400, "from is missing");
        api.get("/v1/positions?from=5&until=4").assertRefused(400, "until must be");
        api.cluster.book.fix(1000);
        api.get("/v1/positions?from=1").assertRefused(404, "left the log");

        List<InputStream> open = new ArrayList<>();
        while (open.size() < Export.MOST_AT_ONCE) {
            open.add(export("from=1000"));
        }
        api.get("/v1/positions?from=1000").assertRefused(429, "exports open");
        api.cluster.majority = false;
        open.forEach(in -> assertThatThrownBy(in::readAllBytes).isInstanceOf(IOException.class));
        api.cluster.majority = true;
        TestGateway.await(
                "their places are free", () -> api.get("/v1/positions?from=1").status() == 404);
    }

    @Test
    void aTickThatOnlyALaterShardHasDroppedIsRefusedInWords() throws IOException {
        api.cluster.book.fix(1000);
        api.cluster.secondShardDropsSoonerBy = 3;
        long oldest = 1000 - Schedule.KEPT_TICKS + 3;

        api.get("/v1/positions?from=" + (oldest - 1)).assertRefused(404, "left the log");
        try (InputStream in = export("from=" + oldest + "&until=" + oldest)) {
            assertThat(next(in)).isEqualTo(oldest + " [][][]");
        }
    }

    @Test
    void exportsOfTheFutureLeaveThePlacesToOthersAndBeginWhenTheirTickComes() throws IOException {
        api.cluster.book.fix(6);
        List<Socket> waiting = new ArrayList<>();
        while (waiting.size() < 2 * Export.MOST_AT_ONCE) {
            long tick = waiting.isEmpty() ? 50 : 5000;
            String request = "GET /v1/positions?from=%d&until=%d".formatted(tick, tick);
            waiting.add(api.sendRaw(request, new byte[0], 1, "Connection: close"));
        }
        for (int i = 0; i < 20; i++) {
            try (InputStream in = export("from=6&until=6")) {
                assertThat(in.readAllBytes()).hasSize(PositionBatchCodec.HEADER_BYTES);
            }
        }
        api.cluster.book.fix(50);
        assertThat(new String(waiting.getFirst().getInputStream().readAllBytes(), UTF_8))
                .startsWith("HTTP/1.1 200");
        for (Socket socket : waiting) {
            socket.close();
        }
    }

    @Test
    void onlyAFewExportsOfTheFutureMayWait() throws IOException {
        api.cluster.book.fix(6);
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() <= ExportRoutes.MOST_WAITING) {
            sockets.add(api.sendRaw("GET /v1/positions?from=50&until=50", new byte[0], 1, "Connection: close"));
        }
        await("a refusal", () -> sockets.stream().anyMatch(ExportApiTest::hasReply));
        api.cluster.book.fix(50);
        List<String> replies = new ArrayList<>();
        for (Socket socket : sockets) {
            try (socket) {
                replies.add(new String(socket.getInputStream().readAllBytes(), UTF_8));
            }
        }
        assertThat(replies)
                .filteredOn(reply -> reply.contains("wait for a later tick"))
                .singleElement()
                .asString()
                .startsWith("HTTP/1.1 429");
    }

    private static boolean hasReply(Socket socket) {
        try {
            return socket.getInputStream().available() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
