package io.tailwatch.server.standby;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Short waits for what other servers or another cluster must do. For any thread. */
record Waits(Loop loop) {
    /** Gives whether the condition came true in time. */
    CompletableFuture<Boolean> until(BooleanSupplier condition, Duration limit) {
        var outcome = new CompletableFuture<Boolean>();
        look(condition, limit.dividedBy(Follower.PERIOD), outcome);
        return outcome;
    }

    private void look(BooleanSupplier condition, long looksLeft, CompletableFuture<Boolean> outcome) {
        boolean holds = condition.getAsBoolean();
        if (holds || looksLeft == 0) {
            outcome.complete(holds);
        } else {
            loop.after(Follower.PERIOD, () -> look(condition, looksLeft - 1, outcome));
        }
    }
}
