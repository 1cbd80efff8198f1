package io.tailwatch.simulation.world;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A thread. It takes a random time to wake, so each seed interleaves a process's threads in its own way. */
public final class SimulatedLoop implements Loop {
    private static final double WAKE_MILLIS = 0.2;

    private final Jvm jvm;
    private final World world;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean waking;

    SimulatedLoop(Jvm jvm) {
        this.jvm = jvm;
        world = jvm.world;
        random = world.random().split();
    }

    @Override
    public void execute(Runnable task) {
        if (jvm.isAlive()) {
            tasks.add(task);
            wake();
        }
    }

    /** The same for a caller that is on no thread, and has waited a random time already. */
    public void arrive(Runnable task) {
        if (tasks.isEmpty() && jvm.isAwake() && jvm.host.slownessMillis == 0) {
            jvm.run(task);
        } else {
            execute(task);
        }
    }

    public void later(double millis, Runnable task) {
        world.after(millis, () -> arrive(task));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        return new Alarm(delay.toNanos() / 1e6, task, false).set();
    }

    @Override
    public Timer every(Duration pause, Runnable task) {
        return new Alarm(pause.toNanos() / 1e6, task, true).set();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    void wake() {
        if (!waking && !tasks.isEmpty()) {
            waking = true;
            world.after(world.between(0.01, WAKE_MILLIS + jvm.host.slownessMillis), this::drain);
        }
    }

    private void drain() {
        for (int left = tasks.size(); left > 0 && jvm.isAwake(); left--) {
            jvm.run(tasks.remove());
        }
        waking = false;
        if (jvm.isAwake()) {
            wake();
        }
    }

    private final class Alarm implements Timer, Runnable {
        private final double millis;
        private final boolean repeats;
        private Runnable task;

        Alarm(double millis, Runnable task, boolean repeats) {
            this.millis = millis;
            this.task = task;
            this.repeats = repeats;
        }

        Alarm set() {
            later(Math.max(0, millis) + world.between(0.01, WAKE_MILLIS), this);
            return this;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
                if (repeats) {
                    set();
                }
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
