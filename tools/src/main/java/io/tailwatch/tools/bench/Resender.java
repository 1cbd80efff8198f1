package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;

/**
 * Learns the outcomes that a fault hid or another part decided, by sending those positions again. It waits until their tick
 * is over, so that it saves nothing that the measured sender did not.
 */
final class Resender {
    /** Enough to clear a second of the city in a few, and few enough not to be a load of its own. */
    static final int AT_ONCE = 32;

    private static final Duration PAUSE = Duration.ofMillis(100);

    /** @param indexes the positions' places in their tick */
    private record Doubt(PositionBatch positions, int[] indexes) {}

    private final PositionLoad.Sender sender;
    private final Schedule schedule;
    private final InstantSource clock;
    private final SentPositions sent;

    /** The oldest tick is the first to leave the log. */
    private final BlockingQueue<Doubt> doubts = new PriorityBlockingQueue<>(
            AT_ONCE, Comparator.comparingLong(doubt -> doubt.positions().tick()));

    private int unfinished;

    Resender(PositionLoad.Sender sender, Schedule schedule, InstantSource clock, SentPositions sent) {
        this.sender = sender;
        this.schedule = schedule;
        this.clock = clock;
        this.sent = sent;
    }

    /** Notes the receipt for the batch that began at this index of its tick, and takes on what it leaves in doubt. */
    void settled(PositionBatch batch, int from, Receipt receipt) {
        int[] places = sent.settled(batch, from, receipt);
        if (places.length > 0) {
            count(1);
            doubts.add(new Doubt(
                    batch.select(places),
                    IntStream.of(places).map(i -> from + i).toArray()));
        }
    }

    /** Sends one batch at a time until it is interrupted. */
    void work() throws InterruptedException {
        while (true) {
            Doubt doubt = doubts.take();
            Thread.sleep(Math.max(0, schedule.closeMillis(doubt.positions.tick() + 1) - clock.millis()));
            Receipt receipt = sender.send(doubt.positions).join();
            if (receipt.count(Outcome.UNKNOWN) + receipt.count(Outcome.UNAVAILABLE) > 0) {
                Thread.sleep(PAUSE);
                doubts.add(doubt);
            } else {
                sent.resent(doubt.indexes, receipt);
                count(-1);
            }
        }
    }

    private synchronized void count(int more) {
        unfinished += more;
        notifyAll();
    }

    synchronized void awaitAll(Duration patience) throws InterruptedException {
        long endMillis = clock.millis() + patience.toMillis();
        while (unfinished > 0 && clock.millis() < endMillis) {
            wait(PAUSE.toMillis());
        }
    }
}
