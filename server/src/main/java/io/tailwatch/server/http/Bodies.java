package io.tailwatch.server.http;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.net.Failures;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Reads request bodies whatever their content type says, within one budget for all the requests that are being read or
 * answered.
 */
final class Bodies implements AutoCloseable {
    static final long MAX_BYTES_IN_FLIGHT = 128 << 20;

    /** Charged to every request, so that a flood of tiny ones is bounded too. */
    private static final int OVERHEAD_BYTES = 4096;

    private static final long MAX_UPLOAD_MILLIS = 60_000;

    private final AtomicLong inFlight = new AtomicLong();

    // Its queue is bounded by the budget.
    private final ExecutorService workers = Executors.newFixedThreadPool(
            Math.min(8, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().daemon().name("gateway-worker-", 0).factory());

    /** Reads the body and passes it on. Its bytes stay charged until the answer is known, even if the client leaves. */
    <T> CompletableFuture<T> read(RoutingContext context, int maxBytes, Function<byte[], CompletableFuture<T>> answer) {
        Upload upload = new Upload(maxBytes);
        upload.start(context.request());
        // On the event loop's own timer, which wakes no other thread.
        Vertx vertx = context.vertx();
        long timer = vertx.setTimer(MAX_UPLOAD_MILLIS, _ -> upload.body.completeExceptionally(new TimeoutException()));
        return upload.body
                .whenComplete((_, _) -> vertx.cancelTimer(timer))
                .exceptionally(failure -> {
                    throw Failures.cause(failure) instanceof Refusal refusal
                            ? refusal
                            : new Refusal(408, "the body did not arrive in full within a minute");
                })
                .thenCompose(answer)
                .whenComplete((_, _) -> upload.refund());
    }

    /** Where to do work that would hold up an event loop if it is big. Small work is not worth a thread switch. */
    Executor executor(boolean big) {
        return big ? workers : Runnable::run;
    }

    long bytesInFlight() {
        return inFlight.get();
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }

    private final class Upload {
        final CompletableFuture<byte[]> body = new CompletableFuture<>();
        private final int maxBytes;
        private final List<Buffer> chunks = new ArrayList<>();
        private int size;
        private long charged;

        Upload(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        /** After a refusal the rest is read and dropped, since many clients read no reply until they have sent all. */
        void start(HttpServerRequest request) {
            charge(OVERHEAD_BYTES);
            request.handler(this::append)
                    .endHandler(_ -> body.complete(join()))
                    .exceptionHandler(body::completeExceptionally)
                    .resume();
        }

        private synchronized void append(Buffer chunk) {
            if (body.isDone()) {
                return;
            }
            if (chunk.length() > maxBytes - size) {
                body.completeExceptionally(new Refusal(
                        413,
                        "the body is over %d bytes; a request takes at most %d positions or %d queries"
                                .formatted(maxBytes, PositionBatch.MAX_SIZE, Query.MAX_PER_REQUEST)));
                return;
            }
            size += chunk.length();
            chunks.add(chunk);
            // A chunk costs more to hold than its bytes, which matters if they come one at a time.
            charge(Math.max(chunk.length(), 64));
        }

        private synchronized void charge(int bytes) {
            charged += bytes;
            // The larger a request, the sooner it is refused, so a flood of large ones leaves room for the rest.
            if (inFlight.addAndGet(bytes) > MAX_BYTES_IN_FLIGHT - Math.min(8 * charged, MAX_BYTES_IN_FLIGHT / 20)) {
                body.completeExceptionally(
                        new Refusal(429, "this server is overloaded: too many request bytes are waiting"));
            }
        }

        private synchronized byte[] join() {
            byte[] whole = new byte[size];
            int at = 0;
            for (Buffer chunk : chunks) {
                chunk.getBytes(whole, at);
                at += chunk.length();
            }
            chunks.clear();
            return whole;
        }

        synchronized void refund() {
            inFlight.addAndGet(-charged);
            charged = 0;
            size = 0;
            chunks.clear();
        }
    }
}
