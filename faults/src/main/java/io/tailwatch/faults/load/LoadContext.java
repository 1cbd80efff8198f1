package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** What the clients share: the wire, the history, the clock, and their threads. */
final class LoadContext implements AutoCloseable {
    interface Job {
        void run() throws InterruptedException;
    }

    final Wire wire;
    final Schedule schedule;

    private final Consumer<Event> history;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger unfinished = new AtomicInteger();
    private volatile long lastTick = Long.MAX_VALUE;

    LoadContext(Wire wire, Schedule schedule, Consumer<Event> history) {
        this.wire = wire;
        this.schedule = schedule;
        this.history = history;
    }

    void record(Event event) {
        history.accept(event);
    }

    long currentTick() {
        return schedule.tickAt(System.currentTimeMillis());
    }

    /** Sleeps until this share of the tick has passed. */
    void sleepUntil(long tick, double share) throws InterruptedException {
        long atMs = tick * schedule.tickMillis() + (long) (share * schedule.tickMillis());
        Thread.sleep(Math.max(0, atMs - System.currentTimeMillis()));
    }

    /** The last tick of the load, which is the largest long until {@link #finish}. */
    long lastTick() {
        return lastTick;
    }

    boolean isFinishing() {
        return lastTick != Long.MAX_VALUE;
    }

    void start(Job job) {
        unfinished.incrementAndGet();
        try {
            threads.execute(() -> run(job));
        } catch (RejectedExecutionException _) {
            unfinished.decrementAndGet();
        }
    }

    private void run(Job job) {
        try {
            job.run();
        } catch (InterruptedException _) {
            // The test is over, and the history shows what was left undone.
        } catch (RuntimeException e) {
            record(new Event.Trouble(System.currentTimeMillis(), "a client failed: " + e));
        } finally {
            unfinished.decrementAndGet();
        }
    }

    /** Ends the load, and gives the clients this long to learn every outcome and read every result. */
    void finish(Duration limit) throws InterruptedException {
        lastTick = currentTick() + 1;
        awaitJobs(limit);
    }

    void awaitJobs(Duration limit) throws InterruptedException {
        long giveUpMs = System.currentTimeMillis() + limit.toMillis();
        while (unfinished.get() > 0 && System.currentTimeMillis() < giveUpMs) {
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}
