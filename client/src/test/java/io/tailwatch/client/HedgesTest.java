package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HedgesTest {
    private static final long MILLI = 1_000_000;
    private static final OptionalLong CLOSE = OptionalLong.of(1500 * MILLI);

    private final AtomicLong now = new AtomicLong();
    private final Hedges hedges = new Hedges(now::get);
    private final Endpoint server = new Endpoint(URI.create("http://127.0.0.1:1"), 2, now::get);

    @Test
    void aRequestIsCopiedOnceJustBeforeItsClose() {
        Hedges.Hedge hedge = hedges.of(call(1), CLOSE);
        assertThat(hedge.claim(server, 0)).isFalse();

        now.addAndGet(hedge.nanosUntilDue());

        assertThat(now).hasValue(CLOSE.getAsLong() - Hedges.LEAD_NANOS);
        assertThat(hedge.claim(server, 0)).isTrue();
        assertThat(hedge.claim(server, 0)).isFalse();
    }

    @Test
    void itIsNotIfItsServerRanAfterItsRoundOrItIsLateAlready() {
        Hedges.Hedge hedge = hedges.of(call(1), CLOSE);
        now.set(1470 * MILLI);
        server.answered();
        assertThat(hedge.claim(server, 1300 * MILLI)).isFalse();

        now.set(1501 * MILLI);
        assertThat(hedges.of(call(1), CLOSE).claim(server, now.get())).isFalse();
    }

    @Test
    void aSenderThatTurnsLateSoonAddsOnlyItsBudget() {
        for (int tick = 0; tick < 1000; tick++) {
            var unused = hedges.of(call(tick), OptionalLong.empty());
        }
        now.set(1490 * MILLI);
        int copies = 0;
        for (int tick = 1000; tick < 1080; tick++) {
            copies += hedges.of(call(tick), CLOSE).claim(server, now.get()) ? 1 : 0;
        }

        assertThat(copies)
                .as("one in 32, and one from the credit that was kept")
                .isEqualTo(80 / 32 + 1);
    }

    @Test
    void copiesOfWhatWorkingServersHoldLeaveCreditForOneThatFallsSilent() {
        Endpoint silent = new Endpoint(URI.create("http://127.0.0.1:2"), 2, now::get);
        now.set(1490 * MILLI);
        server.answered();
        int copies = 0;
        for (int request = 0; request < 100 * 1000; request++) {
            copies += hedges.of(call(request / 1000), CLOSE).claim(server, now.get()) ? 1 : 0;
        }

        assertThat(copies).isBetween(2500, 100 * 1000 / Hedges.PARTS);
        for (int request = 0; request < 50; request++) {
            assertThat(hedges.of(call(99), CLOSE).claim(silent, now.get())).isTrue();
        }
    }

    /** It tries tick after tick, since a busy machine may pass a close before it has sent the request. */
    @Test
    @Timeout(60)
    void positionsThatAStalledServerHoldsAreSavedByAnother() throws IOException {
        var stalls = new AtomicBoolean();
        FakeServer.Script script = (number, exchange) -> {
            if (stalls.getAndSet(false)) {
                Thread.sleep(Long.MAX_VALUE);
            }
            exchange.getResponseHeaders().add(PositionBatchCodec.CLOSES_IN_HEADER, "300");
            reply(exchange, 200, "{'rejected':[]}");
        };
        try (var one = new FakeServer(script);
                var other = new FakeServer(script);
                var client = new TailwatchClient(options(one, other).withPatience(Duration.ofHours(1)))) {
            Receipt receipt = null;
            for (long tick = 1; receipt == null && !Thread.currentThread().isInterrupted(); tick++) {
                var batch = new PositionBatch(tick, new long[1], new int[1], new int[1]);
                client.send(batch).join();
                stalls.set(true);
                CompletableFuture<Receipt> held = client.send(batch);
                receipt =
                        held.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
            }

            assertThat(receipt).extracting(saved -> saved.outcome(0)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private static Call call(long tick) {
        return new Call("POST", "/v1/positions", Call.JSON, new byte[800], tick);
    }
}
