package io.tailwatch.control;

import io.tailwatch.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a crowd of callers share a few passages of a barrier, each still begun after its callers asked. */
final class SharedBarrier {
    private final Loop loop;
    private final Supplier<CompletableFuture<Void>> barrier;
    private final List<CompletableFuture<Void>> waiting = new ArrayList<>();

    /** The passage that the next waits for. One that is stuck loses this place after a moment. */
    private @Nullable CompletableFuture<Void> ahead;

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
        if (ahead != null || waiting.isEmpty()) {
            return;
        }
        List<CompletableFuture<Void>> callers = List.copyOf(waiting);
        waiting.clear();
        CompletableFuture<Void> passage = barrier.get();
        ahead = passage;
        Runnable makeWay = () -> {
            if (passage.equals(ahead)) {
                ahead = null;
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
