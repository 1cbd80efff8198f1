package io.tailwatch.tools.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.Switch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SwitchingTest {
    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(Json.write(body));
        }
    }

    @Test
    void anOrderToAllowForceThatFailsHalfwaySaysThatItMayTakeEffect() throws IOException {
        HttpServer standby = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        var ordered = new AtomicBoolean();
        standby.createContext(
                "/v1/status", exchange -> reply(exchange, 200, Map.of("tenure", Map.of("forcible", Map.of()))));
        standby.createContext(Switch.PATH, exchange -> {
            if (ordered.getAndSet(true)) {
                reply(exchange, 403, Map.of("error", "the token has lost its right"));
            } else {
                reply(
                        exchange,
                        200,
                        new Switch.Report(Switch.Stage.STUCK, null, "the other cluster has not enlisted it"));
            }
        });
        standby.start();
        try {
            List<String> notes = new ArrayList<>();
            URI url = URI.create("http://127.0.0.1:" + standby.getAddress().getPort());
            var switching = new Switching("new", ClientOptions.of(List.of(url)), notes::add);

            assertThatThrownBy(() -> switching.allowForce(false)).isInstanceOf(ClientException.class);
            assertThat(notes.getLast()).contains("may have taken effect", "--release");
        } finally {
            standby.stop(0);
        }
    }
}
