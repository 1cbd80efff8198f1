package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server was away when the token was added. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OldTokenFileTest {
    @AutoClose
    private final FakeServer behind = refusing();

    OldTokenFileTest() throws IOException {}

    private static FakeServer refusing() throws IOException {
        return new FakeServer((number, exchange) -> reply(exchange, 401, "{}")).ready(true);
    }

    @Test
    void positionsGoToTheOthers() throws IOException {
        try (FakeServer current = new FakeServer((number, exchange) -> reply(exchange, 200, "{'rejected':[]}"));
                TailwatchClient client = new TailwatchClient(options(behind, current))) {
            for (int tick = 0; tick < 4; tick++) {
                PositionBatch batch = new PositionBatch(tick, new long[1], new int[1], new int[1]);
                assertThat(client.send(batch).join().outcome(0)).isEqualTo(Outcome.ACCEPTED);
            }
            assertThat(behind.requests()).isPositive();
        }
    }

    @Test
    void andSoDoStreams() throws IOException {
        try (FakeCluster current = new FakeCluster(0);
                TailwatchClient client = new TailwatchClient(options(behind, current.server))) {
            current.add(Query.of(7, 1, 1));
            current.tick = 2;
            Heard heard = new Heard();
            client.subscribeToQuery(7, 1, 2, heard).done().join();
            assertThat(heard.results).containsExactly("1:1*", "2:1");
            assertThat(behind.requests()).isPositive();
        }
    }

    @Test
    void aTokenThatEveryLivingServerRefusesIsStillRefused() throws IOException {
        FakeServer dead = refusing();
        try (FakeServer other = refusing();
                TailwatchClient client = new TailwatchClient(options(behind, dead, other))) {
            dead.close();
            assertThatThrownBy(client::status)
                    .isInstanceOfSatisfying(
                            ClientException.class, e -> assertThat(e.status()).isEqualTo(401));
        }
    }

    @Test
    void positionsGoToTheOthersBehindOneAddressToo() throws IOException {
        try (FakeServer balancer = new FakeServer((number, exchange) ->
                                reply(exchange, number == 1 ? 401 : 200, number == 1 ? "{}" : "{'rejected':[]}"))
                        .ready(true);
                TailwatchClient client = new TailwatchClient(options(balancer))) {
            for (int tick = 0; tick < 2; tick++) {
                PositionBatch batch = new PositionBatch(tick, new long[1], new int[1], new int[1]);
                assertThatCode(() ->
                                assertThat(client.send(batch).join().outcome(0)).isEqualTo(Outcome.ACCEPTED))
                        .as("tick %d", tick)
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void alsoIfTheBalancerKeepsEachConnectionOnOneServer() throws Exception {
        var firstConnection = new CompletableFuture<InetSocketAddress>();
        try (FakeServer balancer = new FakeServer((number, exchange) -> {
                    firstConnection.complete(exchange.getRemoteAddress());
                    reply(exchange, exchange.getRemoteAddress().equals(firstConnection.join()) ? 401 : 200, "7");
                });
                TailwatchClient client = new TailwatchClient(options(balancer))) {
            assertThat(client.status().asInt()).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void aTokenThatAllServersBehindOneAddressRefuseIsRefused(int secondsToGiveUp) {
        try (TailwatchClient client =
                new TailwatchClient(options(behind).withGiveUpAfter(Duration.ofSeconds(secondsToGiveUp)))) {
            assertThatThrownBy(() -> client.closeTick(1))
                    .hasMessageEndingWith("answered 401: {}")
                    .isInstanceOfSatisfying(ClientException.class, e -> {
                        assertThat(e.status()).isEqualTo(401);
                        assertThat(e.mayHaveTakenEffect()).isFalse();
                    });
        }
    }

    @Test
    void aSenderThatTriesEachBatchOnceLearnsOfAWrongTokenToo() throws IOException {
        try (FakeServer other = refusing();
                TailwatchClient client =
                        new TailwatchClient(options(behind, other).withGiveUpAfter(Duration.ZERO))) {
            PositionBatch batch = new PositionBatch(1, new long[1], new int[1], new int[1]);
            assertThatThrownBy(() ->
                            FakeCluster.await(() -> client.send(batch).join().outcome(0) == Outcome.ACCEPTED))
                    .cause()
                    .isInstanceOfSatisfying(
                            ClientException.class, e -> assertThat(e.status()).isEqualTo(401));
        }
    }

    @Test
    void aNewClientWaitsForTheServersThatItFindsSlow() {
        URI url = URI.create("http://server.invalid");
        List<Endpoint> both = List.of(new Endpoint(url, 2, () -> 0), new Endpoint(url, 2, () -> 0));
        both.get(1).suspect();

        assertThat(new TokenRefusals()
                        .judge(both.get(0), Reply.of(url, 401, new byte[0]), both)
                        .blamesServer())
                .isTrue();
    }
}
