package io.tailwatch.tools.replay;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.tools.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Sends a tick's positions in parallel batches, such that of two for one vehicle the earlier record wins: they are
 * either in one batch, or in two that are sent one after the other. A request costs the cluster far more than a
 * position does, so batches are as large as it takes.
 */
final class TickSender {
    private static final int SPARE_BATCHES_IN_FLIGHT = 2;

    /** What a request counts for among those in flight, in positions, however few it holds. */
    private static final int LEAST_WEIGHT = PositionBatch.MAX_SIZE / 12;

    private final TailwatchClient client;
    private final Outcomes outcomes;
    private final Semaphore inFlight;

    TickSender(TailwatchClient client, Outcomes outcomes) {
        this.client = client;
        this.outcomes = outcomes;
        inFlight = new Semaphore((client.servers().size() + SPARE_BATCHES_IN_FLIGHT) * PositionBatch.MAX_SIZE, true);
    }

    /** Returns when every position has its outcome. */
    void send(PositionBatch tick) throws InterruptedException {
        for (List<PositionBatch> wave : Waves.of(tick)) {
            sendWave(wave);
        }
    }

    private void sendWave(List<PositionBatch> wave) throws InterruptedException {
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        for (PositionBatch batch : wave) {
            int weight = Math.max(LEAST_WEIGHT, batch.size());
            inFlight.acquire(weight);
            receipts.add(client.send(batch).whenComplete((_, _) -> inFlight.release(weight)));
        }
        for (CompletableFuture<Receipt> pending : receipts) {
            Receipt receipt = pending.join();
            outcomes.add(receipt);
            int settled =
                    receipt.count(Outcome.ACCEPTED) + receipt.count(Outcome.INVALID) + receipt.count(Outcome.CONFLICT);
            if (settled < receipt.codes().length) {
                throw new ClientException(
                        ClientException.NO_REPLY,
                        "the cluster did not store tick " + receipt.tick() + "; refused so far: "
                                + outcomes.refusals() + ". Its problems: "
                                + client.status().path("problems"));
            }
        }
    }
}
