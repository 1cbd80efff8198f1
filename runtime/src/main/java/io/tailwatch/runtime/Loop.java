package io.tailwatch.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs short tasks one at a time, in order. Any thread may add one; none may compute for long, and only
 * those of a {@link Platform#newDiskLoop disk loop} may wait. A task that throws
 * leaves its state half changed, so it ends the loop as an uncaught failure, which stops a server.
 */
public interface Loop extends Executor {
    /** A task that has yet to run. */
    interface Timer {
        void cancel();
    }

    Timer after(Duration delay, Runnable task);

    /** Runs the task after each pause of that length. */
    Timer every(Duration pause, Runnable task);

    /** Runs the task with the future's result or failure.  */
    default <T> void when(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> task) {
        Futures.when(future, (result, failure) -> execute(() -> task.accept(result, failure)));
    }

    /** The same, for a future that can fail only through a bug. */
    default <T> void then(CompletableFuture<T> future, Consumer<T> task) {
        when(future, (_, _) -> task.accept(future.join()));
    }

    /** Begins something on this loop, and gives its outcome. */
    default <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> step) {
        var begun = new CompletableFuture<CompletableFuture<T>>();
        execute(() -> begun.complete(step.get()));
        return begun.thenCompose(result -> result);
    }

    /** For this loop's tasks only. */
    RandomGenerator random();
}
