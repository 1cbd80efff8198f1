package io.tailwatch.tools.replay;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.tools.OutcomeCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Sends a tick's positions in parallel batches, such that of two for one vehicle the earlier record wins: they are
 * either in one batch, or in two that are sent one after the other. A request costs the cluster far more than a
 * position does, so batches are as large as it takes.
 */
final class TickSender {
    private record Place(int edgeId, int offsetDm) {
        static Place of(PositionBatch batch, int index) {
            return new Place(batch.edgeIds()[index], batch.offsetsDm()[index]);
        }
    }

    private static final int SPARE_BATCHES_IN_FLIGHT = 2;

    /** What a request counts for among those in flight, in positions, however few it holds. */
    private static final int LEAST_WEIGHT = PositionBatch.MAX_SIZE / 12;

    private final TailwatchClient client;
    private final OutcomeCounts outcomes;
    private final Semaphore inFlight;

    TickSender(TailwatchClient client, OutcomeCounts outcomes) {
        this.client = client;
        this.outcomes = outcomes;
        inFlight = new Semaphore((client.servers().size() + SPARE_BATCHES_IN_FLIGHT) * PositionBatch.MAX_SIZE, true);
    }

    /** Returns when every position has its outcome. */
    void send(PositionBatch tick) throws InterruptedException {
        List<List<PositionBatch>> waves = Waves.of(tick);
        Map<Long, Place> saved = new HashMap<>();
        for (int wave = 0; wave < waves.size(); wave++) {
            List<PositionBatch> batches = waves.get(wave).stream()
                    .map(batch -> saved.isEmpty() ? batch : settleRepeats(batch, saved))
                    .filter(batch -> batch.size() > 0)
                    .toList();
            List<Receipt> receipts = sendWave(batches);
            for (int i = 0; wave + 1 < waves.size() && i < batches.size(); i++) {
                noteSaved(batches.get(i), receipts.get(i), saved);
            }
        }
    }

    private static void noteSaved(PositionBatch batch, Receipt receipt, Map<Long, Place> saved) {
        for (int i = 0; i < batch.size(); i++) {
            if (receipt.outcome(i) == Outcome.ACCEPTED) {
                saved.put(batch.vehicles()[i], Place.of(batch, i));
            }
        }
    }

    /** Gives the records that are left to send. A cluster would take the others for guesses, and answer only a few. */
    private PositionBatch settleRepeats(PositionBatch batch, Map<Long, Place> saved) {
        PositionBatch.Builder left = new PositionBatch.Builder(batch.tick());
        for (int i = 0; i < batch.size(); i++) {
            Place first = saved.get(batch.vehicles()[i]);
            if (first == null) {
                left.add(batch.vehicles()[i], batch.name(i), batch.edgeIds()[i], batch.offsetsDm()[i]);
            } else {
                outcomes.add(first.equals(Place.of(batch, i)) ? Outcome.ACCEPTED : Outcome.CONFLICT, 1);
            }
        }
        return left.build();
    }

    private List<Receipt> sendWave(List<PositionBatch> wave) throws InterruptedException {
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
        return receipts.stream().map(CompletableFuture::join).toList();
    }
}
