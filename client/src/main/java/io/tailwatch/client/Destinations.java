package io.tailwatch.client;

import io.tailwatch.model.PositionBatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Where a client's writes go: to one cluster, or during a move to two. The one that subscribers read is <i>serving</i>.
 * The other is the <i>standby</i>, whose failure holds up no caller for long.
 *
 * @param all the old cluster first
 */
record Destinations(List<Cluster> all, Cluster serving) {
    /** How long after the serving cluster's reply the standby's is awaited. An election takes less. */
    private static final Duration STANDBY_PATIENCE = Duration.ofSeconds(2);

    record Replies(byte[] serving, Optional<byte[]> standby) {}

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
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(own -> awaitBriefly(standby, copy, batch).thenApply(other -> {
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

    private static CompletableFuture<Receipt> awaitBriefly(
            Cluster standby, CompletableFuture<Receipt> receipt, PositionBatch batch) {
        Duration wait = standby.silent ? standby.router.options.patience() : STANDBY_PATIENCE;
        return receipt.orTimeout(wait.toMillis(), TimeUnit.MILLISECONDS).exceptionally(timedOut -> {
            standby.silent = true;
            return Receipt.unknown(batch);
        });
    }

    /**
     * The old cluster always comes first. Whoever copies its queries names a version of the new one from before it listed
     * them, and so undoes no change that is made in this order.
     */
    Replies change(Call call, Consumer<MissedChanges> ifMissed) throws InterruptedException {
        boolean oldServes = all.get(0).equals(serving);
        Optional<byte[]> standby = oldServes ? Optional.empty() : changeStandby(all.get(0), call, ifMissed);
        byte[] reply = serving.router.settleChange(call, serving.router.options.giveUpAfter());
        return new Replies(reply, oldServes && isMoving() ? changeStandby(all.get(1), call, ifMissed) : standby);
    }

    private static Optional<byte[]> changeStandby(Cluster standby, Call call, Consumer<MissedChanges> ifMissed)
            throws InterruptedException {
        Optional<byte[]> reply = Optional.empty();
        try {
            reply = standby.silent ? reply : tryBriefly(standby.router, call);
            return reply;
        } finally {
            if (reply.isEmpty()) {
                ifMissed.accept(standby.missed);
            }
        }
    }

    /** On another thread, because one attempt at a silent server takes longer than this. */
    private static Optional<byte[]> tryBriefly(Router standby, Call call) throws InterruptedException {
        FutureTask<byte[]> change = new FutureTask<>(() -> standby.settleChange(call, STANDBY_PATIENCE));
        try {
            Future<?> unused = standby.start(change::run);
            return Optional.of(change.get(STANDBY_PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ClientException | ExecutionException | TimeoutException refusedOrSlow) {
            return Optional.empty();
        } finally {
            change.cancel(true);
        }
    }
}
