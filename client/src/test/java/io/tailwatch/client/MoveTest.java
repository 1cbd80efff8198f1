package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MoveTest {
    private static final int OLD_VEHICLE = 1;
    private static final int NEW_VEHICLE = 2;

    private static final String QUERY = "{'query':8,'rider':5,'k':1,'feed':'f','exclude':[],'first_tick':0";

    private final List<String> changes = new CopyOnWriteArrayList<>();
    private final List<Result> results = new CopyOnWriteArrayList<>();

    /** The newest tick that both clusters have a result for. */
    private final AtomicLong published = new AtomicLong(0);

    /** Its results list the one vehicle, and it gives positions these outcomes. */
    private FakeServer cluster(int vehicle, String outcomes) throws IOException {
        return new FakeServer((number, exchange) -> {
            String path = exchange.getRequestURI().getPath();
            if (path.endsWith("/results")) {
                stream(exchange, vehicle);
            } else if (path.equals("/v1/positions")) {
                FakeServer.reply(exchange, 200, "{'outcomes':'" + outcomes + "'}");
            } else if (path.endsWith("/version")) {
                FakeServer.reply(exchange, 200, "{'version':1}");
            } else if (exchange.getRequestMethod().equals("GET")) {
                // The old cluster's query 8 has ended by the time that the new one is asked to end it.
                boolean ended = vehicle == OLD_VEHICLE && changes.size() % 2 == 1;
                FakeServer.reply(exchange, 200, QUERY + (ended ? ",'last_tick':1}" : "}"));
            } else {
                changes.add(vehicle + " " + exchange.getRequestMethod());
                FakeServer.reply(exchange, 200, QUERY + ",'last_tick':" + vehicle + "}");
            }
        });
    }

    /** Begins a tick too soon, as a stream does that was asked for while that tick came by another. */
    private void stream(HttpExchange exchange, int vehicle) throws IOException, InterruptedException {
        long from = Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*from=", ""));
        exchange.sendResponseHeaders(200, 0);
        for (long tick = from - 1; ; Thread.sleep(2)) {
            Result result = new Result(7, tick, Status.EXACT, 0, new long[] {vehicle}, new long[1], new int[1]);
            exchange.getResponseBody()
                    .write(
                            tick <= published.get()
                                    ? FeedCodec.frame(new FeedEvent(tick++, 0, List.of(result)))
                                    : new byte[FeedCodec.LENGTH_BYTES]);
            exchange.getResponseBody().flush();
        }
    }

    private void publishAndAwait(long tick) throws InterruptedException {
        published.set(tick);
        while (results.isEmpty() || results.get(results.size() - 1).tick() < tick) {
            Thread.sleep(2);
        }
    }

    private static PositionBatch batchOf(int size) {
        return new PositionBatch(5, new long[size], new int[size], new int[size]);
    }

    @Test
    void aPositionIsAcceptedIfEveryClusterThatHasItsRoadSavedIt() throws IOException {
        try (FakeServer old = cluster(OLD_VEHICLE, "00107176");
                FakeServer next = cluster(NEW_VEHICLE, "01070177");
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next))) {
            Receipt receipt = client.send(batchOf(8)).join();

            assertThat(IntStream.range(0, 8).mapToObj(i -> receipt.outcome(i).reason()))
                    .containsExactly(
                            "accepted", "accepted", "accepted", "unknown", "unknown", "invalid", "late", "conflict");
            assertThat(receipt.byCluster()).map(own -> own.outcome(3)).containsExactly(Outcome.ACCEPTED, Outcome.LATE);
        }
    }

    @Test
    void subscriptionsMoveAndComeBackWithEachTickOnce() throws IOException, InterruptedException {
        try (FakeServer old = cluster(OLD_VEHICLE, "0");
                FakeServer next = cluster(NEW_VEHICLE, "0");
                TailwatchClient client = new TailwatchClient(FakeServer.options(old))) {
            client.subscribeToQuery(7, 1, (event, received) -> results.addAll(event.results()));
            client.beginMove(FakeServer.options(next));
            publishAndAwait(2);
            assertThat(client.endQuery(8)).isEqualTo(OLD_VEHICLE);
            client.moveSubscriptions();
            publishAndAwait(4);
            assertThat(client.endQuery(8)).as("the earlier of the two").isEqualTo(OLD_VEHICLE);
            client.abandonMove();
            publishAndAwait(5);
            client.beginMove(FakeServer.options(next));
            client.finishMove();
            publishAndAwait(6);
            client.endQuery(8);
        }
        assertThat(results)
                .map(result -> result.tick() + " from " + result.vehicles()[0])
                .containsExactly("1 from 1", "2 from 1", "3 from 2", "4 from 2", "5 from 1", "6 from 2");
        assertThat(changes).containsExactly("1 DELETE", "2 DELETE", "1 DELETE", "2 DELETE", "2 DELETE");
    }

    @Test
    void aNewClusterThatRefusesEverythingLosesNothingAndGetsNoSubscription() throws IOException, InterruptedException {
        try (FakeServer old = cluster(OLD_VEHICLE, "0");
                FakeServer next = new FakeServer((number, exchange) -> FakeServer.reply(exchange, 401, "{}"));
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next))) {
            client.subscribeToFeed("f", 1, Query.FOREVER, (event, received) -> results.addAll(event.results()));

            assertThat(client.send(batchOf(1)).join().outcome(0)).isEqualTo(Outcome.UNKNOWN);
            assertThatThrownBy(() -> client.endQuery(8))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isTrue());
            assertThatThrownBy(client::finishMove).hasMessageContaining("401");
            publishAndAwait(2);
            client.abandonMove();

            assertThat(client.send(batchOf(1)).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
            assertThat(results).map(Result::tick).containsExactly(1L, 2L);
        }
    }

    @Test
    void aSilentNewClusterDoesNotHoldAReceiptUntilTheClientGivesUp() throws IOException {
        try (FakeServer old = cluster(OLD_VEHICLE, "0");
                FakeServer next = FakeServer.paused();
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next))) {
            assertThat(client.send(batchOf(1)).join().byCluster())
                    .map(own -> own.outcome(0))
                    .containsExactly(Outcome.ACCEPTED, Outcome.UNKNOWN);
        }
    }

    /** Once subscribers have moved, another backend may finish, and send only to the new cluster. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void anExportFailsOnceItsClusterIsLeft(boolean moves, boolean finishes) throws IOException, InterruptedException {
        try (FakeServer old = new FakeServer((number, exchange) -> {
                    exchange.sendResponseHeaders(200, 0);
                    for (long tick = 5; tick <= 6; tick++) {
                        exchange.getResponseBody()
                                .write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
                    }
                });
                FakeServer next = cluster(NEW_VEHICLE, "0");
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next));
                PositionExport export = client.export(5, Query.FOREVER)) {
            assertThat(export.next().tick()).isEqualTo(5);
            if (moves) {
                client.moveSubscriptions();
            }
            if (finishes) {
                client.finishMove();
            }
            assertThatThrownBy(export::next).hasMessageContaining("open another from tick 6");
        }
    }

    /** Ticks up to 18 have closed, and every tick is empty. */
    private static FakeServer exporting() throws IOException {
        return exporting("'clock':'wall','fixed_through':20");
    }

    private static FakeServer exporting(String state) throws IOException {
        return new FakeServer((number, exchange) -> {
            if (!exchange.getRequestURI().getPath().equals("/v1/positions")) {
                FakeServer.reply(exchange, 200, "{'tick_ms':1000,'close_delay_ms':200,'window':3," + state + "}");
                return;
            }
            long from = Long.parseLong(exchange.getRequestURI().getQuery().replace("from=", ""));
            exchange.sendResponseHeaders(200, 0);
            for (long tick = from; tick <= 20; tick++) {
                exchange.getResponseBody().write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
            }
        });
    }

    @Test
    void anExportGoesOnThroughTheTicksThatHadClosedWhenSubscriptionsMoved() throws IOException, InterruptedException {
        try (FakeServer old = exporting();
                FakeServer next = exporting();
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next));
                PositionExport export = client.export(5, Query.FOREVER)) {
            client.moveSubscriptions();
            for (long tick = 5; tick <= 18; tick++) {
                assertThat(export.next().tick()).isEqualTo(tick);
            }
            assertThatThrownBy(export::next).hasMessageContaining("open another from tick 19");
        }
    }

    @Test
    void anExportFailsEvenAtAClosedTickOnceTheMoveIsFinished() throws IOException, InterruptedException {
        try (FakeServer old = exporting();
                FakeServer next = exporting();
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next));
                PositionExport export = client.export(5, Query.FOREVER)) {
            assertThat(export.next().tick()).isEqualTo(5);
            client.finishMove();
            assertThatThrownBy(export::next).hasMessageContaining("open another from tick 6");
        }
    }

    @Test
    void theNewClusterExportsNoTickThatItMayNotHaveBeenSent() throws IOException, InterruptedException {
        try (FakeServer old = exporting();
                FakeServer next = exporting();
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next))) {
            client.moveSubscriptions();
            try (PositionExport early = client.export(13, Query.FOREVER);
                    PositionExport whole = client.export(14, Query.FOREVER)) {
                assertThatThrownBy(early::next).hasMessageContaining("before tick 14");
                assertThat(whole.next().tick()).isEqualTo(14);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'clock':'wall','majority':false,'now_ms':9500,'fixed_through':9",
                "'clock':'wall','majority':true,'now_ms':21500,'fixed_through':-1",
                "'clock':'manual','majority':true,'fixed_through':9"
            })
    void aServerThatIsBehindDoesNotSetTheTickOfTheMove(String state) throws IOException, InterruptedException {
        boolean isManual = state.contains("manual");
        try (FakeServer old = exporting();
                FakeServer behind = exporting(state).ready(false);
                FakeServer next =
                        (isManual ? exporting("'clock':'manual','fixed_through':18") : exporting()).ready(true);
                TailwatchClient client =
                        new TailwatchClient(FakeServer.options(old), FakeServer.options(behind, next))) {
            client.moveSubscriptions();
            try (PositionExport early = client.export(13, Query.FOREVER)) {
                assertThatThrownBy(early::next).hasMessageContaining("before tick 14");
            }
        }
    }

    @Test
    void aSenderWithNoRightToQueriesFinishesAMove() throws IOException, InterruptedException {
        FakeServer.Script sendersOnly = (number, exchange) -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/v1/status" -> FakeServer.reply(exchange, 200, "{}");
                case "/v1/positions" -> FakeServer.reply(exchange, 200, "{'outcomes':'0'}");
                default -> FakeServer.reply(exchange, 403, "{}");
            }
        };
        try (FakeServer old = new FakeServer(sendersOnly);
                FakeServer next = new FakeServer(sendersOnly);
                TailwatchClient client = new TailwatchClient(FakeServer.options(old), FakeServer.options(next))) {
            client.finishMove();

            assertThat(client.servers()).isEqualTo(FakeServer.options(next).servers());
            assertThat(client.send(batchOf(1)).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    @Test
    void anExportWaitsForAnOpenTickPastItsTimeToGiveUp() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestURI().getPath().equals("/v1/status")) {
                        FakeServer.reply(exchange, 200, "{'clock':'manual','fixed_through':4}");
                    } else {
                        Thread.sleep(number == 0 ? Long.MAX_VALUE : 0);
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(0)));
                    }
                });
                TailwatchClient client =
                        new TailwatchClient(FakeServer.options(server).withGiveUpAfter(Duration.ZERO));
                PositionExport export = client.export(5, 5)) {
            assertThat(export.next().tick()).isEqualTo(5);
        }
    }

    @Test
    void anExportReadsAgainTheTickThatWasCutOff() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    changes.add(exchange.getRequestURI().getQuery());
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(2)));
                    exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(0)), 0, number == 0 ? 7 : 12);
                });
                TailwatchClient client = new TailwatchClient(FakeServer.options(server));
                PositionExport export = client.export(5, Query.FOREVER)) {
            assertThat(export.next().size()).isEqualTo(2);
            assertThat(changes).containsExactly("from=5", "from=5");
        }
    }
}
