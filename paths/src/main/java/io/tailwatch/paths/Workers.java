package io.tailwatch.paths;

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
}
