package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client that has the servers of two clusters, of which each owns some ticks. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SwitchTest {
    private static final int SERVERS = 3;

    private final List<FakeServer> servers = new ArrayList<>();
    private final AtomicInteger refusals = new AtomicInteger();
    private final Set<String> savers = ConcurrentHashMap.newKeySet();
    private final TailwatchClient client;
    private volatile LongPredicate isOldOnes = tick -> true;

    SwitchTest() throws IOException {
        for (String cluster : List.of("old", "new")) {
            for (int i = 0; i < SERVERS; i++) {
                String name = cluster + i;
                servers.add(new FakeServer((number, exchange) -> answer(cluster, name, exchange)));
            }
        }
        client = new TailwatchClient(
                FakeServer.options(servers.toArray(FakeServer[]::new)).withPatience(Duration.ofSeconds(20)));
    }

    @AfterEach
    void stop() {
        client.close();
        servers.forEach(FakeServer::close);
    }

    private boolean owns(String cluster, long tick) {
        return isOldOnes.test(tick) == cluster.equals("old");
    }

    private void answer(String cluster, String name, HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        long tick = path.equals("/v1/positions")
                ? PositionBatchCodec.read(exchange.getRequestBody())
                        .orElseThrow()
                        .tick()
                : path.endsWith("/results")
                        ? Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*from=", ""))
                        : Long.MAX_VALUE;
        if (!owns(cluster, tick)) {
            refusals.incrementAndGet();
            exchange.getResponseHeaders().add("Tailwatch-Not-Owner", cluster);
            FakeServer.reply(exchange, 503, "{'not_owner':true}");
        } else if (path.endsWith("/results")) {
            exchange.sendResponseHeaders(200, 0);
            for (long end = tick + 100; tick < end && owns(cluster, tick); tick++) {
                exchange.getResponseBody().write(FeedCodec.frame(new FeedEvent(tick, 0, List.of())));
            }
        } else {
            savers.add(name);
            FakeServer.reply(exchange, 200, "{'rejected':[],'version':1,'last_tick':7}");
        }
    }

    /** Sends each tick several times, beside the one before it. Returns the servers that took any. */
    private Set<String> send(long fromTick, long untilTick) {
        savers.clear();
        for (long tick = fromTick; tick <= untilTick; tick++) {
            for (int batch = 0; batch < 14; batch++) {
                var one = batchOf(tick - batch % 2);
                assertThat(client.send(one).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
            }
        }
        return new HashSet<>(savers);
    }

    @Test
    void eachTickGoesToItsOwnerAndBackAgainWithFewRefusals() {
        assertThat(send(1, 9)).containsExactlyInAnyOrder("old0", "old1", "old2");
        assertThat(refusals.getAndSet(0)).isBetween(SERVERS, 2 * SERVERS);

        isOldOnes = tick -> tick < 10;
        send(10, 10);
        assertThat(send(11, 19)).containsExactlyInAnyOrder("new0", "new1", "new2");
        assertThat(refusals.getAndSet(0)).isLessThanOrEqualTo(2 * SERVERS);

        isOldOnes = tick -> tick < 10 || tick >= 20;
        send(20, 20);
        assertThat(send(21, 29)).containsExactlyInAnyOrder("old0", "old1", "old2");
        assertThat(refusals.get()).isLessThanOrEqualTo(2 * SERVERS);
    }

    @Test
    void theLastTickGoesStraightToTheOldClusterThoughTheNewOneTakesQueries() throws InterruptedException {
        send(1, 9);
        isOldOnes = tick -> tick < 10;
        for (int i = 0; i < 2 * SERVERS; i++) {
            client.endFeed("f");
        }
        refusals.set(0);

        send(9, 9);

        assertThat(refusals).hasValue(0);
    }

    @Test
    void aRefusedBatchReachesItsOwnerWithinOneAttempt() {
        ClientOptions once = FakeServer.options(servers.toArray(FakeServer[]::new))
                .withPatience(Duration.ofSeconds(20))
                .withGiveUpAfter(Duration.ZERO);
        isOldOnes = tick -> tick < 20;
        try (var hurried = new TailwatchClient(once)) {
            for (long tick = 1; tick < 30; tick++) {
                refusals.set(0);
                assertThat(hurried.send(batchOf(tick)).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
                assertThat(refusals.get()).isLessThanOrEqualTo(tick < 20 ? SERVERS : 1);
            }
        }
    }

    @Test
    void anExportAsksTheOtherClusterBeforeItSaysThatATickIsGone() throws Exception {
        try (var successor = new FakeServer((number, exchange) -> FakeServer.reply(exchange, 404, "{}"));
                var old = new FakeServer((number, exchange) -> {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(5)));
                    exchange.getResponseBody()
                            .write(PositionBatchCodec.encode(batchOf(5).select(new int[0])));
                });
                var both = new TailwatchClient(FakeServer.options(successor, old))) {
            for (int turn = 0; turn < 4; turn++) {
                try (PositionExport export = both.export(5, 5)) {
                    assertThat(export.next().size()).isOne();
                }
            }
        }
    }

    private static PositionBatch batchOf(long tick) {
        return new PositionBatch(tick, new long[1], new int[1], new int[1]);
    }

    @Test
    void aStreamGoesOnAtTheNextOwnerWithEachTickOnce() {
        isOldOnes = tick -> tick < 10;
        List<Long> ticks = new CopyOnWriteArrayList<>();

        client.subscribeToFeed("f", 5, 15, (event, received) -> ticks.add(event.tick()))
                .done()
                .join();

        assertThat(ticks).isEqualTo(LongStream.rangeClosed(5, 15).boxed().toList());
    }

    @Test
    void changesOfQueriesGoToThePresentOwner() throws InterruptedException {
        assertThat(client.endFeed("f")).isEqualTo(7);
        isOldOnes = tick -> tick < 10;
        savers.clear();

        for (int i = 0; i < 20; i++) {
            assertThat(client.endFeed("f")).isEqualTo(7);
        }

        assertThat(savers).containsExactlyInAnyOrder("new0", "new1", "new2");
        assertThat(refusals.get()).isLessThanOrEqualTo(3 * SERVERS);
    }
}
