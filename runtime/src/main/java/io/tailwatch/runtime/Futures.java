package io.tailwatch.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What follows a future and changes state. The future's own methods would keep what such a task throws, and the server would
 * go on with its state half changed. Here that is an uncaught failure, which stops a server.
 */
public final class Futures {
    private Futures() {}

    /** Runs the task with the future's result or failure, on the thread that completes it. */
    public static <T> void when(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> task) {
        var _ = after(future, task);
    }

    /** The same, for a future whose failure needs nothing done. */
    public static <T> void ifSucceeds(CompletableFuture<T> future, Consumer<T> task) {
        when(future, (result, failure) -> {
            if (failure == null) {
                task.accept(result);
            }
        });
    }

    /** Like {@link #when}, and ends as the future did once the task has run. */
    public static <T> CompletableFuture<T> after(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> task) {
        return after(future, Runnable::run, task);
    }

    public static <T> CompletableFuture<T> after(
            CompletableFuture<T> future, Executor on, BiConsumer<T, @Nullable Throwable> task) {
        return future.whenCompleteAsync((result, failure) -> runOrStop(() -> task.accept(result, failure)), on);
    }

    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> futures.stream().map(CompletableFuture::resultNow).toList());
    }

    /** For a task that a future or a scheduled executor runs. */
    public static void runOrStop(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error bug) {
            Thread self = Thread.currentThread();
            self.getUncaughtExceptionHandler().uncaughtException(self, bug);
            throw bug;
        }
    }
}
