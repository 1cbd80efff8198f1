package io.tailwatch.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/**
 * Real threads and clocks. The server's JVM flags turn the lower thread priority into a nice level. A thread inherits its
 * starter's level and may not rise above it, so all are started at once, and this and its loops must be made on an ordinary thread.
 */
public final class ThreadPlatform implements Platform {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Map<Priority, ThreadPool> pools = new EnumMap<>(Priority.class);
    private final List<ThreadLoop> loops = new CopyOnWriteArrayList<>();
    private final TickTrace trace = new TickTrace(System::nanoTime);

    public ThreadPlatform(int cores) {
        for (Priority priority : Priority.values()) {
            int level = priority.compareTo(Priority.MATCHING) < 0 ? Thread.NORM_PRIORITY : Thread.MIN_PRIORITY;
            int threads = priority == Priority.WARM_UP ? 1 : cores;
            pools.put(priority, new ThreadPool(priority.name().toLowerCase(Locale.ROOT), threads, level));
        }
    }

    @Override
    public Loop newLoop(String name) {
        ThreadLoop loop = new ThreadLoop(name);
        loops.add(loop);
        return loop;
    }

    @Override
    public Executor workers(Priority priority) {
        return pool(priority);
    }

    @Override
    public int width(Priority priority) {
        return pool(priority).size();
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer task) {
        // A region does one thing at a time, but a large read must not hold up a small one.
        pool(priority).forEach(count, task, priority != Priority.MATCHING);
    }

    @Override
    public long cpuNanos(Priority priority) {
        return pool(priority).cpuNanos();
    }

    @Override
    public long threadCpuNanos() {
        return ThreadPool.THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public long wantedCpuNanos() {
        return pool(Priority.SAVING).wantedNanos()
                + pool(Priority.LIVE).wantedNanos()
                + pool(Priority.MATCHING).wantedNanos();
    }

    /** Whether the workers above the background have fewer tasks now than there are cores. */
    public boolean hasIdleCore() {
        return pool(Priority.SAVING).unfinishedTasks()
                        + pool(Priority.LIVE).unfinishedTasks()
                        + pool(Priority.MATCHING).unfinishedTasks()
                < width(Priority.MATCHING);
    }

    @Override
    public long processCpuNanos() {
        return SYSTEM.getProcessCpuTime();
    }

    @Override
    public TickTrace trace() {
        return trace;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public InstantSource wall() {
        return InstantSource.system();
    }

    @Override
    public void close() {
        loops.forEach(ThreadLoop::close);
        pools.values().forEach(ThreadPool::close);
    }

    private ThreadPool pool(Priority priority) {
        return Objects.requireNonNull(pools.get(priority));
    }
}
