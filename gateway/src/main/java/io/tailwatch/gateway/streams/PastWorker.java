package io.tailwatch.gateway.streams;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Runs the jobs of streams that are far behind, one at a time, and rests so that any number of those streams get half a core at
 * most. Waiting for a core counts as rest. A low priority would give them nothing under overload. On the loop.
 */
final class PastWorker implements Executor {
    /** Of CPU time. On a busy machine each change of thread takes far longer than a small job. */
    private static final long TURN_NANOS = Duration.ofMillis(5).toNanos();

    /** A rest that took longer than was meant, as on a busy machine, counts for later turns up to this. */
    private static final long MOST_SAVED_NANOS = Duration.ofMillis(100).toNanos();

    private final Platform platform;
    private final Loop loop;
    private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();

    /** During a turn and its rest. */
    private boolean busy;

    /** When the CPU time so far will have been rested for. Only turns use it. */
    private long restedAtNanos;

    PastWorker(Platform platform, Loop loop) {
        this.platform = platform;
        this.loop = loop;
        restedAtNanos = platform.nanos();
    }

    @Override
    public void execute(Runnable job) {
        jobs.add(job);
        if (!busy) {
            next();
        }
    }

    private void next() {
        busy = !jobs.isEmpty();
        if (busy) {
            platform.workers(Priority.LIVE).execute(this::takeTurn);
        }
    }

    /** On a worker. */
    private void takeTurn() {
        long startNanos = platform.nanos();
        long startCpuNanos = platform.threadCpuNanos();
        long usedNanos = 0;
        while (usedNanos < TURN_NANOS && !jobs.isEmpty()) {
            jobs.remove().run();
            usedNanos = platform.threadCpuNanos() - startCpuNanos;
        }
        restedAtNanos = Math.max(restedAtNanos, startNanos - MOST_SAVED_NANOS) + 2 * usedNanos;
        long restNanos = restedAtNanos - platform.nanos();
        if (restNanos <= 0 && !jobs.isEmpty()) {
            platform.workers(Priority.LIVE).execute(this::takeTurn);
        } else {
            loop.after(Duration.ofNanos(Math.max(0, restNanos)), this::next);
        }
    }
}
