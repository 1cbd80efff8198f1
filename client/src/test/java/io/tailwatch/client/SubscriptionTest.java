package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SubscriptionTest {
    static long from(HttpExchange exchange) {
        return Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*from=", ""));
    }

    static byte[] event(long tick, long deadlineMillis, boolean json) {
        FeedEvent event = new FeedEvent(
                tick,
                deadlineMillis,
                List.of(new Result(1, tick, Status.EXACT, 0, new long[] {5}, new long[] {12}, new int[1])));
        return json
                ? (":\n\nid: " + tick + "\ndata: "
                                + new String(ResultJson.writeFeedEvent(event), StandardCharsets.UTF_8) + "\n\n")
                        .getBytes(StandardCharsets.UTF_8)
                : FeedCodec.frame(event);
    }

    static void write(HttpExchange exchange, byte[] bytes) throws IOException {
        if (exchange.getResponseCode() < 0) {
            exchange.sendResponseHeaders(200, 0);
        }
        exchange.getResponseBody().write(bytes);
        exchange.getResponseBody().flush();
    }

    private static List<Result> follow(ClientOptions options, long fromTick, long untilTick) {
        List<Result> results = new CopyOnWriteArrayList<>();
        try (TailwatchClient client = new TailwatchClient(options)) {
            client.subscribeToFeed("f", fromTick, untilTick, (event, received) -> results.addAll(event.results()))
                    .done()
                    .join();
        }
        return results;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterAStreamIsCutInMidEvent(boolean json) throws IOException {
        FakeServer.Script twoAndAHalfEvents = (number, exchange) -> {
            long from = from(exchange);
            write(exchange, event(from, 0, json));
            write(exchange, event(from + 1, 0, json));
            byte[] third = event(from + 2, 0, json);
            write(exchange, Arrays.copyOf(third, third.length - 3));
        };
        try (FakeServer one = new FakeServer(twoAndAHalfEvents);
                FakeServer other = new FakeServer(twoAndAHalfEvents)) {
            assertThat(follow(options(one, other).withJson(json), 3, 9))
                    .extracting(Result::tick)
                    .containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L);
        }
    }

    @Test
    void aReconnectNamesItsLastEventSoThatItStaysWithItsQuery() throws IOException {
        List<String> named = new CopyOnWriteArrayList<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
            named.add(String.valueOf(exchange.getRequestHeaders().getFirst("Last-Event-ID")));
            write(exchange, event(from(exchange), 0, false));
        })) {
            follow(options(server).withPatience(Duration.ofHours(1)), 3, 5);
        }
        assertThat(named).containsExactly("null", "3", "4");
    }

    @ParameterizedTest
    @CsvSource({"3, 02", "0, -1"})
    void aStreamThatWasAgreedToResumesEvenBeforeItsFirstEvent(long fromTick, String id) throws IOException {
        List<String> named = new CopyOnWriteArrayList<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
            named.add(String.valueOf(exchange.getRequestHeaders().getFirst("Last-Event-ID")));
            write(exchange, number == 0 ? FeedCodec.keepAlive() : event(from(exchange), 0, false));
        })) {
            follow(options(server).withPatience(Duration.ofHours(1)), fromTick, fromTick);
        }
        assertThat(named).containsExactly("null", id);
    }

    @Test
    void goesRoundAServerOfAnotherCluster() throws IOException {
        try (FakeServer foreign = new FakeServer((number, exchange) -> {
                    exchange.getResponseHeaders().add("Tailwatch-Cluster", "other");
                    reply(exchange, 409, "{}");
                });
                FakeServer own = new FakeServer((number, exchange) -> write(exchange, event(0, 0, false)))) {
            assertThat(follow(options(foreign, own).withCluster("own"), 0, 0)).hasSize(1);
            assertThatThrownBy(() -> follow(options(foreign).withCluster("own"), 0, 0))
                    .hasMessageContaining("409");
        }
    }

    /** The second may be lost too, or only slow. */
    @Test
    void aFeedAsksAThirdServerWhileItStillWaitsForTheSecond() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        CountDownLatch thirdIsAsked = new CountDownLatch(3);
        FakeServer.Script onlyTheSecondAnswers = (number, exchange) -> {
            boolean isSecond = asked.incrementAndGet() == 2;
            thirdIsAsked.countDown();
            if (isSecond) {
                thirdIsAsked.await();
                write(exchange, event(0, 0, false));
            }
            Thread.sleep(Long.MAX_VALUE);
        };
        try (FakeServer one = new FakeServer(onlyTheSecondAnswers);
                FakeServer two = new FakeServer(onlyTheSecondAnswers);
                FakeServer three = new FakeServer(onlyTheSecondAnswers)) {
            assertThat(follow(options(one, two, three).withPatience(Duration.ofSeconds(2)), 0, 0))
                    .hasSize(1);
        }
    }

    @Test
    void dropsWhatAPausedServerSendsOnceAnotherHasTakenOver() throws IOException {
        CountDownLatch takenOver = new CountDownLatch(1);
        CountDownLatch woken = new CountDownLatch(1);
        try (FakeServer pausing = new FakeServer((number, exchange) -> {
                    long from = from(exchange);
                    write(exchange, event(from, 0, false));
                    takenOver.await();
                    try {
                        write(exchange, event(from + 1, 0, false));
                    } finally {
                        woken.countDown();
                    }
                });
                FakeServer healthy = new FakeServer((number, exchange) -> {
                    long from = from(exchange);
                    write(exchange, event(from, 0, false));
                    takenOver.countDown();
                    woken.await();
                    for (long tick = from + 1; tick <= 4; tick++) {
                        write(exchange, event(tick, 0, false));
                    }
                })) {
            assertThat(follow(options(pausing, healthy), 0, 4))
                    .extracting(Result::tick)
                    .containsExactly(0L, 1L, 2L, 3L, 4L);
        }
    }

    @Test
    void leavesAServerThatKeepsAliveButBringsNoResults() throws IOException {
        try (FakeServer cutOff = new FakeServer((number, exchange) -> {
                    write(exchange, event(0, 2000, false));
                    write(exchange, event(1, 2100, false));
                    while (true) {
                        write(exchange, FeedCodec.keepAlive());
                        Thread.sleep(20);
                    }
                });
                FakeServer healthy =
                        new FakeServer((number, exchange) -> write(exchange, event(from(exchange), 0, false)))) {
            AtomicLong millis = new AtomicLong();
            List<Long> ticks = new CopyOnWriteArrayList<>();
            try (TailwatchClient client = new TailwatchClient(options(cutOff, healthy)
                    .withPatience(Duration.ofHours(1))
                    .withClock(() -> Instant.ofEpochMilli(millis.get())))) {
                client.subscribeToFeed("f", 0, 2, (event, received) -> {
                            ticks.add(event.tick());
                            millis.set(event.tick() == 0 ? 0 : 2200);
                        })
                        .done()
                        .join();
            }
            assertThat(ticks).containsExactly(0L, 1L, 2L);
        }
    }

    @Test
    void failsRatherThanSkipATick() throws IOException {
        try (FakeServer skipping = new FakeServer((number, exchange) -> {
            write(exchange, event(0, 0, false));
            write(exchange, event(2, 0, false));
        })) {
            assertThatThrownBy(() -> follow(options(skipping), 0, 2)).hasMessageContaining("tick 2 in place of 1");
        }
    }

    private static void followMany(ClientOptions options, int streams) {
        try (TailwatchClient client = new TailwatchClient(options)) {
            AtomicInteger events = new AtomicInteger();
            IntStream.range(0, streams)
                    .mapToObj(query ->
                            client.subscribeToQuery(query, 0, 0, (event, received) -> events.incrementAndGet()))
                    .toList()
                    .forEach(subscription -> subscription.done().join());
            assertThat(events).hasValue(streams);
        }
    }

    @Test
    void opensOnlySoManyStreamsAtOnce() throws IOException {
        CountDownLatch full = new CountDownLatch(Endpoint.MAX_OPENING_TO_ALL);
        AtomicInteger unanswered = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        try (FakeServer server = new FakeServer((number, exchange) -> {
            most.accumulateAndGet(unanswered.incrementAndGet(), Math::max);
            full.countDown();
            full.await();
            Thread.sleep(50); // Gives any opening too many the time to show.
            unanswered.decrementAndGet();
            write(exchange, event(0, 0, false));
        })) {
            followMany(options(server).withPatience(Duration.ofSeconds(30)), 4 * Endpoint.MAX_OPENING_TO_ALL);
            assertThat(most).hasValue(Endpoint.MAX_OPENING_TO_ALL);
        }
    }

    @Test
    void streamsThatQueueForAPausedServerMoveToo() throws IOException {
        try (FakeServer paused = FakeServer.paused();
                FakeServer healthy = new FakeServer((number, exchange) -> write(exchange, event(0, 0, false)))) {
            followMany(options(paused, healthy), 4 * Endpoint.MAX_OPENING_TO_ALL);
        }
    }

    @Test
    void downgradesAResultThatArrivesAfterItsDeadline() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
            write(exchange, event(0, System.currentTimeMillis() - 1, false));
            write(exchange, event(1, System.currentTimeMillis() + 3_600_000, false));
        })) {
            assertThat(follow(options(server), 0, 1))
                    .extracting(Result::status)
                    .containsExactly(Status.LATE, Status.EXACT);
        }
    }

    @Test
    void downgradesAResultOfANewConnectionThatHasWaitedForTheListener() throws IOException {
        AtomicLong now = new AtomicLong(1000);
        List<Status> statuses = new CopyOnWriteArrayList<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    write(exchange, event(from(exchange), 2000, false));
                    Thread.sleep(Long.MAX_VALUE);
                });
                TailwatchClient client =
                        new TailwatchClient(options(server).withClock(() -> Instant.ofEpochMilli(now.get())))) {
            ResultListener slow = (event, received) -> {
                statuses.add(event.results().get(0).status());
                if (event.tick() == 0) {
                    assertThatCode(() -> {
                                client.useToken("another");
                                Thread.sleep(300);
                            })
                            .doesNotThrowAnyException();
                    now.set(2001);
                }
            };
            client.subscribeToFeed("f", 0, 1, slow).done().join();
        }
        assertThat(statuses).containsExactly(Status.EXACT, Status.LATE);
    }

    /** A refusal may look like any failure, when the time ends before every server has been asked. */
    @ParameterizedTest
    @CsvSource({"401, 600, 401, 1", "401, 0, 401, 1", "503, 0, 503, 1", "503, 5, 503|did not answer, 2"})
    void aRefusedTokenIsNotKept(int status, int secondsToGiveUp, String message, int leastRefusals)
            throws IOException, InterruptedException {
        AtomicInteger refusals = new AtomicInteger();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (!"Bearer good".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                        refusals.incrementAndGet();
                        FakeServer.reply(exchange, status, "{}");
                    } else if (exchange.getRequestURI().getPath().endsWith("/results")) {
                        write(exchange, event(from(exchange), 2000, false));
                        Thread.sleep(Long.MAX_VALUE);
                    } else {
                        FakeServer.reply(exchange, 200, "7");
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server)
                        .withCredentials(null, "good")
                        .withGiveUpAfter(Duration.ofSeconds(secondsToGiveUp))
                        .withPatience(Duration.ofMinutes(1)))) {
            CountDownLatch heard = new CountDownLatch(1);
            client.subscribeToFeed("f", 0, 1, (event, received) -> heard.countDown());
            heard.await();

            assertThatCode(() -> client.useToken("bad")).hasMessageFindingMatch(message);
            assertThat(refusals).hasValueGreaterThanOrEqualTo(leastRefusals);
            assertThat(client.status().asInt()).isEqualTo(7);
        }
    }

    @Test
    void norIsOneWhoseChangeWasInterrupted() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> FakeServer.reply(
                        exchange, 200, "'" + exchange.getRequestHeaders().getFirst("Authorization") + "'"));
                TailwatchClient client = new TailwatchClient(options(server).withCredentials(null, "old"))) {
            Thread.currentThread().interrupt();
            assertThatCode(() -> client.useToken("new")).isInstanceOf(InterruptedException.class);
            assertThat(client.status().asText()).isEqualTo("Bearer old");
        }
    }

    @Test
    void otherRequestsGetANewTokenOnlyOnceTheStreamsHaveItAndALateStreamGetsItToo() throws Exception {
        BlockingQueue<String> streams = new LinkedBlockingQueue<>();
        CountDownLatch agreed = new CountDownLatch(1);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    String token = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
                    String path = exchange.getRequestURI().getPath();
                    if (!path.endsWith("/results")) {
                        FakeServer.reply(exchange, 200, "'" + token + "'");
                        return;
                    }
                    streams.add(path + " " + token);
                    if (token.endsWith("new")) {
                        agreed.await();
                    }
                    write(exchange, event(from(exchange), 2000, false));
                    Thread.sleep(Long.MAX_VALUE);
                });
                TailwatchClient client = new TailwatchClient(
                        options(server).withCredentials(null, "old").withPatience(Duration.ofMinutes(1)))) {
            CountDownLatch heard = new CountDownLatch(1);
            client.subscribeToFeed("early", 0, 99, (event, received) -> heard.countDown());
            heard.await();
            streams.clear();
            FutureTask<Boolean> change = new FutureTask<>(() -> {
                client.useToken("new");
                return true;
            });
            new Thread(change).start();
            assertThat(streams.take()).endsWith("new");

            assertThat(client.status().asText()).isEqualTo("Bearer old");
            client.subscribeToFeed("late", 0, 99, (event, received) -> {});
            assertThat(streams.take()).isEqualTo("/v1/feeds/late/results Bearer old");
            agreed.countDown();
            change.get();
            assertThat(streams).contains("/v1/feeds/late/results Bearer new");
            assertThat(client.status().asText()).isEqualTo("Bearer new");
        }
    }

    @Test
    void aProxyThatQueuesStreamsIsAskedEverMoreSeldom() throws IOException, InterruptedException {
        try (FakeServer proxy = FakeServer.paused();
                TailwatchClient client = new TailwatchClient(options(proxy).withPatience(Duration.ofMillis(100)))) {
            long start = System.nanoTime();
            client.subscribeToFeed("f", 0, 1, (event, received) -> {});
            while (proxy.requests() < 7) {
                Thread.sleep(10);
            }
            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(4));
        }
    }

    @Test
    void aQuerysEndIsNoFailureEvenWithNoTimeForRepeats() throws IOException, InterruptedException {
        try (FakeCluster cluster = new FakeCluster(0);
                TailwatchClient client = new TailwatchClient(
                        cluster.options().withGiveUpAfter(Duration.ZERO).withPatience(Duration.ofSeconds(20)))) {
            Heard heard = new Heard();
            Subscription subscription = client.subscribeToQuery(cluster.add(Query.of(7, 1, 1)), heard);
            cluster.tick = 1;
            heard.await(1);
            cluster.end(7);
            assertThatCode(subscription.done()::join).doesNotThrowAnyException();
        }
    }

    @Test
    void hangsUpAfterItsLastTickAndDeliversNothingBeyond() throws IOException, InterruptedException {
        CountDownLatch hungUp = new CountDownLatch(1);
        List<Long> ticks = new CopyOnWriteArrayList<>();
        try (FakeServer endless = new FakeServer((number, exchange) -> {
                    try {
                        for (long tick = from(exchange); ; tick++) {
                            write(exchange, event(tick, 0, false));
                        }
                    } finally {
                        hungUp.countDown();
                    }
                });
                TailwatchClient client = new TailwatchClient(options(endless).withPatience(Duration.ofHours(1)))) {
            client.subscribeToFeed("f", 0, 2, (event, received) -> ticks.add(event.tick()));

            hungUp.await();

            assertThat(ticks).containsExactly(0L, 1L, 2L);
        }
    }

    @Test
    void closingTheClientHangsUpOnASilentServer() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + silent.getLocalPort());
            TailwatchClient client = new TailwatchClient(ClientOptions.of(List.of(url))
                    .withCredentials(null, "secret")
                    .withPatience(Duration.ofHours(1)));
            client.subscribeToFeed("f", 0, 2, (event, received) -> {});
            try (Socket accepted = silent.accept()) {
                assertThat(accepted.getInputStream().read()).isEqualTo('G');

                client.close();

                assertThat(accepted.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .contains("Bearer secret");
            }
        }
    }

    @Test
    void endsWhenNoTickIsLeftAndFailsWhenRefused() throws IOException {
        try (FakeServer finished = new FakeServer((number, exchange) -> reply(exchange, 204, ""));
                FakeServer refusing = new FakeServer((number, exchange) -> reply(exchange, 401, "who are you"))) {
            assertThat(follow(options(finished), 0, Query.FOREVER)).isEmpty();
            assertThatThrownBy(() -> follow(options(refusing), 0, 1)).hasMessageContaining("401: who are you");
        }
    }

    @Test
    void aStreamFromNowThatBreaksBeforeItsFirstEventSkipsNothing() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
            if (exchange.getRequestURI().getQuery().contains("from=")) {
                write(exchange, event(from(exchange), 0, false));
            } else {
                exchange.getResponseHeaders().add("Tailwatch-First-Tick", "3");
                write(exchange, FeedCodec.keepAlive());
            }
        })) {
            assertThat(follow(options(server), Subscription.FROM_NOW, 4))
                    .extracting(Result::tick)
                    .containsExactly(3L, 4L);
        }
    }

    @Test
    void aCommentIsAKeepAliveWithoutABlankLine() throws IOException {
        var stream = new ByteArrayInputStream(": keep-alive\n".getBytes(StandardCharsets.UTF_8));
        assertThat(EventReader.of(stream, true, "text/event-stream").next()).isEmpty();
    }
}
