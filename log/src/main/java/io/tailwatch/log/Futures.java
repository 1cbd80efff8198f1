package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Steps of saving as futures, so that whatever one of them throws reaches those who wait for it. */
final class Futures {
    private Futures() {}

    static <T> CompletableFuture<T> on(Loop loop, Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, loop);
    }

    static <T> CompletableFuture<T> after(Loop loop, Duration pause, Supplier<CompletableFuture<T>> step) {
        var paused = new CompletableFuture<Supplier<CompletableFuture<T>>>();
        loop.after(pause, () -> paused.complete(step));
        return paused.thenCompose(Supplier::get);
    }

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> futures.stream().map(CompletableFuture::resultNow).toList());
    }
}
