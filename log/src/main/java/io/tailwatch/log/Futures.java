package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Steps of saving as futures. */
final class Futures {
    private Futures() {}

    static <T> CompletableFuture<T> on(Loop loop, Supplier<CompletableFuture<T>> step) {
        var begun = new CompletableFuture<CompletableFuture<T>>();
        loop.execute(() -> begun.complete(step.get()));
        return begun.thenCompose(result -> result);
    }

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> futures.stream().map(CompletableFuture::resultNow).toList());
    }
}
