package io.tailwatch.region.tick;

import io.tailwatch.paths.Workers;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A region's computing. Jobs that read it may overlap, and one that changes it runs alone. For the loop only. */
final class Jobs {
    private final Platform platform;
    private final Loop loop;
    private final Runnable onEnd;
    private AtomicBoolean cancelled = new AtomicBoolean();
    private int running;
    private boolean changing;
    private final LongAdder wallNanos = new LongAdder();
    private final LongAdder cpuNanos = new LongAdder();

    /** Every job is followed by {@code onEnd}. */
    Jobs(Platform platform, Loop loop, Runnable onEnd) {
        this.platform = platform;
        this.loop = loop;
        this.onEnd = onEnd;
    }

    /** For a job to spread its work over. */
    Workers workers() {
        return (count, task) -> platform.forEach(Priority.MATCHING, count, task);
    }

    /** For a job: a flag that is raised once that much time has passed. */
    BooleanSupplier after(Duration time) {
        long endNanos = platform.nanos() + time.toNanos();
        return () -> platform.nanos() - endNanos >= 0;
    }

    boolean idle() {
        return running == 0;
    }

    /** Whether a job has the region to itself. */
    boolean isChanging() {
        return changing;
    }

    /** Work is held back until a thread is free for it, so that cheaper work which comes later can pass it. */
    boolean hasRoom() {
        return !changing && running < platform.width(Priority.MATCHING);
    }

    /** The job is given a flag that asks it to end early. Its outcome comes back on the loop. */
    <T> void start(Function<BooleanSupplier, T> job, Consumer<T> then) {
        AtomicBoolean flag = cancelled;
        start(Priority.MATCHING, () -> timed(() -> job.apply(flag::get)), then);
    }

    private <T> T timed(Supplier<T> job) {
        long wall = platform.nanos();
        long cpu = platform.threadCpuNanos();
        T outcome = job.get();
        cpuNanos.add(platform.threadCpuNanos() - cpu);
        wallNanos.add(platform.nanos() - wall);
        return outcome;
    }

    /** How many times their CPU time such jobs have taken since the last call, as they shared their cores with other work. */
    double takeStretch() {
        return (wallNanos.sumThenReset() + 1.0) / (cpuNanos.sumThenReset() + 1.0);
    }

    /** The same for a short job that must not wait for a matching thread. */
    <T> void startUrgent(Supplier<T> job, Consumer<T> then) {
        start(Priority.LIVE, job, then);
    }

    /** For a job that changes the region. Start it only when all is idle. There is no room for another until it ends. */
    <T> void startAlone(Function<BooleanSupplier, T> job, Consumer<T> then) {
        if (!idle()) {
            throw new IllegalStateException("a region is being searched while it should change");
        }
        changing = true;
        AtomicBoolean flag = cancelled;
        start(Priority.MATCHING, () -> job.apply(flag::get), outcome -> {
            changing = false;
            then.accept(outcome);
        });
    }

    void startAlone(Consumer<BooleanSupplier> job) {
        startAlone(
                hurry -> {
                    job.accept(hurry);
                    return true;
                },
                _ -> {});
    }

    /** Raises the flag of every job so far. */
    void cancel() {
        cancelled.set(true);
        cancelled = new AtomicBoolean();
    }

    private <T> void start(Priority priority, Supplier<T> job, Consumer<T> then) {
        running++;
        loop.then(CompletableFuture.supplyAsync(job, platform.workers(priority)), outcome -> {
            running--;
            then.accept(outcome);
            onEnd.run();
        });
    }
}
