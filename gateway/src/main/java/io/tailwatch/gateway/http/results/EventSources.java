package io.tailwatch.gateway.http.results;

import io.tailwatch.gateway.http.request.Refusal;
import io.vertx.core.http.HttpServerRequest;

/** What a browser's EventSource needs to come through a fault. It gives up for good at any status but 200. */
public final class EventSources {
    /** It would wait 3 s to reconnect, and so miss a deadline. */
    static final String RECONNECT_SOON = "retry: 250\n";

    private static final String MEDIA_TYPE = "text/event-stream";

    private EventSources() {}

    /** Only a browser's EventSource sends all of these. Any other client can read a status, and gets it. */
    public static boolean sent(HttpServerRequest request) {
        return MEDIA_TYPE.equals(request.getHeader("Accept"))
                && "no-cache".equals(request.getHeader("Cache-Control"))
                && (request.headers().contains("Sec-Fetch-Mode")
                        || request.headers().contains("Origin"));
    }

    /** Answers with a stream that ends at once. Its comment names the cause. */
    public static void tryLater(HttpServerRequest request, Refusal refusal) {
        if (!request.response().headWritten() && !request.response().closed()) {
            String cause = String.valueOf(refusal.getMessage()).replaceAll("[\r\n]", " ");
            request.response()
                    .putHeader("Content-Type", MEDIA_TYPE)
                    .putHeader("Connection", "close")
                    .end("retry: 500\n: " + refusal.status() + " " + cause + "\n");
        }
    }
}
