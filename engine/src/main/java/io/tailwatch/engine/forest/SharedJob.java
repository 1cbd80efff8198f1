package io.tailwatch.engine.forest;

import io.tailwatch.paths.Workers;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Threads that all need one job done. The first to come leads it, and the others are its workers until it has ended. */
final class SharedJob {
    private static final long IDLE_NANOS = 100_000;

    private final AtomicBoolean led = new AtomicBoolean();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    /** Returns when the job has ended. Only the first caller's is run. */
    void join(Consumer<Workers> job) {
        if (!led.getAndSet(true)) {
            var _ = ended.completeAsync(() -> lead(job), Runnable::run);
        }
        workUntil(ended);
    }

    private boolean lead(Consumer<Workers> job) {
        job.accept(this::share);
        return true;
    }

    private void share(int count, IntConsumer task) {
        CompletableFuture<?>[] round = new CompletableFuture<?>[count];
        Arrays.setAll(round, i -> CompletableFuture.runAsync(() -> task.accept(i), tasks::add));
        workUntil(CompletableFuture.allOf(round));
    }

    private void workUntil(CompletableFuture<?> done) {
        while (!done.isDone()) {
            Runnable task = tasks.poll();
            if (task == null) {
                LockSupport.parkNanos(IDLE_NANOS);
            } else {
                task.run();
            }
        }
        done.join();
    }
}
