package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Of a folder's two addresses, one has its own server without a majority, and the other a restored cluster's. */
@Timeout(180)
class OldSurvivorTest {
    private final List<String> changesOfTheRestored = new CopyOnWriteArrayList<>();
    private final AtomicInteger refusals = new AtomicInteger();

    private static void answerAsSurvivor(HttpExchange exchange, ClusterFolder old) throws IOException {
        if (exchange.getRequestMethod().equals("GET")) {
            send(exchange, 200, Map.of("cluster_id", old.config().clusterId(), "majority", false));
        } else {
            send(exchange, 503, Map.of());
        }
    }

    /** It gives no status, so the survivor's is taken whichever is asked first. */
    private void answerAsRestored(HttpExchange exchange) throws IOException {
        if (exchange.getRequestMethod().equals("GET")) {
            send(exchange, 503, Map.of());
        } else if (exchange.getRequestHeaders().containsKey(ApiNames.CLUSTER_HEADER)) {
            // As MembersTest shows of a real server.
            exchange.getResponseHeaders().add(ApiNames.CLUSTER_HEADER, "restored");
            refusals.incrementAndGet();
            send(exchange, 409, Map.of());
        } else {
            changesOfTheRestored.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            send(exchange, 200, Map.of());
        }
    }

    private static void send(HttpExchange exchange, int status, Object body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(Json.write(body));
        }
    }

    private static HttpServer serve(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", handler);
        server.start();
        return server;
    }

    @Test
    void itsFolderChangesNoServerOfTheRestoredCluster(@TempDir Path folder) throws IOException {
        ClusterFolder old = new ClusterFolder(folder);
        HttpServer survivor = serve(exchange -> answerAsSurvivor(exchange, old));
        HttpServer restored = serve(this::answerAsRestored);
        try {
            // Nothing listens on the ports from 2000, or calls them.
            old.create(ClusterSettings.of(2)
                    .newConfig(List.of(
                            new Member(0, "127.0.0.1", survivor.getAddress().getPort(), 2000),
                            new Member(1, "127.0.0.1", restored.getAddress().getPort(), 2001))));
            // A command that stands still for long gives up before it sends the change.
            for (int tries = 0; tries < 3 && refusals.get() == 0 && changesOfTheRestored.isEmpty(); tries++) {
                Run.of(folder, "add-server --cluster @ --host 127.0.0.1:2002");
            }
        } finally {
            survivor.stop(0);
            restored.stop(0);
        }

        assertThat(changesOfTheRestored).isEmpty();
        assertThat(refusals).hasPositiveValue();
    }
}
