package io.tailwatch.region;

import io.tailwatch.paths.Workers;
import java.util.List;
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
        int run = Math.clamp(count / MIN_RUNS, 1, MAX_RUN);
        workers.run(Math.ceilDiv(count, run), chunk -> {
            for (int index = chunk * run; index < Math.min(count, (chunk + 1) * run); index++) {
                job.accept(index);
            }
        });
    }
}
