package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.FeedPieces.Kind;
import io.tailwatch.model.wire.PackedEvent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Feeds whose events come in pieces. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PiecesTest {
    private static final long TICK_MILLIS = 10_000;

    private final List<String> events = new CopyOnWriteArrayList<>();

    private static void write(HttpExchange exchange, byte[] bytes) throws IOException {
        if (exchange.getResponseCode() < 0) {
            exchange.getResponseHeaders().add("Content-Type", FeedPieces.MEDIA_TYPE);
            exchange.sendResponseHeaders(200, 0);
        }
        exchange.getResponseBody().write(bytes);
        exchange.getResponseBody().flush();
    }

    private static byte[] piece(Kind kind, long tick, long... queries) {
        List<Result> results = LongStream.of(queries)
                .mapToObj(query -> Result.noPath(query, tick))
                .toList();
        ByteWriter out = new ByteWriter(0);
        FeedPieces.write(PackedEvent.of(new FeedEvent(tick, (tick + 1) * TICK_MILLIS, results)), kind, out);
        return out.toArray();
    }

    private void note(FeedEvent event) {
        events.add(event.tick() + ": "
                + event.results().stream().map(Result::query).toList());
    }

    @Test
    void thePiecesOfAStreamThatBreaksAreDropped() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    write(exchange, piece(Kind.EARLY, 0, 2, 4));
                    if (number > 0) {
                        write(exchange, piece(Kind.LAST, 0, 1, 3));
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server))) {
            client.subscribeToFeed("f", 0, 0, (event, received) -> note(event))
                    .done()
                    .join();
        }
        assertThat(events).containsExactly("0: [1, 2, 3, 4]");
    }

    /** Tick 2 would be overdue at 25 s. The clock passes that once the stream's thread is well past the early piece. */
    @Test
    void aServerThatSendsPiecesOfASlowTickGetsNoRival() throws IOException {
        AtomicLong millis = new AtomicLong();
        AtomicReference<Thread> reader = new AtomicReference<>();
        AtomicInteger readings = new AtomicInteger();
        AtomicInteger rivals = new AtomicInteger();
        try (FakeServer slow = new FakeServer((number, exchange) -> {
                    write(exchange, piece(Kind.LAST, 0, 1));
                    write(exchange, piece(Kind.LAST, 1, 1));
                    write(exchange, piece(Kind.EARLY, 2, 2));
                    for (int i = 0; i < 30; i++) {
                        write(exchange, FeedCodec.keepAlive());
                    }
                    Thread.sleep(700);
                    write(exchange, piece(Kind.LAST, 2, 1));
                });
                FakeServer other = new FakeServer((number, exchange) -> rivals.incrementAndGet());
                TailwatchClient client = new TailwatchClient(options(slow, other)
                        .withPatience(Duration.ofHours(1))
                        .withClock(() -> {
                            if (Thread.currentThread().equals(reader.get()) && readings.incrementAndGet() == 20) {
                                millis.set(26_000);
                            }
                            return Instant.ofEpochMilli(millis.get());
                        }))) {
            client.subscribeToFeed("f", 0, 2, (event, received) -> {
                        note(event);
                        if (event.tick() == 1) {
                            millis.set(24_900);
                            reader.set(Thread.currentThread());
                        }
                    })
                    .done()
                    .join();
        }
        assertThat(events).containsExactly("0: [1]", "1: [1]", "2: [1, 2]");
        assertThat(rivals).hasValue(0);
    }

    /** Tick 2 is overdue at 25 s. The clock stops when one keep-alive has been missed, which is too soon to call the stream silent. */
    @Test
    void aServerThatDiesBetweenPiecesGetsARivalOnceAKeepAliveIsMissed() throws IOException {
        AtomicLong millis = new AtomicLong();
        AtomicReference<Thread> reader = new AtomicReference<>();
        CountDownLatch secondEvent = new CountDownLatch(1);
        CountDownLatch rival = new CountDownLatch(1);
        try (FakeServer dying = new FakeServer((number, exchange) -> {
                    write(exchange, piece(Kind.LAST, 0, 1));
                    write(exchange, piece(Kind.LAST, 1, 1));
                    write(exchange, piece(Kind.EARLY, 2, 2));
                    secondEvent.await();
                    Thread.sleep(300);
                    millis.set(24_900 + 3_000);
                    rival.await(20, TimeUnit.SECONDS);
                    write(exchange, piece(Kind.LAST, 2, 1));
                });
                FakeServer other = new FakeServer((number, exchange) -> {
                    rival.countDown();
                    write(exchange, piece(Kind.LAST, 2, 1, 2));
                });
                TailwatchClient client = new TailwatchClient(options(dying, other)
                        .withPatience(Duration.ofSeconds(2))
                        .withClock(() -> Instant.ofEpochMilli(
                                Thread.currentThread().equals(reader.get()) ? 24_900 : millis.get())))) {
            client.subscribeToFeed("f", 0, 2, (event, received) -> {
                        note(event);
                        if (event.tick() == 1) {
                            millis.set(24_900);
                            reader.set(Thread.currentThread());
                            secondEvent.countDown();
                        }
                    })
                    .done()
                    .join();
        }
        assertThat(events).containsExactly("0: [1]", "1: [1]", "2: [1, 2]");
        assertThat(rival.getCount()).isZero();
    }
}
