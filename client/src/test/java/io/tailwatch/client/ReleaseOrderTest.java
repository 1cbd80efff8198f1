package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReleaseOrderTest {
    private final List<HttpServer> mocks = new ArrayList<>();

    @AfterEach
    void stop() {
        mocks.forEach(mock -> mock.stop(0));
    }

    private URI reporting(Stage stage) throws IOException {
        return answering(200, stage);
    }

    private URI answering(int status, Stage stage) throws IOException {
        HttpServer mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", exchange -> {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(Json.write(new Switch.Report(stage, null, "")));
            exchange.close();
        });
        mock.start();
        mocks.add(mock);
        return URI.create("http://127.0.0.1:" + mock.getAddress().getPort());
    }

    @Test
    void aRefusalIsFinalUnlessItIsAnotherClusters() throws Exception {
        var release = new Switch.Order("old", true, true, false);
        List<URI> servers =
                List.of(answering(409, Stage.STUCK), answering(400, Stage.STUCK), reporting(Stage.RELEASED));
        try (var log = new LogReader(ClientOptions.of(servers))) {
            assertThatThrownBy(() -> log.order(release)).hasMessageContaining("answered 400");
        }
    }

    @Test
    void aSwitchThatIsStuckAtOneServerIsRepeatedAtTheNext() throws Exception {
        var order = new Switch.Order("new", false, false, false);
        try (var log = new LogReader(ClientOptions.of(List.of(reporting(Stage.STUCK), reporting(Stage.DONE))))) {
            assertThat(log.order(order).stage()).isEqualTo(Stage.STUCK);
            assertThat(log.order(order).stage()).isEqualTo(Stage.DONE);
        }
    }

    @Test
    void aReleaseThatIsStuckAtOneServerIsRepeatedAtTheNext() throws Exception {
        var release = new Switch.Order("new", true, true, false);
        try (var log = new LogReader(ClientOptions.of(List.of(reporting(Stage.STUCK), reporting(Stage.RELEASED))))) {
            assertThat(log.order(release).stage()).isEqualTo(Stage.STUCK);
            assertThat(log.order(release).stage()).isEqualTo(Stage.RELEASED);
        }
    }
}
