package io.tailwatch.runtime;

import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** All that coordination code may know of time and threads, so that a whole cluster can run from one seed. */
public interface Platform extends AutoCloseable {
    /** A new thread of control, for one state machine or for several that share their state. */
    Loop newLoop(String name);

    /** A loop whose tasks may wait for the disk. Nothing that is due at a time, such as a heartbeat or a result, may wait for it. */
    default Loop newDiskLoop(String name) {
        return newLoop(name);
    }

    /** Workers that only compute. They never wait, and hand what they find back to a loop. */
    Executor workers(Priority priority);

    /** How many tasks of that priority can run at once. */
    int width(Priority priority);

    /** Runs tasks 0 to {@code count - 1} and returns when all have ended. For workers, never for a loop. */
    void forEach(Priority priority, int count, IntConsumer task);

    /** CPU nanoseconds that the workers of that priority have used. */
    long cpuNanos(Priority priority);

    /** CPU nanoseconds that the calling thread has used. */
    long threadCpuNanos();

    /** The CPU nanoseconds that workers above the background would have used, had a core been free for each task. */
    default long wantedCpuNanos() {
        return 0;
    }

    /** CPU nanoseconds that the whole process has used. */
    default long processCpuNanos() {
        return 0;
    }

    /** The most that the heap may grow to. */
    default long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    /** Where every part notes the steps of a tick. By default nothing is kept. */
    default TickTrace trace() {
        return new TickTrace(this::nanos);
    }

    /** Monotonic time. */
    long nanos();

    /** This machine's own clock, which may be wrong. */
    InstantSource wall();

    @Override
    void close();
}
