package io.tailwatch.gateway.http.request;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Reads request bodies whatever their content type says, and charges them until they are answered. */
public final class Bodies {
    /** Charged to every request, so that a flood of tiny ones is bounded too. */
    private static final int OVERHEAD_BYTES = 4096;

    /**
     * A flood ignores refusals but waits for them, so a body that is refused for what it is or for overload is answered
     * as if it had been read, unpacked, at this speed, within a second. By then it holds no memory.
     */
    private static final int REFUSED_BYTES_PER_MILLI = 1 << 10;

    /** What takes much more memory than the body's bytes is to be added to the share. */
    public interface Answer<B, T> {
        CompletableFuture<T> to(B body, RequestMemory.Share share);
    }

    private final Platform platform;
    private final RequestMemory memory;
    private final Unpacker unpacker;

    public Bodies(Platform platform, RequestMemory memory) {
        this.platform = platform;
        this.memory = memory;
        unpacker = new Unpacker(platform);
    }

    /** Reads the body and passes it on. Its bytes stay charged until the answer is known, even if the client leaves. */
    public <T> CompletableFuture<T> read(RoutingContext context, int maxBytes, Answer<byte[], T> answer) {
        return readInPieces(context, maxBytes, (body, share) -> answer.to(body.readAllBytes(), share));
    }

    /** The same without a copy of it all. */
    public <T> CompletableFuture<T> readInPieces(RoutingContext context, int maxBytes, Answer<Body, T> answer) {
        Upload upload = new Upload(maxBytes);
        upload.start(context.request());
        String encoding = Objects.requireNonNullElse(context.request().getHeader(Headers.CONTENT_ENCODING), "identity");
        boolean packed = !encoding.equalsIgnoreCase("identity");
        return (packed
                        ? upload.body.thenCompose(body ->
                                upload.unpack(body.readAllBytes(), encoding).thenApply(Body::of))
                        : upload.body)
                .thenCompose(body -> answer.to(body, upload.share))
                .whenComplete((_, _) -> {
                    upload.share.release();
                    upload.chunks.clear();
                })
                .exceptionallyCompose(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    long millis =
                            refusalMillis(refusal.status() < 500 ? Math.max(upload.size, upload.unpackedSize) : 0);
                    CompletableFuture<T> later = new CompletableFuture<>();
                    context.vertx().setTimer(millis, _ -> later.completeExceptionally(refusal));
                    return later;
                });
    }

    /** Drops the body as it comes, so that it takes no memory and next to no time. */
    public <T> CompletableFuture<T> refuseUnread(RoutingContext context, Refusal refusal) {
        CompletableFuture<T> later = new CompletableFuture<>();
        HttpServerRequest request = context.request();
        request.handler(_ -> {})
                .endHandler(_ -> context.vertx()
                        .setTimer(refusalMillis(request.bytesRead()), _ -> later.completeExceptionally(refusal)))
                .exceptionHandler(_ -> later.completeExceptionally(refusal))
                .resume();
        return later;
    }

    public static Refusal cutOff() {
        return new Refusal(408, "the body did not arrive in full");
    }

    private static long refusalMillis(long bytes) {
        return Math.clamp(bytes / REFUSED_BYTES_PER_MILLI, 1, 1000);
    }

    /** Where to do work that would hold up an event loop if it is big. Small work is not worth a thread switch. */
    public Executor executor(boolean big) {
        return executor(big, Priority.LIVE);
    }

    public Executor executor(boolean big, Priority priority) {
        return big ? platform.workers(priority) : Runnable::run;
    }

    private final class Upload {
        final CompletableFuture<Body> body = new CompletableFuture<>();
        final RequestMemory.Share share = memory.open(() -> body.completeExceptionally(RequestMemory.full()));
        final Queue<Buffer> chunks = new ConcurrentLinkedQueue<>();
        private final int maxBytes;
        volatile int size;
        volatile long unpackedSize;

        Upload(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        /** After a refusal the rest is read and dropped, since many clients read no reply until they have sent all. */
        void start(HttpServerRequest request) {
            share.add(OVERHEAD_BYTES);
            request.handler(this::append)
                    .endHandler(_ -> end())
                    .exceptionHandler(_ -> body.completeExceptionally(cutOff()))
                    .resume();
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Only the connection's event loop writes.
        private void append(Buffer chunk) {
            if (chunk.length() > maxBytes - size) {
                body.completeExceptionally(tooLarge());
            } else {
                size += chunk.length();
                // A chunk costs more to hold than its bytes, which matters if they come one at a time.
                if (share.add(Math.max(chunk.length(), 64))) {
                    chunks.add(chunk);
                }
            }
        }

        /** It is charged and limited as it grows, so a small body cannot swell past what a plain one may be. */
        CompletableFuture<byte[]> unpack(byte[] packed, String encoding) {
            if (!encoding.matches("(?i)(x-)?gzip")) {
                throw new Refusal(400, "the Content-Encoding " + Numbers.quote(encoding) + " is not read; use gzip");
            }
            unpackedSize = Unpacker.statedSize(packed);
            return unpacker.unpack(packed, (bytes, soFar) -> {
                unpackedSize = (long) soFar + bytes;
                if (bytes > maxBytes - soFar) {
                    throw tooLarge();
                }
                if (!share.add(bytes)) {
                    throw RequestMemory.full();
                }
            });
        }

        private Refusal tooLarge() {
            return new Refusal(
                    413,
                    "the body is over %d bytes; a request takes at most %d positions or %d queries"
                            .formatted(maxBytes, PositionBatch.MAX_SIZE, Query.MAX_PER_REQUEST));
        }

        private void end() {
            if (body.isDone() || !share.settle()) {
                return;
            }
            var whole = new Body(chunks);
            chunks.clear();
            body.complete(whole);
        }
    }
}
