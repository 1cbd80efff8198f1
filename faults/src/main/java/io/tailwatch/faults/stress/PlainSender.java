package io.tailwatch.faults.stress;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.PositionsJsonWriter;
import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Sends positions as a simple program behind a load balancer would: a fixed number of requests at a time, oldest first, one
 * attempt each.
 */
public final class PlainSender implements AutoCloseable {
    private final ReadyServers ready;
    private final Caller caller;
    private final ExecutorService connections;

    public PlainSender(ClientOptions options, int connections) {
        ready = new ReadyServers(options);
        caller = new Caller(options, ready::get);
        this.connections = Executors.newFixedThreadPool(connections);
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
        return send(batch.tick(), batch.fixes().size(), "application/json", () -> PositionsJsonWriter.write(batch));
    }

    private CompletableFuture<Receipt> send(long tick, int size, String type, Supplier<byte[]> body) {
        return CompletableFuture.supplyAsync(() -> new Receipt(tick, outcomesOf(size, type, body.get())), connections);
    }

    private byte[] outcomesOf(int size, String type, byte[] request) {
        Optional<String> reply;
        try {
            reply = caller.call("POST", "/v1/positions", type, request);
        } catch (InterruptedException stopped) {
            throw new CompletionException(stopped);
        }
        byte[] codes = new byte[size];
        Arrays.fill(codes, (reply.isPresent() ? Outcome.ACCEPTED : Outcome.UNKNOWN).code());
        reply.map(body -> Json.read(body.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .ifPresent(body -> body.required("rejected")
                        .forEach(rejected -> codes[rejected.required("index").asInt()] = Outcome.valueOf(
                                        rejected.required("reason").asText().toUpperCase(Locale.ROOT))
                                .code()));
        return codes;
    }

    @Override
    public void close() {
        connections.shutdownNow();
        caller.close();
        ready.close();
    }
}
