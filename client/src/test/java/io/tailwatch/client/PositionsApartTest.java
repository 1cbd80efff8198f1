package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that happens to a client's other calls costs it positions. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PositionsApartTest {
    private static final String SAVED = "{'rejected':[]}";
    private static final Duration NEVER = Duration.ofHours(1);

    private static Outcome send(TailwatchClient client, long tick) {
        return client.send(new PositionBatch(tick, new long[1], new int[1], new int[1]))
                .join()
                .outcome(0);
    }

    private static Object change(TailwatchClient client) throws InterruptedException {
        return client.request("DELETE", "/v1/queries/1?unchanged_since=1", null);
    }

    private static boolean isChange(HttpExchange exchange) {
        return exchange.getRequestMethod().equals("DELETE");
    }

    @ParameterizedTest
    @ValueSource(ints = {503, 504})
    void theyStayWithAServerThatRefusesOnlyChanges(int status) throws Exception {
        AtomicInteger refusedChanges = new AtomicInteger();
        try (FakeServer standby = new FakeServer((number, exchange) -> reply(exchange, 503, "{}"));
                FakeServer owner = new FakeServer((number, exchange) -> {
                    refusedChanges.addAndGet(isChange(exchange) ? 1 : 0);
                    reply(exchange, isChange(exchange) ? status : 200, SAVED);
                });
                TailwatchClient client = new TailwatchClient(
                        options(standby, owner).withPatience(NEVER).withGiveUpAfter(Duration.ZERO))) {
            assertThat(send(client, 0)).isEqualTo(Outcome.UNAVAILABLE);
            for (int tick = 1; tick <= 4; tick++) {
                while (refusedChanges.get() < tick) {
                    assertThatThrownBy(() -> change(client)).isInstanceOf(ClientException.class);
                }
                assertThat(send(client, tick)).isEqualTo(Outcome.ACCEPTED);
            }
        }
    }

    /** The server is listed many times, since an address has the fewest connections in a large cluster. */
    @Test
    void changesThatAServerHoldsLeaveConnectionsForPositions() throws Exception {
        int servers = 40;
        Semaphore held = new Semaphore(0);
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (isChange(exchange)) {
                        held.release();
                        Thread.sleep(Long.MAX_VALUE);
                    }
                    reply(exchange, 200, SAVED);
                });
                TailwatchClient client = new TailwatchClient(options(server)
                        .withServers(Collections.nCopies(
                                servers, options(server).servers().get(0)))
                        .withPatience(NEVER)
                        .withGiveUpAfter(NEVER))) {
            for (int left = servers * Endpoint.mostInFlight(servers); left > 0; left--) {
                NewerJava.daemon(new FutureTask<>(() -> change(client))).start();
                held.acquire();
            }

            assertThat(send(client, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    @Test
    void aChangeTakesNoConnectionThatPositionsHaveOpened() throws Exception {
        Set<InetSocketAddress> ofChanges = ConcurrentHashMap.newKeySet();
        Set<InetSocketAddress> ofPositions = ConcurrentHashMap.newKeySet();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    (isChange(exchange) ? ofChanges : ofPositions).add(exchange.getRemoteAddress());
                    reply(exchange, 200, SAVED);
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(NEVER))) {
            for (int tick = 0; tick < 3; tick++) {
                assertThat(send(client, tick)).isEqualTo(Outcome.ACCEPTED);
                change(client);
            }

            assertThat(ofChanges).isNotEmpty().doesNotContainAnyElementsOf(ofPositions);
        }
    }

    @Test
    void theyTakeUpANewTokenToo() throws Exception {
        try (FakeServer server = new FakeServer((number, exchange) -> reply(
                        exchange,
                        "Bearer new".equals(exchange.getRequestHeaders().getFirst("Authorization")) ? 200 : 403,
                        SAVED));
                TailwatchClient client = new TailwatchClient(options(server).withCredentials(null, "old"))) {
            client.useToken("new");

            assertThat(send(client, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }
}
