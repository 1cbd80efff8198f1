package io.tailwatch.transport;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** This server's handler for each topic. Thread-safe. */
public final class Handlers {
    private final int self;
    private final Map<Topic, Peers.Handler> byTopic = new ConcurrentHashMap<>();

    public Handlers(int self) {
        this.self = self;
    }

    public void put(Topic topic, Peers.Handler handler) {
        byTopic.put(topic, handler);
    }

    /**
     * Fails with {@link NotSentException} only if there is no handler. A handler's own failure is always wrapped, since
     * an unsent call of its own says nothing about this one.
     */
    public CompletableFuture<byte[]> handle(int caller, Topic topic, byte[] request) {
        Peers.Handler handler = byTopic.get(topic);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    new NotSentException("server " + self + " does not serve " + topic + " yet"));
        }
        return CompletableFuture.completedFuture(request)
                .thenCompose(bytes -> handler.handle(caller, bytes))
                .exceptionally(failure -> {
                    Throwable cause = Failures.cause(failure);
                    throw new CallFailedException(topic + " failed on server " + self + ": " + cause, cause);
                });
    }
}
