package io.tailwatch.region.tick;

import io.tailwatch.runtime.Futures;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** One read from each of some shards, but for those that are to be left out, which may change while it waits. For one thread. */
final class ShardReads {
    private final Collection<Integer> shards;
    private final IntFunction<CompletableFuture<byte[]>> question;
    private final IntPredicate isLeftOut;
    private final Runnable onNews;
    private final Map<Integer, CompletableFuture<byte[]>> asked = new TreeMap<>();

    /** @param onNews is run, on any thread, when all that were asked have replied or failed */
    ShardReads(
            Collection<Integer> shards,
            IntFunction<CompletableFuture<byte[]>> question,
            IntPredicate isLeftOut,
            Runnable onNews) {
        this.shards = shards;
        this.question = question;
        this.isLeftOut = isLeftOut;
        this.onNews = onNews;
        review();
    }

    /** Stops waiting for the shards that have gone, and asks those that have come. */
    void review() {
        boolean changed = false;
        for (int shard : shards) {
            CompletableFuture<byte[]> reply = asked.get(shard);
            if (reply == null && !isLeftOut.test(shard)) {
                asked.put(shard, question.apply(shard));
                changed = true;
            } else if (reply != null && !reply.isDone() && isLeftOut.test(shard)) {
                asked.remove(shard);
                reply.cancel(false);
                changed = true;
            }
        }
        if (changed) {
            Futures.when(Futures.all(List.copyOf(asked.values())), (_, _) -> onNews.run());
        }
    }

    boolean haveReplied() {
        return asked.values().stream().allMatch(reply -> reply.state() == Future.State.SUCCESS);
    }

    boolean leaveAllOut() {
        return asked.isEmpty() && !shards.isEmpty();
    }

    boolean haveFailed() {
        return asked.values().stream().anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** By shard, once they {@link #haveReplied}. */
    Map<Integer, byte[]> replies() {
        Map<Integer, byte[]> replies = new TreeMap<>();
        asked.forEach((shard, reply) -> replies.put(shard, reply.resultNow()));
        return replies;
    }

    void cancel() {
        asked.values().forEach(reply -> reply.cancel(false));
    }
}
