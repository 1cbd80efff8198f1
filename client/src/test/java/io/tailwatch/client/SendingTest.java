package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SendingTest {
    private static final String ALL_ACCEPTED = "{'rejected':[]}";
    private static final PositionBatch FOUR = new PositionBatch(7, new long[] {10, 11, 12, 13}, new int[4], new int[4]);

    /** Several of a router's looks at a silent server. If it is too short, a test only misses a copy. */
    private static final long TIME_FOR_A_COPY_MILLIS = 400;

    private final AtomicLong nanos = new AtomicLong();

    private static PositionBatch batchIn(HttpExchange exchange) throws IOException {
        return PositionBatchCodec.decode(exchange.getRequestBody().readAllBytes());
    }

    private static Payload ofZeros(long tick, int size) {
        return new Payload.OnEdges(new PositionBatch(tick, new long[size], new int[size], new int[size]));
    }

    /** Refuses every third vehicle, and other ones in each tick. */
    private static String conflictsOf(PositionBatch batch) {
        return IntStream.range(0, batch.size())
                .filter(i -> batch.vehicles()[i] % 3 == batch.tick())
                .mapToObj(i -> "{'index':" + i + ",'reason':'conflict'}")
                .collect(Collectors.joining(",", "{'rejected':[", "]}"));
    }

    private static List<Outcome> send(ClientOptions options) {
        try (TailwatchClient client = new TailwatchClient(options)) {
            Receipt receipt = client.send(FOUR).join();
            return IntStream.range(0, FOUR.size()).mapToObj(receipt::outcome).toList();
        }
    }

    @Test
    void coordinatesInDoubtAreSentAgainAndNoneSpoilsItsRequest() throws IOException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                            .replace('"', '\''));
                    FakeServer.reply(exchange, 200, number == 0 ? "{'outcomes':'14'}" : ALL_ACCEPTED);
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            Receipt receipt = client.send(new CoordinateBatch(
                            7,
                            List.of(
                                    new CoordinateBatch.Fix(1, Double.NaN, 2),
                                    new CoordinateBatch.Fix(2, 43.7384, -7.5, 270, 3))))
                    .join();
            assertThat(List.of(receipt.outcome(0), receipt.outcome(1)))
                    .containsExactly(Outcome.INVALID, Outcome.ACCEPTED);
            String second = "{'vehicle':2,'lat':43.7384,'lon':-7.5,'bearing':270.0,'speed':3.0}]}";
            assertThat(bodies)
                    .containsExactly(
                            "{'tick':7,'positions':[{'vehicle':1,'lon':2.0}," + second,
                            "{'tick':7,'positions':[" + second);
        }
    }

    @Test
    void aBatchThatIsUnsettledAtTheCloseFailsWithTheClientsOwnException() throws IOException, InterruptedException {
        CountDownLatch asked = new CountDownLatch(1);
        try (FakeServer server = new FakeServer((number, exchange) -> {
            asked.countDown();
            Thread.sleep(Long.MAX_VALUE);
        })) {
            CompletableFuture<Receipt> receipt;
            try (TailwatchClient client = new TailwatchClient(options(server))) {
                receipt = client.send(FOUR);
                asked.await();
            }
            assertThatThrownBy(receipt::join).cause().isInstanceOf(ClientException.class);
        }
    }

    @Test
    void aCancelledBatchIsSoonRepeatedNoMore() throws IOException, InterruptedException {
        try (FakeServer server =
                        new FakeServer((number, exchange) -> FakeServer.reply(exchange, 200, "{'outcomes':'4444'}"));
                TailwatchClient client = new TailwatchClient(options(server))) {
            CompletableFuture<Receipt> receipt = client.send(FOUR, soFar -> {});
            FakeCluster.await(() -> server.requests() > 0);
            receipt.cancel(false);
            // Otherwise it is repeated several times a second, until the test's time is up.
            int requests;
            do {
                requests = server.requests();
                Thread.sleep(1000);
            } while (requests == 0 || server.requests() > requests);
            assertThat(requests).isLessThan(100);
        }
    }

    @Test
    void repeatsOnlyThePositionsInDoubt() throws IOException {
        List<long[]> seen = new CopyOnWriteArrayList<>();
        String[] replies = {
            "{'rejected':[{'index':0,'reason':'invalid'},{'index':2,'reason':'unknown'},{'index':3,'reason':'unavailable'}]}",
            "{'rejected':[{'index':1,'reason':'late'}]}"
        };
        try (FakeServer server = new FakeServer((number, exchange) -> {
            seen.add(batchIn(exchange).vehicles());
            reply(exchange, 200, replies[number]);
        })) {
            assertThat(send(options(server)))
                    .containsExactly(Outcome.INVALID, Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.LATE);
            assertThat(seen).containsExactly(FOUR.vehicles(), new long[] {12, 13});
        }
    }

    @Test
    void asksForABriefReceiptAndReadsIt() throws IOException {
        String[] replies = {"{'outcomes':'1045'}", "{'outcomes':'07'}"};
        try (FakeServer server = new FakeServer((number, exchange) -> reply(
                exchange, "brief=true".equals(exchange.getRequestURI().getQuery()) ? 200 : 400, replies[number]))) {
            assertThat(send(options(server)))
                    .containsExactly(Outcome.INVALID, Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.LATE);
        }
    }

    @Test
    void leavesAPausedServerAndThenAvoidsIt() throws IOException {
        try (FakeServer paused = FakeServer.paused();
                FakeServer healthy = new FakeServer((number, exchange) -> reply(exchange, 200, ALL_ACCEPTED));
                TailwatchClient client = new TailwatchClient(options(paused, healthy))) {
            for (int i = 0; i < 6; i++) {
                assertThat(client.send(FOUR).join().count(Outcome.ACCEPTED)).isEqualTo(4);
            }
            assertThat(paused.requests()).isLessThanOrEqualTo(1);
        }
    }

    /** The other answers nothing until it has every batch, and so is as silent as the one that is lost. */
    @Test
    void leavesALostServerWhileTheOthersWaitForItsSuccessor() throws IOException {
        Set<Long> ticks = ConcurrentHashMap.newKeySet();
        CountDownLatch elected = new CountDownLatch(2);
        try (FakeServer lost = FakeServer.paused();
                FakeServer waiting = new FakeServer((number, exchange) -> {
                            if (ticks.add(batchIn(exchange).tick())) {
                                elected.countDown();
                            }
                            elected.await();
                            reply(exchange, 200, ALL_ACCEPTED);
                        })
                        .alive();
                TailwatchClient client =
                        new TailwatchClient(options(waiting, lost).withGiveUpAfter(Duration.ZERO))) {
            var first = client.send(FOUR);
            while (waiting.requests() == 0) {
                Thread.onSpinWait();
            }
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            var second = client.send(new PositionBatch(8, new long[1], new int[1], new int[1]));

            assertThat(second.join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
            assertThat(first.join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    /** Copies would take the connections that new positions need to reach a server before their close. */
    @Test
    void serversThatAllWaitForAnElectionAreSentNoCopies() throws IOException {
        AtomicReference<Endpoint> asked = new AtomicReference<>();
        FakeServer.Script electing = (number, exchange) -> {
            // Three quarters of the patience pass, a sign of life comes, and then the rest passes twice over.
            nanos.addAndGet(Duration.ofMillis(150).toNanos());
            FakeCluster.await(() -> asked.get().silentNanos(0) == 0);
            nanos.addAndGet(Duration.ofMillis(100).toNanos());
            Thread.sleep(TIME_FOR_A_COPY_MILLIS);
            reply(exchange, 200, ALL_ACCEPTED);
        };
        try (FakeServer one = new FakeServer(electing).alive();
                FakeServer other = new FakeServer(electing).alive();
                Router router = new Router(options(one, other), nanos::get)) {
            asked.set(router.best());
            assertThat(new Outbox(router)
                            .send(new Payload.OnEdges(FOUR), soFar -> {})
                            .join()
                            .count(Outcome.ACCEPTED))
                    .isEqualTo(4);
            assertThat(one.requests() + other.requests()).isEqualTo(1);
        }
    }

    @Test
    void leavesAServerThatIsAliveButAnswersNoRequest() throws IOException {
        try (FakeServer stuck = FakeServer.paused().alive();
                FakeServer healthy = new FakeServer((number, exchange) -> reply(exchange, 200, ALL_ACCEPTED))) {
            assertThat(send(options(stuck, healthy).withGiveUpAfter(Duration.ZERO)))
                    .containsOnly(Outcome.ACCEPTED);
        }
    }

    /**
     * Each is silent for longer than the client's patience, as long as one reply takes. The client learns that from one
     * reply after another, or from as many as it can have under way, which all come at once.
     */
    @ParameterizedTest
    @CsvSource({"64, 1", Outbox.REQUEST_PERMITS + ", " + Outbox.REQUEST_PERMITS})
    void serversThatAreAllSlowAreSentNoCopies(int usual, int atOnce) throws IOException {
        Runnable slowness = () -> nanos.addAndGet(Duration.ofMillis(500).toNanos());
        Phaser together = new Phaser(atOnce) {
            @Override
            protected boolean onAdvance(int phase, int parties) {
                slowness.run();
                return false;
            }
        };
        Set<Long> seen = ConcurrentHashMap.newKeySet();
        List<Long> copied = new CopyOnWriteArrayList<>();
        FakeServer.Script slow = (number, exchange) -> {
            long tick = batchIn(exchange).tick();
            if (!seen.add(tick)) {
                copied.add(tick);
                // A prompt answer would teach the client that the servers are fast.
                Thread.sleep(Long.MAX_VALUE);
            } else if (tick < usual) {
                together.awaitAdvanceInterruptibly(together.arrive());
            } else {
                slowness.run();
            }
            Thread.sleep(tick < usual ? 0 : TIME_FOR_A_COPY_MILLIS);
            reply(exchange, 200, ALL_ACCEPTED);
        };
        try (FakeServer one = new FakeServer(slow);
                FakeServer other = new FakeServer(slow);
                Router router = new Router(options(one, other), nanos::get)) {
            Outbox outbox = new Outbox(router);
            for (int from = 0, count; from < usual + 2; from += count) {
                count = from < usual ? atOnce : 1;
                List<CompletableFuture<Receipt>> receipts = IntStream.range(from, from + count)
                        .mapToObj(tick -> outbox.send(
                                new Payload.OnEdges(new PositionBatch(tick, new long[1], new int[1], new int[1])),
                                soFar -> {}))
                        .toList();
                assertThat(receipts).allMatch(receipt -> receipt.join().outcome(0) == Outcome.ACCEPTED);
            }
            assertThat(copied).allMatch(tick -> tick < usual);
        }
    }

    @Test
    void eachServerOfALargeClusterGetsAnEqualRunOfRequests() throws IOException {
        List<Integer> asked = new CopyOnWriteArrayList<>();
        FakeServer[] servers = new FakeServer[12];
        for (int i = 0; i < servers.length; i++) {
            int server = i;
            servers[i] = new FakeServer((number, exchange) -> {
                asked.add(server);
                reply(exchange, 200, ALL_ACCEPTED);
            });
        }
        try (TailwatchClient client = new TailwatchClient(options(servers).withPatience(Duration.ofMinutes(1)))) {
            IntStream.range(0, 36).forEach(each -> client.send(FOUR).join());
            assertThat(asked)
                    .isEqualTo(IntStream.range(0, 36).mapToObj(i -> i / 3).toList());
        } finally {
            List.of(servers).forEach(FakeServer::close);
        }
    }

    @Test
    void leavesAServerWithoutAMajority() throws IOException {
        try (FakeServer cutOff = new FakeServer((number, exchange) -> reply(exchange, 503, "{}"));
                FakeServer healthy = new FakeServer((number, exchange) -> reply(exchange, 200, ALL_ACCEPTED))) {
            assertThat(send(options(cutOff, healthy))).containsOnly(Outcome.ACCEPTED);
        }
    }

    @Test
    void givingUpSaysWhetherAPositionMayBeStored() throws IOException {
        try (FakeServer refusing = new FakeServer((number, exchange) -> reply(exchange, 503, "{}"));
                FakeServer hangingUp = new FakeServer((number, exchange) -> batchIn(exchange))) {
            assertThat(send(options(refusing).withGiveUpAfter(Duration.ZERO))).containsOnly(Outcome.UNAVAILABLE);
            assertThat(send(options(hangingUp).withGiveUpAfter(Duration.ZERO))).containsOnly(Outcome.UNKNOWN);
        }
    }

    @Test
    void anExpiredPositionThatMayHaveBeenStoredStaysUnknown() throws IOException {
        String[] replies = {
            "{'rejected':[{'index':0,'reason':'unknown'},{'index':1,'reason':'unavailable'}]}",
            "{'rejected':[{'index':0,'reason':'expired'},{'index':1,'reason':'expired'}]}"
        };
        try (FakeServer server = new FakeServer((number, exchange) -> reply(exchange, 200, replies[number]))) {
            assertThat(send(options(server))).startsWith(Outcome.UNKNOWN, Outcome.EXPIRED);
        }
    }

    @Test
    void sendsTheTokenAndDoesNotRepeatARefusedRequest() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) ->
                reply(exchange, 403, exchange.getRequestHeaders().getFirst("Authorization") + " may not"))) {
            assertThatThrownBy(() -> send(options(server).withCredentials(null, "secret")))
                    .hasCauseInstanceOf(ClientException.class)
                    .hasMessageContaining("403: Bearer secret may not");
            assertThat(server.requests()).isEqualTo(1);
        }
    }

    @Test
    void aFullBacklogRefusesAtOnceAndHasRoomAgainOnceSettled() throws IOException {
        CountDownLatch recovered = new CountDownLatch(1);
        int size = PositionBatch.MAX_SIZE;
        PositionBatch large = new PositionBatch(7, new long[size], new int[size], new int[size]);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    batchIn(exchange);
                    recovered.await();
                    reply(exchange, 200, ALL_ACCEPTED);
                });
                TailwatchClient client = new TailwatchClient(options(server))) {
            List<CompletableFuture<Receipt>> receipts =
                    IntStream.range(0, 257).mapToObj(each -> client.send(large)).toList();
            assertThat(receipts.get(receipts.size() - 1))
                    .isCompletedWithValueMatching(receipt -> receipt.count(Outcome.UNAVAILABLE) == size);
            recovered.countDown();
            receipts.forEach(CompletableFuture::join);
            assertThat(client.send(large).join().count(Outcome.ACCEPTED)).isEqualTo(size);
        }
    }

    @Test
    void smallOldBatchesGiveWayToThePresent() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    PositionBatch batch = batchIn(exchange);
                    Outcome outcome = batch.tick() < 1000
                            ? Outcome.UNAVAILABLE
                            : batch.tick() == 1000 ? Outcome.LATE : Outcome.ACCEPTED;
                    reply(
                            exchange,
                            200,
                            "{'outcomes':'" + Byte.toString(outcome.code()).repeat(batch.size()) + "'}");
                });
                Router router = new Router(options(server))) {
            int room = 300 * Delivery.weight(1, 1);
            Outbox outbox = new Outbox(router, room);
            outbox.send(ofZeros(1000, 1), soFar -> {}).join();
            List<CompletableFuture<Receipt>> old = new ArrayList<>();
            while (old.size() < 250) {
                CompletableFuture<Receipt> receipt = outbox.send(ofZeros(999 - old.size(), 1), soFar -> {});
                if (!receipt.isDone()) {
                    old.add(receipt);
                }
            }

            // They count as young for a moment.
            FakeCluster.await(() ->
                    outbox.send(ofZeros(1001, room / 2), soFar -> {}).join().outcome(0) == Outcome.ACCEPTED);

            FakeCluster.await(() -> old.stream().anyMatch(CompletableFuture::isDone));
            assertThat(old)
                    .filteredOn(CompletableFuture::isDone)
                    .allMatch(receipt -> receipt.join().outcome(0) == Outcome.UNAVAILABLE);
        }
    }

    @Test
    void smallBatchesThatShareARequestShareItsCost() throws IOException {
        try (FakeServer paused = FakeServer.paused();
                TailwatchClient client = new TailwatchClient(options(paused).withPatience(Duration.ofHours(1)))) {
            assertThat(IntStream.range(0, 200_000)
                            .filter(each -> client.send(FOUR).isDone())
                            .count())
                    .isZero();
        }
    }

    @Test
    void batchesThatWaitShareARequestAndKeepTheirOwnOutcomes() throws IOException, InterruptedException {
        Semaphore arrived = new Semaphore(0);
        CountDownLatch recovered = new CountDownLatch(1);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    PositionBatch batch = batchIn(exchange);
                    arrived.release();
                    recovered.await();
                    reply(exchange, 200, conflictsOf(batch));
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            for (int permit = 0; permit < Outbox.REQUEST_PERMITS; permit++) {
                var unused = client.send(FOUR);
                arrived.acquire();
            }
            int size = Bundle.MAX_POSITIONS / 4;
            List<PositionBatch> batches = IntStream.range(0, 10)
                    .mapToObj(i -> new PositionBatch(
                            i % 2, LongStream.range(i, i + size).toArray(), new int[size], new int[size]))
                    .toList();
            List<CompletableFuture<Receipt>> receipts =
                    batches.stream().map(client::send).toList();
            recovered.countDown();

            for (int i = 0; i < batches.size(); i++) {
                PositionBatch batch = batches.get(i);
                Receipt receipt = receipts.get(i).join();
                assertThat(receipt.tick()).isEqualTo(batch.tick());
                assertThat(IntStream.range(0, receipt.codes().length).mapToObj(receipt::outcome))
                        .containsExactlyElementsOf(LongStream.of(batch.vehicles())
                                .mapToObj(vehicle -> vehicle % 3 == batch.tick() ? Outcome.CONFLICT : Outcome.ACCEPTED)
                                .toList());
            }
            // Each tick's five batches are a full bundle and one more.
            assertThat(server.requests()).isEqualTo(Outbox.REQUEST_PERMITS + 4);
        }
    }

    /** The server stands for a cluster in an election, which saves what reaches it in time but cannot reply yet. */
    @Test
    void whileNoServerRepliesTwiceAsManyRequestsLeave() throws IOException, InterruptedException {
        Semaphore arrived = new Semaphore(0);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    arrived.release();
                    Thread.sleep(Long.MAX_VALUE);
                });
                Router router = new Router(options(server).withPatience(Duration.ofHours(1)), nanos::get)) {
            // No attempt times out and frees its permit while the test runs.
            Outbox outbox = new Outbox(router);
            nanos.set(Duration.ofHours(2).toNanos());
            for (int permit = 1; permit <= 2 * Outbox.REQUEST_PERMITS; permit++) {
                var unused = outbox.send(
                        new Payload.OnEdges(new PositionBatch(permit, new long[1], new int[1], new int[1])),
                        soFar -> {});
                // In groups that the server's queue of connections holds.
                if (permit % 32 == 0) {
                    arrived.acquire(32);
                }
            }
            assertThat(server.requests()).isEqualTo(2 * Outbox.REQUEST_PERMITS);
        }
    }

    @Test
    void aBacklogForClosedTicksLeavesThePermitsToOpenOnes() throws IOException {
        CountDownLatch recovered = new CountDownLatch(1);
        int size = Bundle.MAX_POSITIONS;
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    PositionBatch batch = batchIn(exchange);
                    if (batch.size() == size) {
                        recovered.await();
                    }
                    reply(
                            exchange,
                            200,
                            batch.tick() == 7 ? "{'rejected':[{'index':0,'reason':'late'}]}" : ALL_ACCEPTED);
                });
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThat(client.send(FOUR).join().outcome(0)).isEqualTo(Outcome.LATE);
            PositionBatch old = new PositionBatch(6, new long[size], new int[size], new int[size]);
            List<CompletableFuture<Receipt>> backlog = IntStream.range(0, 2 * Outbox.REQUEST_PERMITS)
                    .mapToObj(each -> client.send(old))
                    .toList();
            for (int tick = 8; tick < 20; tick++) {
                PositionBatch open = new PositionBatch(tick, new long[1], new int[1], new int[1]);
                assertThat(client.send(open).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
            }
            recovered.countDown();
            assertThat(backlog).allMatch(receipt -> receipt.join().count(Outcome.ACCEPTED) == size);
        }
    }

    @Test
    void aFixThatIsTooOldPutsNoBatchOfItsOpenTickBehindABacklog() throws IOException, InterruptedException {
        CountDownLatch recovered = new CountDownLatch(1);
        Semaphore repeats = new Semaphore(0);
        int size = Bundle.MAX_POSITIONS;
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestHeaders().getFirst("Content-Type").contains("json")) {
                        exchange.getResponseHeaders().add(PositionBatchCodec.CLOSES_IN_HEADER, "900");
                    } else if (batchIn(exchange).size() == size) {
                        repeats.release();
                        recovered.await();
                    }
                    reply(exchange, 200, "{'rejected':[{'index':0,'reason':'late'}]}");
                });
                TailwatchClient client = new TailwatchClient(
                        options(server).withPatience(Duration.ofMinutes(5)).withGiveUpAfter(Duration.ofMinutes(5)))) {
            client.send(FOUR).join();
            PositionBatch old = new PositionBatch(6, new long[size], new int[size], new int[size]);
            IntStream.range(0, 16).forEach(each -> {
                var unused = client.send(old);
            });
            repeats.acquire(4);
            CoordinateBatch.Fix fix = new CoordinateBatch.Fix(1, 10, 20);
            CoordinateBatch open = new CoordinateBatch(8, List.of(fix, fix), Duration.ofSeconds(6));

            for (int call = 0; call < 3; call++) {
                assertThat(client.send(open).join().outcome(1)).isEqualTo(Outcome.ACCEPTED);
            }
            recovered.countDown();
        }
    }

    @Test
    void aRefusedRequestGivesBackItsPermitAndItsRoom() throws IOException {
        int size = PositionBatch.MAX_SIZE;
        PositionBatch large = new PositionBatch(7, new long[size], new int[size], new int[size]);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    batchIn(exchange);
                    reply(exchange, 403, "no");
                });
                TailwatchClient client = new TailwatchClient(options(server))) {
            for (int i = 0; i < 257; i++) {
                assertThatThrownBy(client.send(large)::join).hasMessageContaining("403");
            }
        }
    }

    @Test
    void theBatcherGivesEachPositionItsOwnOutcome() throws IOException {
        try (FakeServer server =
                        new FakeServer((number, exchange) -> reply(exchange, 200, conflictsOf(batchIn(exchange))));
                TailwatchClient client = new TailwatchClient(options(server));
                PositionBatcher batcher = new PositionBatcher(client)) {
            List<CompletableFuture<Outcome>> outcomes = IntStream.range(0, 9001)
                    .mapToObj(i -> batcher.add(i % 2, i, 0, 0))
                    .toList();
            for (int i = 0; i < outcomes.size(); i++) {
                assertThat(outcomes.get(i).join()).isEqualTo(i % 3 == i % 2 ? Outcome.CONFLICT : Outcome.ACCEPTED);
            }
            assertThat(server.requests()).isLessThan(1000);
        }
    }
}
