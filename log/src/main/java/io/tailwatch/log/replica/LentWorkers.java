package io.tailwatch.log.replica;

import io.tailwatch.paths.Workers;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.util.function.IntConsumer;

/** Gives the parts of some work to the threads of that work's own priority, so that none takes those that more urgent work needs. */
public record LentWorkers(Platform platform) implements Workers {
    private static final ScopedValue<Priority> PRIORITY = ScopedValue.newInstance();

    public void start(Priority priority, Runnable work) {
        platform.workers(priority)
                .execute(() -> ScopedValue.where(PRIORITY, priority).run(work));
    }

    @Override
    public void run(int count, IntConsumer task) {
        Priority priority = PRIORITY.orElse(Priority.LIVE);
        platform.forEach(
                priority, count, index -> ScopedValue.where(PRIORITY, priority).run(() -> task.accept(index)));
    }
}
