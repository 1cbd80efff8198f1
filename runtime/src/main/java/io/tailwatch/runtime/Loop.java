package io.tailwatch.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Runs short tasks one at a time, in order. Any thread may add one; none may wait or compute for long. */
public interface Loop extends Executor {
    /** A task that has yet to run. */
    interface Timer {
        void cancel();
    }

    Timer after(Duration delay, Runnable task);

    /** Runs the task after each pause of that length, also if it has thrown. */
    Timer every(Duration pause, Runnable task);

    /** For this loop's tasks only. */
    RandomGenerator random();
}
