package io.tailwatch.transport;

import java.util.concurrent.CompletableFuture;

/**
 * Stops a server that has met another history than its own. Nothing shows which of the two should go on, so it changes no
 * file and leaves that to the operator. It has no majority from then on. Thread-safe.
 */
public final class DivergenceCheck {
    private final CompletableFuture<String> cause = new CompletableFuture<>();

    /** The first cause stands. */
    public void trip(String why) {
        cause.complete(why);
    }

    public boolean isTripped() {
        return cause.isDone();
    }

    /** Completes on any thread, so what follows must not wait. */
    public CompletableFuture<String> whenTripped() {
        return cause.copy();
    }
}
