package io.tailwatch.testkit;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** A platform whose loops and workers all run on the caller's thread, when it moves the time on. Work takes no time. */
public final class SimulatedTime implements Platform {
    private record Event(long nanos, long order, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
    private final SplittableRandom seeds;
    private final Instant start;
    private long nanos;
    private long scheduled;

    public SimulatedTime(long seed, Instant start) {
        seeds = new SplittableRandom(seed);
        this.start = start;
    }

    /** Runs all that comes due in that time. A task's exception is thrown from here. */
    public void advance(Duration time) {
        long until = nanos + time.toNanos();
        for (Event next = events.peek(); next != null && next.nanos() <= until; next = events.peek()) {
            events.remove();
            nanos = next.nanos();
            next.task().run();
        }
        nanos = until;
    }

    /** Moves the time on, a millisecond at a time, until the future is done. */
    public <T> T await(CompletableFuture<T> future, Duration limit) {
        for (long millis = 0; millis < limit.toMillis() && !future.isDone(); millis++) {
            advance(Duration.ofMillis(1));
        }
        if (!future.isDone()) {
            throw new AssertionError("No answer in " + limit);
        }
        return future.join();
    }

    @Override
    public Loop newLoop(String name) {
        return new SimulatedLoop(seeds.split());
    }

    @Override
    public Executor workers(Priority priority) {
        return task -> schedule(Duration.ZERO, task);
    }

    @Override
    public int width(Priority priority) {
        return 1;
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer task) {
        for (int index = 0; index < count; index++) {
            task.accept(index);
        }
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
    public long heapBytes() {
        return 4L << 30;
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public InstantSource wall() {
        return () -> start.plusNanos(nanos);
    }

    @Override
    public void close() {
        events.clear();
    }

    private void schedule(Duration delay, Runnable task) {
        events.add(new Event(nanos + Math.max(0, delay.toNanos()), scheduled++, task));
    }

    private final class SimulatedLoop implements Loop {
        private final RandomGenerator random;

        SimulatedLoop(RandomGenerator random) {
            this.random = random;
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            return new SimulatedTimer(delay, task, false).start();
        }

        @Override
        public Timer every(Duration pause, Runnable task) {
            return new SimulatedTimer(pause, task, true).start();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }

    private final class SimulatedTimer implements Loop.Timer {
        private final Duration delay;
        private final Runnable task;
        private final boolean repeats;
        private boolean cancelled;

        SimulatedTimer(Duration delay, Runnable task, boolean repeats) {
            this.delay = delay;
            this.task = task;
            this.repeats = repeats;
        }

        SimulatedTimer start() {
            schedule(delay, this::fire);
            return this;
        }

        private void fire() {
            if (!cancelled) {
                if (repeats) {
                    start();
                }
                task.run();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }
}
