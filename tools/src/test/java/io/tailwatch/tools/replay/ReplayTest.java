package io.tailwatch.tools.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.tools.recording.Positions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
    private static final int TICKS = 13;

    private final AtomicLong closed = new AtomicLong(-1);

    /** As a cluster whose room for open ticks is full: it takes only the next few. */
    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String reply = "{}";
        if (path.equals("/v1/positions")) {
            long tick = PositionBatchCodec.read(exchange.getRequestBody())
                    .orElseThrow()
                    .tick();
            reply = "{\"rejected\":[%s]}"
                    .formatted(tick > closed.get() + 4 ? "{\"index\":0,\"reason\":\"unavailable\"}" : "");
        } else if (path.endsWith("/close")) {
            closed.set(Long.parseLong(path.split("/", -1)[3]));
        } else if (path.equals("/v1/status")) {
            reply = "{\"ticks\":[{\"tick\":%d}]}".formatted(closed.get());
        }
        byte[] body = reply.getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @Test
    void closesWhatIsStoredWhenTheClusterHoldsBackLaterTicks(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("positions.bin");
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int tick = 0; tick < TICKS; tick++) {
                out.write(PositionBatchCodec.encode(new PositionBatch(tick, new long[] {1}, new int[1], new int[1])));
            }
        }
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (Positions positions = Positions.open(file, CityGenerator.generate(100, 1));
                TailwatchClient client =
                        new TailwatchClient(ClientOptions.of(List.of(url)).withGiveUpAfter(Duration.ofSeconds(30)))) {
            Replay.Summary summary = new Replay(client, positions, List.of(), OutputStream.nullOutputStream()).run();

            assertThat(summary.positions().count(Outcome.ACCEPTED)).isEqualTo(TICKS);
        } finally {
            server.stop(0);
        }
    }
}
