package io.tailwatch.region;

import io.tailwatch.paths.Workers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Spreads many small jobs over workers, in runs long enough to keep neighbours on one core. */
final class Chunks {
    private static final int MAX_RUN = 64;
    private static final int MIN_RUNS = 32;

    private Chunks() {}

    static <T> void forEach(Workers workers, List<T> items, Consumer<T> job) {
        forEachIndex(workers, items.size(), index -> job.accept(items.get(index)));
    }

    static void forEachIndex(Workers workers, int count, IntConsumer job) {
        forEachRun(workers, count, (from, to) -> {
            for (int index = from; index < to; index++) {
                job.accept(index);
            }
        });
    }

    static void forEachRun(Workers workers, int count, Run job) {
        int run = Math.clamp(count / MIN_RUNS, 1, MAX_RUN);
        workers.run(Math.ceilDiv(count, run), chunk -> job.accept(chunk * run, Math.min(count, (chunk + 1) * run)));
    }

    /**
     * Does runs in order, at least one, until there has been enough, and says how many jobs that was. Runs are a quarter
     * as long for each rank of cost.
     */
    static int forFirstRuns(Workers workers, int count, int rank, BooleanSupplier enough, Run job) {
        int run = Math.clamp(count / MIN_RUNS, 1, Math.max(1, MAX_RUN >> (2 * rank)));
        AtomicInteger taken = new AtomicInteger();
        workers.run(Math.ceilDiv(count, run), _ -> {
            if (taken.get() == 0 || !enough.getAsBoolean()) {
                int from = taken.getAndAdd(run);
                job.accept(from, Math.min(count, from + run));
            }
        });
        return Math.min(count, taken.get());
    }

    interface Run {
        void accept(int from, int to);
    }
}
