package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Threads that all need one job done. The first to come leads it, and the others are its workers until it has ended. */
final class Volunteers {
    private record Round(
            int count,
            IntConsumer task,
            AtomicInteger taken,
            AtomicInteger ended,
            CompletableFuture<Void> done,
            CompletableFuture<Round> next) {
        Round(int count, IntConsumer task) {
            this(
                    count,
                    task,
                    new AtomicInteger(),
                    new AtomicInteger(),
                    new CompletableFuture<>(),
                    new CompletableFuture<>());
        }

        void work() {
            for (int i = taken.getAndIncrement(); i < count; i = taken.getAndIncrement()) {
                try {
                    task.accept(i);
                } catch (RuntimeException | Error e) {
                    done.completeExceptionally(e);
                }
                if (ended.incrementAndGet() == count) {
                    done.complete(null);
                }
            }
        }
    }

    private static final Round LAST = new Round(0, _ -> {});

    private final AtomicBoolean led = new AtomicBoolean();
    private volatile Round latest = new Round(0, _ -> {});

    /** Returns when the job has ended. Only the first caller's is run. */
    @SuppressWarnings("ReferenceEquality")
    void join(Consumer<Workers> job) {
        if (led.getAndSet(true)) {
            for (Round round = latest; round != LAST; round = round.next.join()) {
                round.work();
            }
            return;
        }
        try {
            job.accept(this::share);
            latest.next.complete(LAST);
        } catch (RuntimeException | Error e) {
            latest.next.completeExceptionally(e);
            throw e;
        }
    }

    private void share(int count, IntConsumer task) {
        if (count > 0) {
            Round round = new Round(count, task);
            latest.next.complete(round);
            latest = round;
            round.work();
            round.done.join();
        }
    }
}
