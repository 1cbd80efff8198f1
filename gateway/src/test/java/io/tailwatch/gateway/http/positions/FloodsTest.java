package io.tailwatch.gateway.http.positions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.runtime.Futures;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FloodsTest {
    private static final int LARGE = Floods.TRIAL_BYTES;

    private record Arrival(CompletableFuture<Floods.@Nullable Pass> admitted, boolean waited) {
        Floods.Pass pass() {
            return Objects.requireNonNull(admitted.join());
        }
    }

    private final AtomicLong nanos = new AtomicLong();
    private final Floods floods = new Floods(nanos::get);
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> bodies = new LinkedBlockingQueue<>();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Vertx vertx = Vertx.vertx();
    private final int port;

    FloodsTest() {
        Router router = Router.router(vertx);
        router.route().handler(this::admit);
        port = vertx.createHttpServer()
                .requestHandler(router)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    /** Nothing is answered, so each request comes on a new connection. */
    private void admit(RoutingContext request) {
        CompletableFuture<Floods.@Nullable Pass> admitted = floods.admit(request);
        arrivals.add(new Arrival(admitted, !admitted.isDone()));
        Futures.ifSucceeds(
                admitted.thenApply(_ -> request.request()),
                head -> head.bodyHandler(body -> bodies.add(body.length())).resume());
    }

    @AfterEach
    void close() {
        client.shutdownNow();
        vertx.close().await();
    }

    private Arrival post(String program, int bytes) throws InterruptedException {
        var _ = client.sendAsync(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
                        .header("User-Agent", program)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[bytes]))
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        return arrivals.take();
    }

    private void serveTheFleetForAWhile() throws InterruptedException {
        for (int half = 0; half < 2; half++) {
            assertThat(post("fleet", LARGE).waited()).isFalse();
            nanos.addAndGet(Strangers.SETTLING_NANOS / 2);
        }
    }

    @Test
    void onlyALargeSenderThatJoinsARunningGatewayIsSuspectAndNotForLong() throws InterruptedException {
        assertThat(post("early", LARGE).pass().isSuspect()).isFalse();
        serveTheFleetForAWhile();
        assertThat(post("late", LARGE).pass().isSuspect()).isTrue();
        assertThat(post("fleet", LARGE / 100).pass().isSuspect()).isFalse();
        assertThat(post("phone", 100).pass().isSuspect()).isFalse();

        serveTheFleetForAWhile();
        assertThat(post("late", LARGE).pass().isSuspect()).isFalse();
        nanos.addAndGet(Strangers.SETTLING_NANOS);
        assertThat(post("after an outage", LARGE).pass().isSuspect()).isFalse();
    }

    @Test
    void aKnownSenderIsSuspectAgainWhenItSuddenlySendsFarMore() throws InterruptedException {
        serveTheFleetForAWhile();
        nanos.addAndGet(Strangers.SETTLING_NANOS / 4);

        for (int i = 0; i < 4; i++) {
            Floods.Pass pass = post("fleet", LARGE).pass();
            pass.unpackedTo(LARGE);
            pass.settle(1, 0);
            assertThat(pass.isSuspect()).as("as after a failover").isFalse();
        }
        assertThat(post("fleet", LARGE).pass().isSuspect()).isTrue();
    }

    @Test
    void aStrangersSecondBatchWaitsForItsFirstOutcomeAndIsThenReadWhole() throws InterruptedException {
        serveTheFleetForAWhile();
        Arrival first = post("stranger", LARGE);
        Arrival second = post("stranger", LARGE + 1);
        assertThat(first.waited()).isFalse();
        assertThat(second.waited()).isTrue();

        first.pass().settle(1, 0);
        assertThat(post("stranger", LARGE).waited()).isFalse();
        TestGateway.await("the body is read", () -> bodies.contains(LARGE + 1));
    }

    @Test
    void aStrangerHasLittleUnderWayUntilSomethingOfItsIsSaved() throws InterruptedException {
        serveTheFleetForAWhile();
        Floods.Pass first = post("stranger", LARGE).pass();
        first.unpackedTo(LARGE);
        first.settle(0, 0);
        for (int i = 1; i <= Floods.MOST_DEBT_BYTES / LARGE; i++) {
            assertThat(post("stranger", LARGE).admitted().join()).isNotNull();
        }

        assertThat(post("stranger", LARGE).admitted().join()).isNull();
        first.settle(1, 0);
        assertThat(post("stranger", LARGE).admitted().join()).isNotNull();
    }

    @Test
    void aFirstBatchThatNeverEndsHoldsUpNoOtherForLong() throws InterruptedException {
        serveTheFleetForAWhile();
        var _ = post("stranger", LARGE);
        assertThat(post("stranger", LARGE).admitted().join()).isNotNull();
    }

    @Test
    void aSenderThatChangesItsHeadersIsStillOneSender() throws InterruptedException {
        serveTheFleetForAWhile();
        var _ = post("flood-1", LARGE);
        assertThat(post("flood-2", LARGE).waited()).isTrue();
    }

    /** Whether it was read. */
    private boolean send(String program, int bytes, double saved) throws InterruptedException {
        Floods.Pass pass = post(program, bytes).admitted().join();
        if (pass != null) {
            pass.unpackedTo(bytes);
            pass.settle(saved, 1 - saved);
            pass.end();
        }
        return pass != null;
    }

    @Test
    void aFloodThatChangesItsHeadersIsRefusedAndKeepsOutNoSenderThatHasSaved() throws InterruptedException {
        serveTheFleetForAWhile();
        for (int i = 0; i <= Floods.MOST_DEBT_BYTES / LARGE; i++) {
            assertThat(send("flood-" + i, LARGE, 0)).isTrue();
        }

        assertThat(send("flood-again", LARGE, 0)).isFalse();
        assertThat(send("fleet", LARGE, 1)).isTrue();
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(LARGE / Floods.BYTES_FORGIVEN_A_SECOND));
        assertThat(send("second fleet", LARGE, 1))
                .as("the trickle is for anyone")
                .isTrue();
        for (int i = 0; i < 10; i++) {
            var _ = send("later flood-" + i, LARGE, 0);
            assertThat(send("second fleet", LARGE, 1)).isTrue();
        }
        assertThat(send("last flood", LARGE, 0)).isFalse();
    }

    @Test
    void aFloodThatKeepsItsHeadersKeepsNoNewSenderOut() throws InterruptedException {
        serveTheFleetForAWhile();
        for (int i = 0; i < 12; i++) {
            var _ = send("flood", LARGE, 0);
            assertThat(send("honest-" + i, LARGE, 0.4)).isTrue();
        }
        assertThat(send("flood", LARGE, 0)).isFalse();
    }

    @Test
    void aFloodThatFirstSavesALittleWithEachSetOfHeadersIsRefusedToo() throws InterruptedException {
        serveTheFleetForAWhile();
        int read = 0;
        for (int i = 0; i < 24; i++) {
            assertThat(send("flood-" + i, 100, 1)).isTrue();
            read += send("flood-" + i, LARGE, 0) ? 1 : 0;
        }
        assertThat(read).isLessThan(12);
    }

    /** Each stands for many, by what it unpacks to. */
    @Test
    void andOneOfSmallBatches() throws InterruptedException {
        serveTheFleetForAWhile();
        for (int i = 0; i <= Floods.MOST_DEBT_BYTES / LARGE; i++) {
            Floods.Pass pass = post("flood-" + i, 900).pass();
            pass.unpackedTo(LARGE);
            pass.settle(0, 1);
            pass.end();
        }
        assertThat(send("flood-again", 900, 0)).isFalse();
    }

    @Test
    void andOneForClosedTicks() throws InterruptedException {
        serveTheFleetForAWhile();
        for (int i = 0; i < 12; i++) {
            Floods.Pass pass = post("flood-" + i / 2, LARGE).pass();
            pass.unpackedTo(LARGE);
            pass.joinBacklog();
            assertThat(pass.yields()).isEqualTo(i >= Floods.MOST_DEBT_BYTES / LARGE);
            pass.end();
        }
    }

    @Test
    void aFloodThatUsesEachSetOfHeadersTwiceIsRefusedToo() throws InterruptedException {
        serveTheFleetForAWhile();
        int read = 0;
        for (int i = 0; i < 24; i++) {
            Floods.Pass pass = post("flood-" + i / 2, LARGE).admitted().join();
            if (pass != null) {
                pass.unpackedTo(LARGE);
                pass.settle(0, 1);
                pass.end();
                read++;
            }
        }
        assertThat(read).isLessThan(12);
    }

    @Test
    void oneNewSendersLateBatchCostsLaterOnesNothing() throws InterruptedException {
        serveTheFleetForAWhile();
        post("late", LARGE).pass().end();
        for (int i = 0; i < 10; i++) {
            assertThat(post("honest-" + i, LARGE).admitted().join()).isNotNull();
        }
    }
}
