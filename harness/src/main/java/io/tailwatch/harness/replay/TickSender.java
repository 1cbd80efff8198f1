package io.tailwatch.harness.replay;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.harness.Outcomes;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Sends a tick's positions in parallel batches, such that of two for one vehicle the earlier record wins. */
final class TickSender {
    private static final int BATCH_SIZE = 16_384;
    private static final int BATCHES_IN_FLIGHT_PER_SERVER = 2;
    /** What a request counts for among those in flight, in positions, however few it holds. */
    private static final int LEAST_WEIGHT = BATCH_SIZE / 8;

    private final TailwatchClient client;
    private final RoadGraph graph;
    private final Outcomes outcomes;
    private final Semaphore inFlight;

    TickSender(TailwatchClient client, RoadGraph graph, Outcomes outcomes) {
        this.client = client;
        this.graph = graph;
        this.outcomes = outcomes;
        inFlight =
                new Semaphore((BATCHES_IN_FLIGHT_PER_SERVER * client.servers().size() + 2) * BATCH_SIZE, true);
    }

    /** Returns when every position has its outcome. */
    void send(PositionBatch tick) throws InterruptedException {
        // Repeats are rare, and checking every position against the graph was a third of this process's work.
        if (new LongOpenHashSet(tick.vehicles()).size() == tick.size()) {
            sendWave(tick);
            return;
        }
        LongOpenHashSet claimed = new LongOpenHashSet(tick.size());
        IntArrayList firsts = new IntArrayList(tick.size());
        IntArrayList repeats = new IntArrayList();
        for (int i = 0; i < tick.size(); i++) {
            // An invalid record claims nothing, so it cannot race with another.
            boolean valid = graph.point(tick.edgeIds()[i], tick.offsetsDm()[i]) != Point.NONE;
            IntArrayList wave = !valid || claimed.add(tick.vehicles()[i]) ? firsts : repeats;
            wave.add(i);
        }
        sendWave(tick.select(firsts.toIntArray()));
        sendWave(tick.select(repeats.toIntArray()));
    }

    private void sendWave(PositionBatch wave) throws InterruptedException {
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        for (int from = 0; from < wave.size(); from += BATCH_SIZE) {
            PositionBatch batch = wave.slice(from, Math.min(wave.size(), from + BATCH_SIZE));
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
                        "the cluster did not store tick " + wave.tick() + "; refused so far: " + outcomes.refusals());
            }
        }
    }
}
