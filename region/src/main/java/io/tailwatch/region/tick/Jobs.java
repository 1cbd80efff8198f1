package io.tailwatch.region.tick;

import io.tailwatch.paths.Workers;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A run's computing. Jobs that read its region may overlap, and one that changes it runs alone. For the loop only. */
final class Jobs {
    private final Platform platform;
    private final Priority priority;
    private final Loop loop;
    private final Runnable onEnd;
    private final Consumer<Throwable> onFailure;
    private AtomicBoolean cancelled = new AtomicBoolean();
    private @Nullable Runnable waiting;
    private int running;

    /** Every job is followed by {@code onEnd}, and one that has thrown by {@code onFailure} before that. */
    Jobs(Platform platform, Priority priority, Loop loop, Runnable onEnd, Consumer<Throwable> onFailure) {
        this.platform = platform;
        this.priority = priority;
        this.loop = loop;
        this.onEnd = onEnd;
        this.onFailure = onFailure;
    }

    /** For a job to spread its work over. */
    Workers workers() {
        return (count, task) -> platform.forEach(priority, count, task);
    }

    /** For a job: its flag, raised also once that much time has passed. */
    BooleanSupplier orAfter(BooleanSupplier flag, Duration time) {
        long endNanos = platform.nanos() + time.toNanos();
        return () -> flag.getAsBoolean() || platform.nanos() - endNanos >= 0;
    }

    boolean idle() {
        return running == 0;
    }

    /** Work is held back until a thread is free for it, so that cheaper work which comes later can pass it. */
    boolean hasRoom() {
        return running < platform.width(priority);
    }

    /** The job is given a flag that asks it to end early. Its outcome comes back on the loop. */
    <T> void start(Function<BooleanSupplier, T> job, Consumer<T> then) {
        start(job, cancelled, then);
    }

    /** Asks the running jobs to end, and starts this one when they have. Start no other until all is idle again. */
    void startAlone(Consumer<BooleanSupplier> job) {
        cancel();
        AtomicBoolean flag = cancelled;
        waiting = () -> start(
                stop -> {
                    job.accept(stop);
                    return true;
                },
                flag,
                _ -> {});
        startWaiting();
    }

    /** Raises the flag of every job so far. */
    void cancel() {
        cancelled.set(true);
        cancelled = new AtomicBoolean();
    }

    private <T> void start(Function<BooleanSupplier, T> job, AtomicBoolean flag, Consumer<T> then) {
        running++;
        var _ = CompletableFuture.supplyAsync(() -> job.apply(flag::get), platform.workers(priority))
                .whenComplete((outcome, failure) -> loop.execute(() -> {
                    running--;
                    if (failure == null) {
                        then.accept(outcome);
                    } else {
                        waiting = null;
                        onFailure.accept(failure);
                    }
                    startWaiting();
                    onEnd.run();
                }));
    }

    private void startWaiting() {
        Runnable next = waiting;
        if (next != null && running == 0) {
            waiting = null;
            next.run();
        }
    }
}
