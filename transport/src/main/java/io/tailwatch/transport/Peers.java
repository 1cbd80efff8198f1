package io.tailwatch.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Requests and replies between servers. A call to oneself skips the network. */
public interface Peers {
    /** Of a request or a reply. */
    int MAX_BODY_BYTES = 1 << 30;
    /** Runs on a network thread, so it must not block. A failed future fails the caller's. */
    interface Handler {
        CompletableFuture<byte[]> handle(int caller, byte[] request);
    }

    int self();

    void serve(Topic topic, Handler handler);

    /** Fails at the timeout, or sooner if the connection breaks. Completes on a network thread. */
    CompletableFuture<byte[]> call(int server, Topic topic, byte[] request, Duration timeout);

    /**
     * The same for a request that may be handled more than once, and whose handler does not ask who the caller is. If
     * the way to the server is found to have stalled, copies go through other servers.
     *
     * @param beforeCopy is run before each copy is sent, and never after the call has ended
     */
    default CompletableFuture<byte[]> callRepeatable(
            int server, Topic topic, byte[] request, Duration timeout, Runnable beforeCopy) {
        return call(server, topic, request, timeout);
    }

    default CompletableFuture<byte[]> callRepeatable(int server, Topic topic, byte[] request, Duration timeout) {
        return callRepeatable(server, topic, request, timeout, () -> {});
    }

    /** Says that a reply from the server is overdue, so that the way there is checked. Cheap enough to repeat. */
    default void suspect(int server) {}
}
