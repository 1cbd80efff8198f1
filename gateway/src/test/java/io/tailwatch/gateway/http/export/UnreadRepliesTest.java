package io.tailwatch.gateway.http.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Clients that send and do not read. */
class UnreadRepliesTest {
    private static final int UNKNOWN_EDGE = 4;
    private static final String BINARY = "Content-Type: application/octet-stream";

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    private final List<Socket> deaf = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : deaf) {
            socket.close();
        }
        TestGateway.await("all is refunded", () -> held() == 0);
    }

    private static int[] fullOf(int edge) {
        int[] edges = new int[PositionBatch.MAX_SIZE];
        Arrays.fill(edges, edge);
        return edges;
    }

    private static byte[] batchOn(int... edges) {
        return PositionBatchCodec.encode(
                new PositionBatch(1, LongStream.range(0, edges.length).toArray(), edges, new int[edges.length]));
    }

    private CompletableFuture<TestGateway.Reply> post(byte[] batch) {
        return api.sendAsync("POST", "/v1/positions", batch, BINARY.split(": "));
    }

    private double held() {
        return api.gauge("tailwatch.request.bytes");
    }

    private long answered(String outcome) {
        return (long) api.parts
                .registry()
                .get("tailwatch.positions")
                .tag("outcome", outcome)
                .counter()
                .count();
    }

    @Test
    void theOldestUnreadRepliesGiveWay() throws IOException {
        byte[] invalid = batchOn(fullOf(UNKNOWN_EDGE));
        while (deaf.size() < 40) {
            // Each is a sender of its own that has saved something, or they would be refused as one flood.
            String[] headers = (BINARY + ": User-Agent: " + deaf.size()).split(": ");
            assertThat(api.sendAsync("POST", "/v1/positions", batchOn(fullOf(17)), headers)
                            .join()
                            .status())
                    .isEqualTo(200);
            deaf.add(api.sendRaw("POST /v1/positions", invalid, 1, BINARY, "User-Agent: " + deaf.size()));
            assertThat(deaf.getLast().getInputStream().read()).isEqualTo('H');
        }

        assertThat(held()).isBetween(64e6, (double) TestGateway.MAX_REQUEST_BYTES);
        assertThat(deaf.getFirst().getInputStream().readAllBytes())
                .as("cut off")
                .hasSizeLessThan(1 << 20);
        post(batchOn(fullOf(17))).join().assertJson("{'tick':1,'accepted':65536,'rejected':[]}");
    }

    @Test
    void aPipelinedRequestWaitsUntilTheReplyBeforeItIsTaken() throws IOException {
        deaf.add(api.sendRaw("POST /v1/positions", batchOn(fullOf(UNKNOWN_EDGE)), 5, BINARY));
        TestGateway.await("a reply is unread", () -> answered("invalid") > 0 && held() > 2e6);
        for (int i = 0; i < 5; i++) {
            post(batchOn(fullOf(17))).join();
        }
        assertThat(answered("invalid")).isEqualTo(PositionBatch.MAX_SIZE);

        assertReplies(deaf.getFirst(), 5);
    }

    @Test
    void manySmallPipelinedRequestsAreAllAnswered() throws IOException {
        deaf.add(api.sendRaw("GET /healthz", new byte[0], 20_000));
        deaf.add(api.sendRaw("POST /v1/positions", batchOn(17), 2000, BINARY, "Expect: 100-continue"));
        assertReplies(deaf.getFirst(), 20_000);
        assertReplies(deaf.getLast(), 2000);
    }

    private static void assertReplies(Socket socket, int count) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertThat(in.lines()
                        .filter(line -> line.endsWith("HTTP/1.1 200 OK"))
                        .limit(count)
                        .count())
                .isEqualTo(count);
    }

    @Test
    void theDetailsOfInvalidPositionsCountWhileTheirBatchIsSaved() {
        api.cluster.disk = new CompletableFuture<>();
        int[] edges = fullOf(UNKNOWN_EDGE);
        edges[0] = 17;
        CompletableFuture<?> reply = api.client.sendAsync(
                HttpRequest.newBuilder(api.uri("/v1/positions"))
                        .headers(BINARY.split(": "))
                        .POST(HttpRequest.BodyPublishers.ofByteArray(batchOn(edges)))
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        TestGateway.await("they are charged", () -> held() > 10e6);
        api.cluster.disk.complete(true);
        reply.join();
    }

    @Test
    void anExportThatIsNotReadGivesItsPlaceToANewOne() throws IOException {
        post(batchOn(fullOf(17))).join();
        api.cluster.book.fix(2);
        while (deaf.size() < Export.MOST_AT_ONCE) {
            deaf.add(api.sendRaw("GET /v1/positions?from=1", new byte[0], 1));
            assertThat(deaf.getLast().getInputStream().read()).isEqualTo('H');
        }
        TestGateway.await(
                "one gets in", () -> api.get("/v1/positions?from=2&until=2").status() == 200);
    }
}
