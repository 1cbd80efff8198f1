package io.tailwatch.simulation.world;

import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** One process of a server, from its start to its end. It can be paused between any two tasks. */
public final class Jvm implements Platform {
    public final Host host;
    public final World world;
    private long nanosAtStart;
    private long clockStoppedAt = -1;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final List<Runnable> onEnd = new ArrayList<>();
    private final Map<Priority, Pool> pools = new EnumMap<>(Priority.class);
    private boolean alive = true;
    private boolean paused;
    private long countedNanos;
    private long wantedCpuNanos;
    private long processCpuNanos;

    Jvm(Host host) {
        this.host = host;
        world = host.world;
        nanosAtStart = world.random().nextLong(-1L << 50, 1L << 50);
        for (Priority priority : Priority.values()) {
            pools.put(priority, new Pool(this, priority));
        }
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isAwake() {
        return alive && !paused;
    }

    /** A machine that is suspended stops its monotonic clock too. */
    public void pause(boolean clockToo) {
        paused = true;
        clockStoppedAt = clockToo ? world.nanos() : -1;
    }

    /** Moves the monotonic clock ahead. */
    public void leap(double millis) {
        nanosAtStart += (long) (millis * 1e6);
    }

    public void resume() {
        nanosAtStart -= clockStoppedAt < 0 ? 0 : world.nanos() - clockStoppedAt;
        clockStoppedAt = -1;
        paused = false;
        loops.forEach(SimulatedLoop::wake);
    }

    /** For the world outside, which sees its connections break. */
    public void onEnd(Runnable listener) {
        onEnd.add(listener);
    }

    /** Like {@code kill -9}. */
    @Override
    public void close() {
        alive = false;
        onEnd.forEach(Runnable::run);
        onEnd.clear();
    }

    @Override
    public SimulatedLoop newLoop(String name) {
        SimulatedLoop loop = new SimulatedLoop(this);
        loops.add(loop);
        return loop;
    }

    @Override
    public Executor workers(Priority priority) {
        return pools.get(priority);
    }

    @Override
    public int width(Priority priority) {
        return priority.compareTo(Priority.MATCHING) <= 0 ? host.cores : Math.max(1, host.cores / 2);
    }

    /** Starts anywhere, since threads would keep no order. */
    @Override
    public void forEach(Priority priority, int count, IntConsumer task) {
        int first = count > 1 ? world.random().nextInt(count) : 0;
        for (int done = 0; done < count; done++) {
            task.accept((first + done) % count);
        }
    }

    @Override
    public long cpuNanos(Priority priority) {
        return pools.get(priority).cpuNanos;
    }

    @Override
    public long threadCpuNanos() {
        return 0;
    }

    @Override
    public long wantedCpuNanos() {
        countCpu();
        return wantedCpuNanos;
    }

    @Override
    public long processCpuNanos() {
        countCpu();
        return processCpuNanos;
    }

    @Override
    public long heapBytes() {
        return host.heapBytes;
    }

    @Override
    public long nanos() {
        return nanosAtStart + world.nanos();
    }

    @Override
    public InstantSource wall() {
        return () -> Instant.ofEpochMilli(World.START_MILLIS)
                .plusNanos(world.nanos() + (long) (1e6 * (host.skewMillis + host.clockErrorMillis)));
    }

    /** To be called before the number of running workers changes. */
    void countCpu() {
        long wanted = (world.nanos() - countedNanos) * Math.min(host.cores, busyAbove(Priority.BACKGROUND));
        countedNanos = world.nanos();
        wantedCpuNanos += wanted;
        processCpuNanos += (long) (wanted * host.coreShare);
    }

    int busyAbove(Priority priority) {
        int busy = 0;
        for (Pool pool : pools.values()) {
            busy += pool.priority.compareTo(priority) < 0 ? pool.running : 0;
        }
        return busy;
    }

    void run(Runnable task) {
        world.actor = host.id;
        try {
            task.run();
        } catch (RuntimeException | AssertionError failure) {
            world.fail("a task threw", failure);
        }
        world.actor = -1;
    }
}
