package io.tailwatch.client;

import java.util.Collection;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;

/** Does a blocking job for each of many items, a few dozen at a time. More would only wait for a connection. */
record BlockingJobs(ExecutorService threads) {
    interface Job<T> {
        void run(T item) throws InterruptedException;
    }

    <T> void forEach(Collection<T> items, Job<T> job) throws InterruptedException {
        Queue<T> waiting = new ConcurrentLinkedQueue<>(items);
        Callable<Boolean> worker = () -> {
            for (T next = waiting.poll(); next != null; next = waiting.poll()) {
                job.run(next);
            }
            return true;
        };
        int workers = Math.min(items.size(), Endpoint.MAX_OPENING_TO_ALL);
        try {
            for (Future<Boolean> done : threads.invokeAll(Collections.nCopies(workers, worker))) {
                done.get();
            }
        } catch (RejectedExecutionException e) {
            throw Router.closed();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause && !threads.isShutdown() ? cause : Router.closed();
        }
    }
}
