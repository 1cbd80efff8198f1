package io.tailwatch.gateway.streams;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs the jobs of streams that are far behind, one at a time, and rests after each for as long as it took. So any number
 * of those streams get half a core at most. A low priority would give them nothing under overload. On the loop.
 */
final class PastWorker implements Executor {
    private final Platform platform;
    private final Loop loop;

    /** The first is running, or has just run. */
    private final Queue<Runnable> jobs = new ArrayDeque<>();

    PastWorker(Platform platform, Loop loop) {
        this.platform = platform;
        this.loop = loop;
    }

    @Override
    public void execute(Runnable job) {
        jobs.add(job);
        if (jobs.size() == 1) {
            start(job);
        }
    }

    private void start(Runnable job) {
        platform.workers(Priority.LIVE).execute(() -> {
            long startNanos = platform.nanos();
            job.run();
            loop.after(Duration.ofNanos(platform.nanos() - startNanos), this::next);
        });
    }

    private void next() {
        jobs.remove();
        if (!jobs.isEmpty()) {
            start(jobs.element());
        }
    }
}
