package io.tailwatch.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs in order of arrival, on at most so many of another executor's threads. Unlike a fixed pool it takes only the
 * threads that it needs, and runs the jobs that wait even after a shutdown, so that each can end its future.
 */
final class Lanes implements Executor {
    private final Executor threads;
    private final int most;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int busy;

    Lanes(Executor threads, int most) {
        this.threads = threads;
        this.most = most;
    }

    /** The job must not throw. If this does, because no thread could be started, the job is not run. */
    @Override
    public synchronized void execute(Runnable job) {
        if (busy == most) {
            waiting.add(job);
        } else {
            threads.execute(() -> work(job));
            busy++;
        }
    }

    private void work(Runnable first) {
        for (Runnable job = first; job != null; job = next()) {
            job.run();
        }
    }

    private synchronized @Nullable Runnable next() {
        Runnable job = waiting.poll();
        busy -= job == null ? 1 : 0;
        return job;
    }
}
