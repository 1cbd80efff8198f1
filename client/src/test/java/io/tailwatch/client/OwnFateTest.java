package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Batches that share a request share nothing else. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OwnFateTest {
    private static final long HELD_TICK = 1;
    private static final long TICK = 7;

    private final Semaphore held = new Semaphore(0);
    private final CountDownLatch released = new CountDownLatch(1);
    private final BlockingQueue<long[]> requests = new LinkedBlockingQueue<>(1000);
    private volatile LongFunction<Outcome> outcomeOf = vehicle -> Outcome.ACCEPTED;
    private FakeServer server;
    private TailwatchClient client;

    @BeforeEach
    void start() throws IOException {
        server = new FakeServer((number, exchange) -> {
            PositionBatch batch =
                    PositionBatchCodec.decode(exchange.getRequestBody().readAllBytes());
            if (batch.tick() == HELD_TICK) {
                held.release();
                released.await();
                reply(exchange, 200, "{'rejected':[]}");
                return;
            }
            String outcomes = LongStream.of(batch.vehicles())
                    .mapToObj(outcomeOf)
                    .map(outcome -> Byte.toString(outcome.code()))
                    .collect(Collectors.joining());
            var unused = requests.offer(batch.vehicles());
            reply(exchange, 200, "{'outcomes':'" + outcomes + "'}");
        });
        client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)));
    }

    @AfterEach
    void stop() {
        client.close();
        server.close();
    }

    private static PositionBatch batch(long tick, long... vehicles) {
        return new PositionBatch(tick, vehicles, new int[vehicles.length], new int[vehicles.length]);
    }

    /** What is sent from now until the release leaves together. */
    private void holdEveryPermit() throws InterruptedException {
        for (int permit = 0; permit < Outbox.REQUEST_PERMITS; permit++) {
            var unused = client.send(batch(HELD_TICK, 0));
            held.acquire();
        }
    }

    @Test
    void theCallerMayFillItsArraysAgainAtOnce() throws InterruptedException {
        holdEveryPermit();
        PositionBatch reused = batch(TICK, 1);
        var first = client.send(reused);
        reused.vehicles()[0] = 2;
        var second = client.send(reused, soFar -> {});
        reused.vehicles()[0] = 3;
        released.countDown();

        CompletableFuture.allOf(first, second).join();
        assertThat(requests.stream().flatMapToLong(LongStream::of)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void arraysOfUnequalLengthsAreRefusedBeforeTheyJoinOthers() {
        assertThatThrownBy(() -> client.send(new PositionBatch(TICK, new long[2], new int[1], new int[2])))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("lengths");
    }

    @Test
    void aListenerThatThrowsFailsOnlyItsOwnBatch() throws InterruptedException {
        holdEveryPermit();
        outcomeOf = vehicle -> vehicle == 1 ? Outcome.ACCEPTED : Outcome.UNAVAILABLE;
        var faulty = client.send(batch(TICK, 1, 2), soFar -> {
            throw new IllegalStateException();
        });
        var other = client.send(batch(TICK, 3));
        released.countDown();

        assertThatThrownBy(faulty::join).hasCauseInstanceOf(IllegalStateException.class);
        outcomeOf = vehicle -> Outcome.ACCEPTED;
        assertThat(other.join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
    }

    @Test
    void aCancelledBatchIsLeftOutOfItsNeighboursRepeats() throws InterruptedException {
        holdEveryPermit();
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<Outcome> answer = new CompletableFuture<>();
        outcomeOf = vehicle -> vehicle == 1 && arrived.complete(null) ? answer.join() : Outcome.UNAVAILABLE;
        var cancelled = client.send(batch(TICK, 1), soFar -> {});
        var unused = client.send(batch(TICK, 2));
        released.countDown();
        arrived.join();

        cancelled.cancel(false);
        answer.complete(Outcome.UNAVAILABLE);

        List<long[]> attempts = List.of(requests.take(), requests.take(), requests.take());
        assertThat(attempts).filteredOn(vehicles -> vehicles[0] == 1).hasSizeLessThan(2);
    }

    @Test
    void aBatchersCancelledPositionIsLeftOutOfItsNeighboursRepeats() throws InterruptedException {
        outcomeOf = vehicle -> Outcome.UNAVAILABLE;
        try (PositionBatcher batcher = new PositionBatcher(client)) {
            var cancelled = batcher.add(TICK, 1, 0, 0);
            var unused = batcher.add(TICK, 2, 0, 0);
            requests.take();

            cancelled.cancel(false);
            requests.clear();
        }

        // One attempt may have left before.
        List<long[]> attempts = List.of(requests.take(), requests.take(), requests.take(), requests.take());
        assertThat(attempts).filteredOn(vehicles -> vehicles[0] == 1).hasSizeLessThan(2);
    }

    @Test
    void aSettledBatchDoesNotWaitForItsNeighbour() throws InterruptedException {
        holdEveryPermit();
        outcomeOf = vehicle -> vehicle == 1 ? Outcome.UNAVAILABLE : Outcome.ACCEPTED;
        var stuck = client.send(batch(TICK, 1));
        var settled = client.send(batch(TICK, 2));
        released.countDown();

        assertThat(settled.join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
        assertThat(stuck).isNotDone();
    }

    @Test
    void oldBatchesAreRegroupedAndEachKeepsItsOwnDoubt() throws InterruptedException {
        outcomeOf = vehicle -> Outcome.LATE;
        client.send(batch(TICK, 0)).join();
        outcomeOf = vehicle -> vehicle % 2 == 0 ? Outcome.UNKNOWN : Outcome.UNAVAILABLE;
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        // Each leaves without those before it, so only regrouping can put two in one request.
        for (boolean shared = false; !shared; ) {
            long vehicle = receipts.size() + 2L;
            receipts.add(client.send(batch(TICK, vehicle)));
            long[] request;
            do {
                request = requests.take();
                shared |= request.length > 1;
            } while (LongStream.of(request).noneMatch(sent -> sent == vehicle));
        }

        outcomeOf = vehicle -> Outcome.EXPIRED;
        for (int i = 0; i < receipts.size(); i++) {
            assertThat(receipts.get(i).join().outcome(0)).isEqualTo(i % 2 == 0 ? Outcome.UNKNOWN : Outcome.EXPIRED);
        }
    }

    @Test
    void closingEndsOldBatchesThatWaitForTheirTurn() throws InterruptedException {
        outcomeOf = vehicle -> vehicle == 0 ? Outcome.LATE : Outcome.UNAVAILABLE;
        client.send(batch(1000, 0)).join();
        var receipts = LongStream.range(TICK, 200)
                .mapToObj(tick -> client.send(batch(tick, 1)))
                .toList();
        FakeCluster.await(() -> requests.size() > 32);

        client.close();

        assertThat(receipts)
                .allSatisfy(receipt -> assertThatThrownBy(receipt::join).hasCauseInstanceOf(ClientException.class));
    }
}
