package io.tailwatch.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The workers of one priority, and the CPU time they have used. */
final class ThreadPool implements Executor {
    /** Finding it is slower than any question to it. */
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final int size;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final ThreadPoolExecutor pool;
    private int unfinishedTasks;
    private long countedAt;
    private long wantedNanos;

    ThreadPool(String name, int size, int threadPriority) {
        this.size = size;
        pool = new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> newThread(work, name, threadPriority),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.prestartAllCoreThreads();
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private Thread newThread(Runnable work, String name, int threadPriority) {
        Thread thread = Thread.ofPlatform()
                .name(name + "-" + threads.size())
                .daemon()
                .priority(threadPriority)
                .unstarted(work);
        threads.add(thread);
        return thread;
    }

    @Override
    public void execute(Runnable task) {
        countTasks(1);
        pool.execute(() -> {
            try {
                task.run();
            } finally {
                countTasks(-1);
            }
        });
    }

    /** See {@link Platform#wantedCpuNanos}. */
    long wantedNanos() {
        return countTasks(0);
    }

    synchronized int unfinishedTasks() {
        return unfinishedTasks;
    }

    private synchronized long countTasks(int change) {
        long now = System.nanoTime();
        wantedNanos += (now - countedAt) * Math.min(unfinishedTasks, size);
        countedAt = now;
        unfinishedTasks += change;
        return wantedNanos;
    }

    /**
     * The caller takes tasks too, so this ends even when it is called from the pool and the pool is busy.
     *
     * @param takesTurns whether the other threads let work that is queued go between two tasks
     */
    void forEach(int count, IntConsumer task, boolean takesTurns) {
        AtomicInteger next = new AtomicInteger();
        AtomicInteger unfinished = new AtomicInteger(count);
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        CompletableFuture<Void> finished = new CompletableFuture<>();
        BooleanSupplier runOne = () -> {
            int index = next.getAndIncrement();
            if (index >= count) {
                return false;
            }
            try {
                task.accept(index);
            } catch (RuntimeException | Error thrown) {
                failure.compareAndSet(null, thrown);
            }
            if (unfinished.decrementAndGet() == 0) {
                finished.complete(null);
            }
            return true;
        };
        for (int helper = 1; helper < Math.min(count, size); helper++) {
            help(runOne, takesTurns);
        }
        while (runOne.getAsBoolean()) {}
        if (count > 0) {
            finished.join();
        }
        if (failure.get() != null) {
            throw new CompletionException(failure.get());
        }
    }

    private void help(BooleanSupplier runOne, boolean takesTurns) {
        execute(() -> {
            while (runOne.getAsBoolean()) {
                if (takesTurns && !pool.getQueue().isEmpty()) {
                    help(runOne, true);
                    return;
                }
            }
        });
    }

    int size() {
        return size;
    }

    long cpuNanos() {
        return threads.stream()
                .mapToLong(thread -> Math.max(0, THREADS.getThreadCpuTime(thread.threadId())))
                .sum();
    }

    void close() {
        pool.shutdown();
    }
}
