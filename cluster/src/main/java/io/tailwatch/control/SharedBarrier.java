package io.tailwatch.control;

import io.tailwatch.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a crowd of callers share a few passages of a barrier, each still begun after its callers asked. */
final class SharedBarrier {
    private final Loop loop;
    private final Supplier<CompletableFuture<Void>> barrier;
    private final List<CompletableFuture<Void>> waiting = new ArrayList<>();

    private long begun;

    /** Whether the next passage waits for the newest. One that is stuck is waited for only a moment. */
    private boolean blocked;

    SharedBarrier(Loop loop, Supplier<CompletableFuture<Void>> barrier) {
        this.loop = loop;
        this.barrier = barrier;
    }

    /** From any thread. */
    CompletableFuture<Void> pass() {
        CompletableFuture<Void> passed = new CompletableFuture<>();
        loop.execute(() -> {
            waiting.add(passed);
            begin();
        });
        return passed;
    }

    private void begin() {
        if (blocked || waiting.isEmpty()) {
            return;
        }
        List<CompletableFuture<Void>> callers = List.copyOf(waiting);
        waiting.clear();
        CompletableFuture<Void> passage = barrier.get();
        long number = ++begun;
        blocked = true;
        Runnable makeWay = () -> {
            if (number == begun) {
                blocked = false;
                begin();
            }
        };
        loop.after(Timing.RECHECK, makeWay);
        var _ = passage.whenCompleteAsync(
                (_, failure) -> {
                    makeWay.run();
                    callers.forEach(caller -> {
                        var _ = failure == null ? caller.complete(null) : caller.completeExceptionally(failure);
                    });
                },
                loop);
    }
}
