package io.tailwatch.transport;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** This server's handler for each topic. Thread-safe. */
final class Handlers {
    private final int self;
    private final Map<Topic, Peers.Handler> byTopic = new ConcurrentHashMap<>();

    Handlers(int self) {
        this.self = self;
    }

    static NotSentException unserved(int server, Topic topic) {
        return new NotSentException("server " + server + " does not serve " + topic + " yet");
    }

    void put(Topic topic, Peers.Handler handler) {
        byTopic.put(topic, handler);
    }

    /**
     * Fails with {@link NotSentException} only if there is no handler. A handler's own failure is always wrapped, since
     * an unsent call of its own says nothing about this one.
     */
    CompletableFuture<byte[]> handle(int caller, Topic topic, byte[] request) {
        Peers.Handler handler = byTopic.get(topic);
        if (handler == null) {
            return CompletableFuture.failedFuture(unserved(self, topic));
        }
        var reply = new CompletableFuture<byte[]>();
        try {
            var _ = handler.handle(caller, request).whenComplete((answer, failure) -> {
                if (failure == null) {
                    reply.complete(answer);
                } else {
                    reply.completeExceptionally(failed(topic, failure));
                }
            });
        } catch (RuntimeException e) {
            reply.completeExceptionally(failed(topic, e));
        }
        return reply;
    }

    private CallFailedException failed(Topic topic, Throwable failure) {
        Throwable cause = Failures.cause(failure);
        return new CallFailedException(topic + " failed on server " + self + ": " + cause, cause);
    }
}
