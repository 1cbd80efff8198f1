package io.tailwatch.control;

import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Lets a crowd of requests share a few trips, each begun after its requests were made. A lone request leaves at once.
 * The next trip waits until this one is back or plainly stuck, and a little longer the fuller this one was.
 */
final class Batcher<T, R> {
    /** A trip takes no more once it has this many. */
    private static final int FULL_BYTES = 256 << 10;

    private record Request<T, R>(T item, CompletableFuture<R> reply) {}

    private final Loop loop;
    private final ToIntFunction<T> bytes;
    private final Function<List<T>, CompletableFuture<List<R>>> trip;
    private final ArrayDeque<Request<T, R>> waiting = new ArrayDeque<>();
    private boolean blocked;

    Batcher(Loop loop, ToIntFunction<T> bytes, Function<List<T>, CompletableFuture<List<R>>> trip) {
        this.loop = loop;
        this.bytes = bytes;
        this.trip = trip;
    }

    /** From any thread. */
    CompletableFuture<R> add(T item) {
        Request<T, R> request = new Request<>(item, new CompletableFuture<>());
        loop.execute(() -> {
            waiting.add(request);
            leave();
        });
        return request.reply();
    }

    private void leave() {
        if (blocked || waiting.isEmpty()) {
            return;
        }
        List<Request<T, R>> aboard = board();
        CompletableFuture<List<R>> back = CompletableFuture.completedFuture(aboard)
                .thenCompose(all -> trip.apply(all.stream().map(Request::item).toList()));
        CompletableFuture<Void> clear = new CompletableFuture<>();
        Loop.Timer stuck = loop.after(ControlTiming.RECHECK, () -> clear.complete(null));
        Runnable clearOnceBack = () -> Futures.when(back, (_, _) -> clear.complete(null));
        Duration gap = ControlTiming.gapAfterBatch(aboard.size());
        if (gap.isZero()) {
            clearOnceBack.run();
        } else {
            loop.after(gap, clearOnceBack);
        }
        blocked = true;
        loop.then(clear, _ -> {
            stuck.cancel();
            blocked = false;
            leave();
        });
        Futures.when(back, (replies, failure) -> {
            for (int i = 0; i < aboard.size(); i++) {
                CompletableFuture<R> reply = aboard.get(i).reply();
                var _ = failure == null ? reply.complete(replies.get(i)) : reply.completeExceptionally(failure);
            }
        });
    }

    private List<Request<T, R>> board() {
        List<Request<T, R>> aboard = new ArrayList<>();
        for (long total = 0; !waiting.isEmpty(); aboard.add(waiting.remove())) {
            total += bytes.applyAsInt(waiting.element().item());
            if (total > FULL_BYTES && !aboard.isEmpty()) {
                break;
            }
        }
        return aboard;
    }
}
