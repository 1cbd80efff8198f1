package io.tailwatch.gateway.http.request;

import io.tailwatch.model.wire.Json;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Turns values and failures into JSON responses. */
public final class Replies {
    /** Answers a request with a value to be written as JSON, or with bytes that are JSON already. */
    public interface Endpoint {
        CompletableFuture<?> answer(RoutingContext request);
    }

    /** A stream's Cache-Control. A proxy that compresses holds events back unless it is told not to. */
    public static final String UNBUFFERED = "no-store, no-transform";

    private Replies() {}

    public static Handler<RoutingContext> json(Endpoint endpoint) {
        return request -> whenDone(request, endpoint.answer(request), reply -> send(request.response(), reply));
    }

    /** Continues on the request's own event loop, and fails the request if either step fails. */
    public static <T> void whenDone(RoutingContext request, CompletableFuture<T> future, Consumer<T> next) {
        var eventLoop = request.vertx().getOrCreateContext();
        var _ = future.thenAcceptAsync(next, task -> eventLoop.runOnContext(_ -> task.run()))
                .exceptionally(failure -> {
                    eventLoop.runOnContext(_ -> request.fail(failure));
                    return null;
                });
    }

    public static void refuse(HttpServerResponse response, Refusal refusal) {
        if (response.headWritten() || response.closed()) {
            return;
        }
        switch (refusal.status()) {
            case 401 -> response.putHeader("WWW-Authenticate", "Bearer");
            case 429, 503 -> response.putHeader("Retry-After", "1");
            default -> {}
        }
        refusal.headers().forEach(response::putHeader);
        send(response.setStatusCode(refusal.status()), refusal.body());
    }

    private static void send(HttpServerResponse response, Object reply) {
        if (!response.closed()) {
            byte[] json = reply instanceof byte[] bytes ? bytes : Json.write(reply);
            response.putHeader(Headers.CONTENT_TYPE, Headers.JSON).end(Buffer.buffer(json));
        }
    }
}
