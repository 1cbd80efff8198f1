package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LogReaderRetryTest {
    private final List<HttpServer> mocks = new ArrayList<>();
    private final AtomicInteger requests = new AtomicInteger();

    @AfterEach
    void stop() {
        mocks.forEach(mock -> mock.stop(0));
    }

    /** Gives those statuses in turn, and then the last for ever. */
    private URI describing(String cluster, int format, int... statuses) throws IOException {
        var asked = new AtomicInteger();
        HttpServer mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", exchange -> {
            requests.incrementAndGet();
            exchange.sendResponseHeaders(statuses[Math.min(asked.getAndIncrement(), statuses.length - 1)], 0);
            exchange.getResponseBody().write(Json.write(Map.of("cluster", cluster, "format", format)));
            exchange.close();
        });
        mock.start();
        mocks.add(mock);
        return URI.create("http://127.0.0.1:" + mock.getAddress().getPort());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anotherClustersRefusalDoesNotEndTheWaitForItsOwnWhicheverIsAskedLast(int place) throws Exception {
        List<URI> servers = new ArrayList<>(List.of(describing("own", ShardTickCodec.FORMAT, 503, 503, 200)));
        servers.add(place, describing("other", ShardTickCodec.FORMAT, 401));

        try (var log = new LogReader(ClientOptions.of(servers))) {
            assertThat(log.describe("own").cluster()).isEqualTo("own");
        }
    }

    @Test
    void itStaysWithTheServerThatAnsweredForItsCluster() throws Exception {
        List<URI> servers =
                List.of(describing("other", ShardTickCodec.FORMAT, 200), describing("own", ShardTickCodec.FORMAT, 200));

        try (var log = new LogReader(ClientOptions.of(servers))) {
            assertThat(log.describe("own").cluster()).isEqualTo("own");
            assertThat(log.describe().cluster()).isEqualTo("own");
        }
        assertThat(requests).hasValue(3);
    }

    @Test
    void aLaterFormatIsRefusedAndNotAskedForAgain() throws IOException {
        try (var log = new LogReader(ClientOptions.of(List.of(describing("own", ShardTickCodec.FORMAT + 1, 200))))) {
            assertThatThrownBy(log::describe)
                    .hasMessageContaining("this release reads format")
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            refused -> assertThat(refused.status()).isEqualTo(406));
        }
        assertThat(requests).hasValue(1);
    }
}
