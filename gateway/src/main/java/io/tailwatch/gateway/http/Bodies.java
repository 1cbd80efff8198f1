package io.tailwatch.gateway.http;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Reads request bodies whatever their content type says, within one budget for all the requests that are being read or
 * answered. A body that has not arrived holds its share only until a newer request needs it, so stalled uploads need no
 * timeout and cannot keep anyone out.
 */
final class Bodies {
    static final long MAX_BYTES_IN_FLIGHT = 128 << 20;

    /** Charged to every request, so that a flood of tiny ones is bounded too. */
    private static final int OVERHEAD_BYTES = 4096;

    /**
     * A flood ignores Retry-After but waits for its replies, so a request that is refused for overload is answered as
     * if it had been read at this speed, within a second. By then it holds no memory.
     */
    private static final int REFUSED_BYTES_PER_MILLI = 1 << 10;

    private final Platform platform;

    // Guarded by this.
    private final SequencedSet<Upload> arriving = new LinkedHashSet<>();
    private long inFlight;

    /** The share of the bodies that have arrived, which nothing can free sooner. */
    private long arrived;

    Bodies(Platform platform) {
        this.platform = platform;
    }

    /** Reads the body and passes it on. Its bytes stay charged until the answer is known, even if the client leaves. */
    <T> CompletableFuture<T> read(RoutingContext context, int maxBytes, Function<byte[], CompletableFuture<T>> answer) {
        Upload upload = new Upload(maxBytes);
        upload.start(context.request());
        return upload.body
                .thenCompose(answer)
                .whenComplete((_, _) -> refund(upload))
                .exceptionallyCompose(failure -> refuse(context.vertx(), Refusal.of(failure), upload.size));
    }

    private static <T> CompletableFuture<T> refuse(Vertx vertx, Refusal refusal, int bytes) {
        long millis = refusal.status() == 429 ? Math.min(1000, bytes / REFUSED_BYTES_PER_MILLI) : 0;
        if (millis == 0) {
            return CompletableFuture.failedFuture(refusal);
        }
        CompletableFuture<T> later = new CompletableFuture<>();
        vertx.setTimer(millis, _ -> later.completeExceptionally(refusal));
        return later;
    }

    /** Where to do work that would hold up an event loop if it is big. Small work is not worth a thread switch. */
    Executor executor(boolean big) {
        return executor(big, Priority.LIVE);
    }

    Executor executor(boolean big, Priority priority) {
        return big ? platform.workers(priority) : Runnable::run;
    }

    synchronized long bytesInFlight() {
        return inFlight;
    }

    /** Adds a chunk to an upload, and returns the uploads that have to go for it, which may include that one. */
    private synchronized List<Upload> charge(Upload upload, Buffer chunk, int bytes) {
        if (!arriving.contains(upload)) {
            return List.of();
        }
        upload.chunks.add(chunk);
        upload.charged += bytes;
        inFlight += bytes;
        // The larger a request, the sooner it is refused, so a flood of large ones leaves room for the rest.
        long limit = MAX_BYTES_IN_FLIGHT - Math.min(8 * upload.charged, MAX_BYTES_IN_FLIGHT / 20);
        List<Upload> ousted = new ArrayList<>(0);
        while (inFlight > limit && arriving.contains(upload)) {
            ousted.add(arrived + upload.charged > limit ? upload : arriving.getFirst());
            refund(ousted.getLast());
        }
        return ousted;
    }

    private synchronized void refund(Upload upload) {
        arrived -= arriving.remove(upload) ? 0 : upload.charged;
        upload.chunks.clear();
        inFlight -= upload.charged;
        upload.charged = 0;
    }

    private final class Upload {
        final CompletableFuture<byte[]> body = new CompletableFuture<>();
        final List<Buffer> chunks = new ArrayList<>();
        private final int maxBytes;
        volatile int size;
        long charged;

        Upload(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        /** After a refusal the rest is read and dropped, since many clients read no reply until they have sent all. */
        void start(HttpServerRequest request) {
            synchronized (Bodies.this) {
                arriving.add(this);
            }
            add(Buffer.buffer(0), OVERHEAD_BYTES);
            request.handler(this::append)
                    .endHandler(_ -> end())
                    .exceptionHandler(
                            _ -> body.completeExceptionally(new Refusal(408, "the body did not arrive in full")))
                    .resume();
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Only the connection's event loop writes.
        private void append(Buffer chunk) {
            if (chunk.length() > maxBytes - size) {
                body.completeExceptionally(new Refusal(
                        413,
                        "the body is over %d bytes; a request takes at most %d positions or %d queries"
                                .formatted(maxBytes, PositionBatch.MAX_SIZE, Query.MAX_PER_REQUEST)));
            } else {
                size += chunk.length();
                // A chunk costs more to hold than its bytes, which matters if they come one at a time.
                add(chunk, Math.max(chunk.length(), 64));
            }
        }

        private void add(Buffer chunk, int bytes) {
            for (Upload ousted : charge(this, chunk, bytes)) {
                ousted.body.completeExceptionally(
                        new Refusal(429, "this server is overloaded: too many request bytes are waiting"));
            }
        }

        private void end() {
            synchronized (Bodies.this) {
                if (!arriving.remove(this)) {
                    return;
                }
                arrived += charged;
            }
            byte[] whole = new byte[size];
            int at = 0;
            for (Buffer chunk : chunks) {
                chunk.getBytes(whole, at);
                at += chunk.length();
            }
            chunks.clear();
            body.complete(whole);
        }
    }
}
