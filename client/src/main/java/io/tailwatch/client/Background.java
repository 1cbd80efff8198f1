package io.tailwatch.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads that all clients share. They end when idle, and no close stops them, so they can always end a future. */
final class Background {
    private static final int MOST_CALLBACKS = 128;

    /** Not the JDK's, which any code in the process can hold up. */
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1, NewerJava::daemon);

    private static final Executor CALLBACKS =
            new Lanes(NewerJava.requestThreads(), NewerJava.mostRequestThreads(MOST_CALLBACKS));

    static {
        TIMER.setRemoveOnCancelPolicy(true);
        TIMER.setKeepAliveTime(1, TimeUnit.MINUTES);
        TIMER.allowCoreThreadTimeOut(true);
    }

    private Background() {}

    /** The job must not block, nor run a caller's code. */
    static Future<?> after(Duration delay, Runnable job) {
        return TIMER.schedule(job, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    }

    /** For a job that may block. If the process has no thread left, it is run here. */
    static void run(Runnable job) {
        try {
            CALLBACKS.execute(job);
        } catch (OutOfMemoryError noThread) {
            job.run();
        }
    }

    /** Ends a caller's future like one of ours. What the caller has chained to it then holds up none of our threads. */
    static <T> void pass(CompletableFuture<T> ours, CompletableFuture<T> callers) {
        var unused = ours.whenComplete((T value, @Nullable Throwable failure) -> run(() -> {
            if (failure == null) {
                callers.complete(value);
            } else {
                callers.completeExceptionally(failure);
            }
        }));
    }
}
