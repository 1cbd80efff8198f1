package io.tailwatch.kafka;

import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Finds out what a source with no offset has missed. It may be new, or have died before its first record. */
final class FeedPast {
    /** The cluster remembers an ended query for 3,600 ticks at most. */
    private static final long REMEMBERED_TICKS = 4000;

    private FeedPast() {}

    /** The first tick before this one in which the feed may have had a result, if any. */
    static CompletableFuture<OptionalLong> firstTick(TailwatchClient client, String feed, long before) {
        // The first tick of all is partial if the cluster has ever forgotten a query.
        return search(client, feed, 1, 1)
                .thenCompose(ancient -> ancient.isPresent()
                        ? CompletableFuture.completedFuture(OptionalLong.of(0))
                        : search(client, feed, before - REMEMBERED_TICKS, before - 1));
    }

    private static CompletableFuture<OptionalLong> search(TailwatchClient client, String feed, long from, long until) {
        CompletableFuture<OptionalLong> found = new CompletableFuture<>();
        Subscription subscription = client.subscribeToFeed(feed, from, until, (event, receivedMillis) -> {
            if (event.partial() || !event.results().isEmpty()) {
                found.complete(OptionalLong.of(event.tick() == from ? 0 : event.tick()));
            }
        });
        return found.applyToEither(
                        subscription.done().thenApply(ended -> found.getNow(OptionalLong.empty())), tick -> tick)
                .whenComplete((tick, failure) -> subscription.close());
    }
}
