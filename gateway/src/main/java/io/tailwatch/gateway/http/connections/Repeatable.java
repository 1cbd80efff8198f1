package io.tailwatch.gateway.http.connections;

import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.RequestMemory;
import java.util.concurrent.CompletableFuture;

/** A route's way to answer a request whose head is that of one which it has let in and answered. */
public interface Repeatable {
    /**
     * A reply with the status 200.
     *
     * @param headerLines those beyond the usual ones, each with its line end
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Reply(String headerLines, byte[] json) {}

    /** It may throw or fail only if the request has had no effect, since that then goes to the route like any other. */
    CompletableFuture<Reply> answer(Body body, RequestMemory.Share share);
}
