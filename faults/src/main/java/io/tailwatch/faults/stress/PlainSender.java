package io.tailwatch.faults.stress;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.PositionsJsonWriter;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.Targets;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends positions as a simple program behind a load balancer would: a fixed number of requests at a time, oldest first, one
 * attempt each.
 */
public final class PlainSender implements AutoCloseable {
    private static final int HANDSHAKES_AT_ONCE = 64;

    private record Request(
            long tick, int size, String type, Supplier<byte[]> body, CompletableFuture<Receipt> receipt) {}

    private final ClientOptions options;
    private final Targets targets = new Targets();
    private final SSLContext tls;
    private final ReadyServers ready;
    private final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();
    private final Semaphore handshakes = new Semaphore(HANDSHAKES_AT_ONCE);
    private final List<Thread> lanes;

    /** Returns once each connection has been tried. */
    public PlainSender(ClientOptions options, int connections) throws InterruptedException {
        this.options = options;
        try (HttpClient trusting = targets.newHttpClient(options)) {
            tls = trusting.sslContext();
        }
        ready = new ReadyServers(options);
        CountDownLatch tried = new CountDownLatch(connections);
        lanes = IntStream.range(0, connections)
                .mapToObj(number -> Thread.startVirtualThread(() -> new Lane(number).run(tried)))
                .toList();
        tried.await();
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
        waiting.add(request);
        return request.receipt;
    }

    /** @param reply null unless its status was 200 */
    private static byte[] outcomesOf(int size, @Nullable String reply) {
        byte[] codes = new byte[size];
        Arrays.fill(codes, (reply == null ? Outcome.UNKNOWN : Outcome.ACCEPTED).code());
        if (reply != null && !reply.endsWith("\"rejected\":[]}")) {
            Json.read(reply.getBytes(StandardCharsets.ISO_8859_1), JsonNode.class)
                    .required("rejected")
                    .forEach(rejected -> codes[rejected.required("index").asInt()] = Outcome.valueOf(
                                    rejected.required("reason").asText().toUpperCase(Locale.ROOT))
                            .code());
        }
        return codes;
    }

    @Override
    public void close() {
        lanes.forEach(Thread::interrupt);
        ready.close();
    }

    /** One request at a time, on a connection that is made again when it breaks or its server is unready. */
    private final class Lane {
        private final int number;
        private @Nullable PlainConnection connection;

        Lane(int number) {
            this.number = number;
        }

        void run(CountDownLatch tried) {
            try {
                connectIfPossible(tried);
                while (true) {
                    Request request = waiting.take();
                    try {
                        request.receipt.complete(new Receipt(request.tick, outcomesOf(request.size, post(request))));
                    } catch (RuntimeException e) {
                        request.receipt.completeExceptionally(e);
                    }
                }
            } catch (InterruptedException _) {
                hangUp();
            }
        }

        private void connectIfPossible(CountDownLatch tried) throws InterruptedException {
            try {
                connected();
            } catch (IOException _) {
                // Its first request tries again.
            } finally {
                tried.countDown();
            }
        }

        private @Nullable String post(Request request) throws InterruptedException {
            try {
                PlainConnection.Reply reply = connected().post(request.type, request.body.get());
                if (reply.isLast()) {
                    hangUp();
                }
                return reply.isOk() ? reply.body() : null;
            } catch (IOException _) {
                hangUp();
                return null;
            }
        }

        private PlainConnection connected() throws IOException, InterruptedException {
            URI server = ready.of(number);
            if (connection == null || !connection.server.equals(server)) {
                hangUp();
                handshakes.acquire();
                try {
                    connection = new PlainConnection(server, targets, tls, options.token());
                } finally {
                    handshakes.release();
                }
            }
            return connection;
        }

        private void hangUp() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }
    }
}
