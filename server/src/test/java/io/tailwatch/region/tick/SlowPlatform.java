package io.tailwatch.region.tick;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.testkit.SimulatedTime;
import java.time.Duration;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** Simulated time in which the jobs of a priority can be made slow, and then get little done in one slice. */
final class SlowPlatform implements Platform {
    final Map<Priority, Duration> jobTimes = new EnumMap<>(Priority.class);

    private final SimulatedTime time;
    private final Loop delays;
    long heapBytes = 4L << 30;
    private long stepNanos;
    private long spentNanos;

    SlowPlatform(SimulatedTime time) {
        this.time = time;
        delays = time.newLoop("delays");
    }

    @Override
    public Executor workers(Priority priority) {
        return job -> {
            Duration takes = jobTimes.getOrDefault(priority, Duration.ZERO);
            delays.after(takes, () -> {
                stepNanos = takes.toNanos();
                job.run();
                stepNanos = 0;
                spentNanos = 0;
            });
        };
    }

    @Override
    public long nanos() {
        spentNanos += stepNanos;
        return time.nanos() + spentNanos;
    }

    @Override
    public Loop newLoop(String name) {
        return time.newLoop(name);
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public int width(Priority priority) {
        return 1;
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer task) {
        time.forEach(priority, count, task);
    }

    @Override
    public long cpuNanos(Priority priority) {
        return 0;
    }

    @Override
    public long threadCpuNanos() {
        return 0;
    }

    @Override
    public InstantSource wall() {
        return time.wall();
    }

    @Override
    public void close() {}
}
