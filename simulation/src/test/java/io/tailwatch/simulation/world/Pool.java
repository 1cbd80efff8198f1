package io.tailwatch.simulation.world;

import io.tailwatch.runtime.Priority;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** The workers of one priority. A task holds one for a drawn time, and has its effect at the end of it. */
final class Pool implements Executor {
    private static final double SLICE_MILLIS = 50;

    final Priority priority;
    int running;
    long cpuNanos;
    private final Jvm jvm;
    private final SimulatedLoop ends;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

    Pool(Jvm jvm, Priority priority) {
        this.jvm = jvm;
        this.priority = priority;
        ends = jvm.newLoop(priority.name());
    }

    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        startWaiting();
    }

    private void startWaiting() {
        while (running < jvm.width(priority) && !waiting.isEmpty()) {
            Runnable task = waiting.remove();
            double millis = cpuMillis();
            jvm.countCpu();
            running++;
            // More urgent work takes most of a core that it shares.
            work(millis * (1 + 2.0 * jvm.busyAbove(priority) / jvm.host.cores), () -> {
                cpuNanos += (long) (millis * 1e6);
                task.run();
                jvm.countCpu();
                running--;
                startWaiting();
            });
        }
    }

    /** A task speeds up again as soon as its server gets its cores back. */
    private void work(double millis, Runnable then) {
        double share = jvm.host.coreShare;
        if (share == 1 || millis / share <= SLICE_MILLIS) {
            ends.later(millis / share, then);
        } else {
            ends.later(SLICE_MILLIS, () -> work(millis - SLICE_MILLIS * share, then));
        }
    }

    private double cpuMillis() {
        return switch (priority) {
            case SAVING, LIVE -> jvm.world.between(0.02, 0.5);
            case MATCHING, BACKGROUND, WARM_UP -> jvm.world.between(0.1, 2) * jvm.host.overload;
        };
    }
}
