package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NeverHangsTest {
    private static PositionBatch one(long tick) {
        return new PositionBatch(tick, new long[1], new int[1], new int[1]);
    }

    @Test
    void aTokenFromAFileWorksAndOneThatCannotBeSentIsRefusedAtOnce() throws Exception {
        try (FakeServer server = new FakeServer((number, exchange) ->
                        reply(exchange, 200, "'" + exchange.getRequestHeaders().getFirst("Authorization") + "'"));
                TailwatchClient client = new TailwatchClient(options(server).withCredentials(null, "one\n"))) {
            assertThat(client.status().asText()).isEqualTo("Bearer one");
            client.useToken("two\r\n");
            assertThatThrownBy(() -> client.useToken("th\nree")).isInstanceOf(BadInputException.class);
            assertThat(client.status().asText()).isEqualTo("Bearer two");
        }
    }

    /** As after a restore with longer ticks. Only 32 requests for closed ticks are under way at once. */
    @Test
    void openTicksWithLowerNumbersThanALateOneDoNotWaitLikeClosedOnes() throws Exception {
        CountDownLatch held = new CountDownLatch(40);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (number == 0) {
                        reply(exchange, 200, "{'rejected':[{'index':0,'reason':'late'}]}");
                    } else if (number == 1) {
                        exchange.getResponseHeaders().add(PositionBatchCodec.CLOSES_IN_HEADER, "900");
                        reply(exchange, 200, "{'rejected':[]}");
                    } else {
                        held.countDown();
                        held.await();
                        reply(exchange, 200, "{'rejected':[]}");
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofHours(1)))) {
            assertThat(client.send(one(1000)).join().outcome(0)).isEqualTo(Outcome.LATE);
            assertThat(client.send(one(1)).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);

            var receipts = LongStream.range(2, 2 + held.getCount())
                    .mapToObj(tick -> client.send(one(tick)))
                    .toList();

            assertThat(receipts).allMatch(receipt -> receipt.join().outcome(0) == Outcome.ACCEPTED);
        }
    }

    @Test
    void aPathThatCannotBeSentFailsAtOnce() throws IOException {
        try (FakeServer server = FakeServer.paused();
                TailwatchClient client = new TailwatchClient(options(server).withGiveUpAfter(Duration.ofDays(1)))) {
            assertThatThrownBy(() -> client.request("GET", "/v1/feeds/night shift/queries", null))
                    .isInstanceOf(ClientException.class)
                    .hasMessageContaining("night shift");
        }
    }

    @Test
    void aReplyThatStallsInItsBodyIsGivenUp() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    exchange.sendResponseHeaders(200, 100);
                    exchange.getResponseBody().write('{');
                    exchange.getResponseBody().flush();
                    Thread.sleep(Long.MAX_VALUE);
                });
                TailwatchClient client = new TailwatchClient(
                        options(server).withPatience(Duration.ofHours(1)).withGiveUpAfter(Duration.ofSeconds(2)))) {
            CompletableFuture<Receipt> receipt = client.send(one(1));
            assertThatThrownBy(() -> client.status(client.servers().get(0))).isInstanceOf(ClientException.class);
            assertThat(receipt.join().outcome(0)).isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void closingEndsAChangeThatIsUnderWayAndSaysThatItMayHaveTakenEffect() throws Exception {
        CountDownLatch asked = new CountDownLatch(1);
        try (FakeCluster cluster = new FakeCluster(0)) {
            cluster.holds = exchange -> {
                boolean changes = exchange.getRequestMethod().equals("POST");
                if (changes) {
                    asked.countDown();
                }
                return changes;
            };
            TailwatchClient client = new TailwatchClient(cluster.options().withGiveUpAfter(Duration.ofDays(1)));
            FutureTask<?> call = new FutureTask<>(() -> client.addQuery(Query.of(7, 1, 1)));
            new Thread(call).start();
            asked.await();
            client.close();
            assertThatThrownBy(call::get)
                    .cause()
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isTrue());
        }
    }

    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void throwUndeclared(Throwable thrown) throws T {
        throw (T) thrown;
    }

    @Test
    void whateverAListenerThrowsEndsItsSubscription() throws Exception {
        try (FakeCluster cluster = new FakeCluster(0);
                TailwatchClient client = new TailwatchClient(cluster.options())) {
            cluster.tick = 5;
            for (Throwable thrown : List.of(new AssertionError(), new IOException(), new IllegalStateException())) {
                List<Long> ticks = new CopyOnWriteArrayList<>();
                Subscription subscription = client.subscribeToFeed("f", 1, 5, (event, received) -> {
                    ticks.add(event.tick());
                    throwUndeclared(thrown);
                });
                FakeCluster.await(() -> subscription.done().isDone() || ticks.size() > 1);
                assertThat(ticks).containsExactly(1L);
                assertThatThrownBy(subscription.done()::join).cause().isSameAs(thrown);
            }
        }
    }

    /** On Java 21 each that blocks in a monitor takes a carrier thread, of which there is one for each core. */
    @Test
    void moreListenersThanCoresMayCallTheClientEvenInsideTheirOwnMonitors() throws Exception {
        try (FakeCluster cluster = new FakeCluster(0);
                TailwatchClient client = new TailwatchClient(cluster.options())) {
            List<Subscription> subscriptions = new ArrayList<>();
            for (int id = 0; id <= Runtime.getRuntime().availableProcessors(); id++) {
                Query query = Query.of(id, 1, 1);
                subscriptions.add(client.subscribeToQuery(
                        id, client.addQuery(query).firstTick(), (event, received) -> {
                            synchronized (query) {
                                try {
                                    client.endQuery(query.id());
                                } catch (InterruptedException e) {
                                    throw new AssertionError(e);
                                }
                            }
                        }));
            }
            cluster.tick = 1;
            subscriptions.forEach(subscription -> subscription.done().join());
            assertThat(cluster.standing()).isEmpty();
        }
    }

    @Test
    void aCallbackThatBlocksHoldsUpNoOtherFuture() throws Exception {
        CountDownLatch chained = new CountDownLatch(1);
        CountDownLatch blocks = new CountDownLatch(1);
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    chained.await();
                    reply(exchange, 200, "{'rejected':[]}");
                });
                TailwatchClient client = new TailwatchClient(options(server));
                PositionBatcher batcher = new PositionBatcher(client)) {
            var unused = client.send(one(1)).thenRun(() -> {
                blocks.countDown();
                released.join();
            });
            chained.countDown();
            blocks.await();
            assertThat(batcher.add(2, 0, 0, 0).get()).isEqualTo(Outcome.ACCEPTED);
        } finally {
            released.complete(null);
        }
    }

    @Test
    void batchesThatAClusterCannotTakeWaitWithoutAThreadEach() throws Exception {
        int batches = 5000;
        try (FakeServer server = new FakeServer((number, exchange) -> reply(exchange, 429, "{}"));
                TailwatchClient client = new TailwatchClient(options(server).withGiveUpAfter(Duration.ofSeconds(3)))) {
            var threads = ManagementFactory.getThreadMXBean();
            int before = threads.getThreadCount();
            List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
            for (int tick = 0; tick < batches; tick++) {
                receipts.add(client.send(one(tick)));
            }
            assertThat(threads.getThreadCount() - before).isLessThan(batches);
            assertThat(receipts).allMatch(receipt -> receipt.join().outcome(0) != Outcome.ACCEPTED);
        }
    }
}
