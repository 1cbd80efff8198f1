package io.tailwatch.client;

import io.tailwatch.model.PositionBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

/**
 * Where a client's writes go: to one cluster, or during a move to two. The one that subscribers read is <i>serving</i>.
 * The other is the <i>standby</i>, whose failure holds up no position for long.
 *
 * @param all the old cluster first
 */
record Destinations(List<Cluster> all, Cluster serving) {
    /** How long after the serving cluster's reply the standby's is awaited. An election takes less. */
    static final Duration STANDBY_PATIENCE = Duration.ofSeconds(2);

    static Destinations only(Cluster cluster) {
        return new Destinations(List.of(cluster), cluster);
    }

    boolean isMoving() {
        return all.size() > 1;
    }

    CompletableFuture<Receipt> send(PositionBatch batch) {
        CompletableFuture<Receipt> served = serving.outbox.send(batch);
        if (!isMoving()) {
            return served;
        }
        boolean oldServes = all.get(0).equals(serving);
        Cluster standby = all.get(oldServes ? 1 : 0);
        CompletableFuture<Receipt> copy = standby.outbox
                .send(batch)
                .thenApply(receipt -> {
                    standby.silent = false;
                    return receipt;
                })
                .exceptionally(refused -> Receipt.unknown(batch));
        return served.exceptionallyCompose(failure -> serving.isLeft()
                        ? CompletableFuture.completedFuture(Receipt.unknown(batch))
                        : CompletableFuture.failedFuture(besideACopy(failure)))
                .thenCompose(own -> (serving.isLeft() ? copy : awaitBriefly(standby, copy, batch)).thenApply(other -> {
                    if (serving.isLeft() || standby.isLeft()) {
                        // The move has ended meanwhile, and only the cluster that stays counts.
                        return new Receipt(
                                batch.tick(),
                                (serving.isLeft() ? other : own).codes(),
                                oldServes ? List.of(own, other) : List.of(other, own));
                    }
                    return oldServes ? Receipt.ofBoth(own, other) : Receipt.ofBoth(other, own);
                }));
    }

    /** The standby may have saved what the serving cluster refuses. */
    private static Throwable besideACopy(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof ClientException refusal ? refusal.afterAnEffect() : failure;
    }

    private static CompletableFuture<Receipt> awaitBriefly(
            Cluster standby, CompletableFuture<Receipt> receipt, PositionBatch batch) {
        Duration wait = standby.silent ? standby.router.options.patience() : STANDBY_PATIENCE;
        Future<?> timer = Background.after(wait, () -> {
            if (!receipt.isDone()) {
                standby.silent = true;
                receipt.complete(Receipt.unknown(batch));
            }
        });
        return receipt.whenComplete((outcomes, failure) -> timer.cancel(false));
    }
}
