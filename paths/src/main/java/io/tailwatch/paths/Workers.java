package io.tailwatch.paths;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The caller's threads, lent to code that has none of its own. */
public interface Workers {
    /** Runs everything on the calling thread. */
    Workers INLINE = (count, task) -> {
        for (int i = 0; i < count; i++) {
            task.accept(i);
        }
    };

    /** Runs tasks {@code 0..count-1}, perhaps at once, and returns when all have ended. */
    void run(int count, IntConsumer task);

    interface Batch {
        void run(int from, int to);
    }

    /** The same with each task a run of so many numbers. */
    default void inBatches(int count, int size, Batch batch) {
        run(Math.ceilDiv(count, size), task -> batch.run(task * size, Math.min(count, (task + 1) * size)));
    }

    /** For many small jobs, in runs long enough to keep neighbours on one core. */
    default <T> void forEach(List<T> items, Consumer<T> job) {
        inBatches(
                items.size(),
                Math.clamp(items.size() / 32, 1, 64),
                (from, to) -> items.subList(from, to).forEach(job));
    }
}
