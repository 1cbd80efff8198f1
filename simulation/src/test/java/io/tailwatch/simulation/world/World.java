package io.tailwatch.simulation.world;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The true time, the one source of chance, and all that is yet to happen. Delays are in milliseconds. */
public final class World {
    /** Ends a run at once, for a flaw that needs no checker. */
    public static final class Broken extends Error {
        Broken(String message, Throwable cause) {
            super(message, cause);
        }
    }

    private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }

    public static final long START_MILLIS = 1_800_000_000_000L;

    /** Ten times what forty servers need, so only a loop that spins gets here. */
    private static final int MOST_EVENTS_A_SECOND = 2_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final Consumer<String> trace;
    private long nanos;
    private long scheduled;
    private long digest;
    private Broken broken;

    /** The server whose code is running. */
    int actor = -1;

    /** @param trace is told what happens, or null */
    public World(long seed, Consumer<String> trace) {
        random = new SplittableRandom(seed);
        this.trace = trace;
    }

    public long nanos() {
        return nanos;
    }

    /** Unix time. */
    public long millis() {
        return START_MILLIS + nanos / 1_000_000;
    }

    public SplittableRandom random() {
        return random;
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public double between(double least, double most) {
        return least + (most - least) * random.nextDouble();
    }

    /** Each order of magnitude is as likely as any other. */
    public double spread(double least, double most) {
        return least * StrictMath.pow(most / least, random.nextDouble());
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void after(double millis, Runnable task) {
        events.add(new Event(nanos + (long) (Math.max(0, millis) * 1e6), scheduled++, task));
    }

    public void at(double unixMillis, Runnable task) {
        after(unixMillis - START_MILLIS - nanos / 1e6, task);
    }

    public void every(double millis, Runnable task) {
        after(millis, () -> {
            every(millis, task);
            task.run();
        });
    }

    public void run(double millis) {
        long until = nanos + (long) (millis * 1e6);
        long mostScheduled = scheduled + (long) (MOST_EVENTS_A_SECOND * Math.max(1, millis / 1000));
        WorldLog.CURRENT.set(this);
        Thread.currentThread().setUncaughtExceptionHandler((_, bug) -> fail("a task threw", bug));
        try {
            while (broken == null && !events.isEmpty() && events.peek().nanos <= until) {
                Event next = events.remove();
                nanos = next.nanos;
                digest = 31 * digest + nanos;
                next.task.run();
                if (scheduled > mostScheduled) {
                    fail("something spins", null);
                }
            }
        } finally {
            WorldLog.CURRENT.remove();
            Thread.currentThread().setUncaughtExceptionHandler(null);
        }
        if (broken != null) {
            throw broken;
        }
        nanos = until;
    }

    /** Says whether the condition came to hold in that time. */
    public boolean runUntil(BooleanSupplier condition, double millis) {
        for (double left = millis; left > 0 && !condition.getAsBoolean(); left -= 250) {
            run(250);
        }
        return condition.getAsBoolean();
    }

    /** Does not throw, since the code under test might catch that. */
    public void fail(String what, Throwable cause) {
        if (broken == null) {
            broken = new Broken(stamped(what), cause);
        }
    }

    public void addToDigest(int value) {
        digest = 31 * digest + value;
    }

    /** Differs between two runs unless things happened at the same times, and servers sent the same bytes. */
    public long digest() {
        return digest;
    }

    public boolean isTraced() {
        return trace != null;
    }

    public void trace(Object what) {
        if (trace != null) {
            trace.accept(stamped(what));
        }
    }

    private String stamped(Object what) {
        return "%d %s%s".formatted(millis(), actor < 0 ? "" : "server " + actor + ": ", what);
    }
}
