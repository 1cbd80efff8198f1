package io.tailwatch.client;

import static io.tailwatch.client.FakeCluster.await;
import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.SubscriptionTest.event;
import static io.tailwatch.client.SubscriptionTest.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a subscription asks a second server, on a clock that only the test moves. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecondStreamsTest {
    private static final int FEEDS = 24;
    private static final int SLICE_BYTES = 100;
    private static final int SLICE_MILLIS = 50;

    private final AtomicLong millis = new AtomicLong();
    private final AtomicInteger events = new AtomicInteger();
    private final AtomicReference<Thread> reader = new AtomicReference<>();
    private final AtomicInteger readersLooks = new AtomicInteger();

    private TailwatchClient client(ClientOptions options) {
        return new TailwatchClient(options.withClock(() -> {
            if (Thread.currentThread().equals(reader.get())) {
                readersLooks.incrementAndGet();
            }
            return Instant.ofEpochMilli(millis.get());
        }));
    }

    private Subscription follow(TailwatchClient client, long untilTick) {
        return client.subscribeToFeed("f", 0, untilTick, (event, received) -> {
            reader.compareAndSet(null, Thread.currentThread());
            events.incrementAndGet();
        });
    }

    private static byte[] large(boolean json) {
        List<Result> results = LongStream.range(0, 5000)
                .mapToObj(query -> Result.noPath(query, 1))
                .toList();
        FeedEvent event = new FeedEvent(1, FeedEvent.NO_DEADLINE, results);
        return json
                ? ("data: " + new String(ResultJson.writeFeedEvent(event), StandardCharsets.UTF_8) + "\n\n")
                        .getBytes(StandardCharsets.UTF_8)
                : FeedCodec.frame(event);
    }

    /** Sends tick 0, and so many slices of tick 1. Time passes only once the client has noticed a slice. Gives the rest. */
    private byte[] trickle(HttpExchange exchange, boolean json, int slices) throws IOException, InterruptedException {
        write(exchange, event(0, FeedEvent.NO_DEADLINE, json));
        await(() -> events.get() == 1);
        byte[] bytes = large(json);
        for (int i = 0; i < slices; i++) {
            int looks = readersLooks.get();
            write(exchange, Arrays.copyOfRange(bytes, i * SLICE_BYTES, (i + 1) * SLICE_BYTES));
            await(() -> readersLooks.get() > looks);
            millis.addAndGet(SLICE_MILLIS);
        }
        return Arrays.copyOfRange(bytes, slices * SLICE_BYTES, bytes.length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventThatIsStillArrivingIsNoSilence(boolean json) throws IOException {
        try (FakeServer flowing = new FakeServer((number, exchange) -> {
                    byte[] rest = trickle(exchange, json, 16);
                    Thread.sleep(600); // Gives any rival the time to show.
                    write(exchange, rest);
                });
                FakeServer other = FakeServer.paused();
                TailwatchClient client = client(options(flowing, other).withJson(json))) {
            follow(client, 1).done().join();
            assertThat(other.requests()).isZero();
        }
    }

    @Test
    void aServerWhoseEventCrawlsIsLeft() throws IOException {
        try (FakeServer crawling = new FakeServer((number, exchange) -> {
                    for (byte next : trickle(exchange, false, 40)) {
                        write(exchange, new byte[] {next});
                        Thread.sleep(1000);
                    }
                });
                FakeServer other = new FakeServer((number, exchange) -> write(exchange, large(false)));
                TailwatchClient client = client(options(crawling, other))) {
            follow(client, 1).done().join();
            assertThat(events).hasValue(2);
        }
    }

    /** Tick 2 is overdue at 2,150 ms. */
    private static FakeServer withholdingTick2(CountDownLatch released) throws IOException {
        return new FakeServer((number, exchange) -> {
            for (long tick = SubscriptionTest.from(exchange); tick < 2; tick++) {
                write(exchange, event(tick, 2000 + 100 * tick, false));
            }
            released.await();
            write(exchange, event(2, 2200, false));
        });
    }

    private List<Subscription> overdueFeeds(TailwatchClient client) throws InterruptedException {
        millis.set(2000);
        List<Subscription> feeds =
                IntStream.range(0, FEEDS).mapToObj(feed -> follow(client, 2)).toList();
        await(() -> events.get() == 2 * FEEDS);
        millis.set(2200);
        return feeds;
    }

    @Test
    void inATickThatIsSlowForAllOnlyAFewFeedsAskAgain() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        try (FakeServer one = withholdingTick2(released);
                FakeServer other = withholdingTick2(released);
                TailwatchClient client = client(options(one, other).withPatience(Duration.ofHours(1)))) {
            List<Subscription> feeds = overdueFeeds(client);
            await(() -> one.requests() + other.requests() > FEEDS);
            await(() -> millis.incrementAndGet() > 2400); // Gives any rival too many the time to show.

            assertThat(one.requests() + other.requests()).isLessThanOrEqualTo(FEEDS + 2 * Rivals.AT_FIRST);
            released.countDown();
            feeds.forEach(feed -> feed.done().join());
        }
    }

    @Test
    void allFeedsLeaveAServerThatIsCutOff() throws Exception {
        try (FakeServer cutOff = withholdingTick2(new CountDownLatch(1));
                FakeServer healthy = new FakeServer((number, exchange) -> {
                    for (long tick = SubscriptionTest.from(exchange); tick <= 2; tick++) {
                        long next = tick;
                        await(() -> next < 2 || millis.get() >= 2200);
                        write(exchange, event(tick, 2000 + 100 * tick, false));
                    }
                });
                TailwatchClient client = client(options(cutOff, healthy).withPatience(Duration.ofHours(1)))) {
            List<Subscription> feeds = overdueFeeds(client);
            await(() -> millis.incrementAndGet() > 0 && events.get() == 3 * FEEDS);
            assertThat(feeds).allSatisfy(feed -> assertThat(feed.done()).succeedsWithin(Duration.ofSeconds(30)));
        }
    }

    private FakeServer silentAfterTick0(CountDownLatch woken) throws IOException {
        return new FakeServer((number, exchange) -> {
            write(exchange, event(0, FeedEvent.NO_DEADLINE, false));
            await(() -> events.get() == 1);
            while (woken.getCount() > 0) {
                millis.addAndGet(100);
                Thread.sleep(100);
            }
            Thread.sleep(300); // Gives the refusal the time to end the subscription.
            write(exchange, event(1, FeedEvent.NO_DEADLINE, false));
        });
    }

    @Test
    void aSecondServersRefusalEndsNoStreamThatGoesOn() throws IOException {
        CountDownLatch woken = new CountDownLatch(1);
        try (FakeServer slow = silentAfterTick0(woken);
                FakeServer refusing = new FakeServer((number, exchange) -> {
                    woken.countDown();
                    FakeServer.reply(exchange, 404, "{}");
                });
                TailwatchClient client = client(options(slow, refusing))) {
            follow(client, 1).done().join();
            assertThat(events).hasValue(2);
        }
    }

    @Test
    void itEndsOneThatStaysSilent() throws IOException {
        try (FakeServer lost = silentAfterTick0(new CountDownLatch(1));
                FakeServer refusing = new FakeServer((number, exchange) -> FakeServer.reply(exchange, 404, "{}"));
                TailwatchClient client = client(options(lost, refusing))) {
            assertThatThrownBy(follow(client, 1).done()::join).hasMessageContaining("404");
        }
    }
}
