package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BenchCommandTest {
    @TempDir
    static Path folder;

    @AutoClose
    private final LocalCluster cluster =
            LocalCluster.startTemporary(folder.resolve("g"), ClusterSettings.of(1), 1, PlannedLoad.LIGHT);

    BenchCommandTest() throws IOException, InterruptedException {}

    @BeforeAll
    static void generateCity() {
        Run.succeeding(folder, "graph generate --intersections 1000 --seed 3 --out @/g");
    }

    private URI server() {
        return cluster.clientOptions().servers().getFirst();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--streams 2 --churn 2",
                "--json",
                "--connections 2",
                "--reports coordinates",
                "--reports coordinates --connections 2"
            })
    void itGetsEveryNameBack(String options) {
        String report = Run.succeeding(
                folder,
                "bench --graph @/g --names --vehicles 300 --queries 20 --warmup 1 --ticks 3 --url %s %s"
                        .formatted(server(), options));

        assertThat(report).contains("with names", "no fault").doesNotContain(", 0 against the oracle");
    }

    @ParameterizedTest
    @ValueSource(strings = {"phones", "overlapping-phones"})
    void itChecksTheAnswersOverWhatPhonesUploadsHaveSaved(String phones) {
        String report = Run.succeeding(
                folder,
                "bench --graph @/g --scenario short-routes --vehicles 300 --queries 20 --warmup 2 --ticks 5 --reports %s --url %s"
                        .formatted(phones, server()));

        assertThat(report)
                .contains("Uploads counted", "Fix to result", "no fault")
                .doesNotContain(", 0 against the oracle", "counted    0.0");
        assertThat(Run.succeeding(folder, "status --url " + server())).contains("fixes counted");
    }

    @Test
    void itAddsEveryQueryThoughAddingThemTakesLongerThanItsPositions() throws IOException {
        try (var relay = new SlowQueries(server())) {
            String report = Run.succeeding(
                    folder,
                    "bench --graph @/g --vehicles 300 --queries 20 --churn 2 --warmup 0 --ticks 8 --url "
                            + relay.url());

            assertThat(report).contains("no fault");
            assertThat(relay.heldOneUp).isTrue();
        }
    }

    /** Once positions come, it holds up the next addition of queries until they have ended. */
    private static final class SlowQueries implements AutoCloseable {
        private static final Duration PAST_THE_LAST_TICK = Duration.ofSeconds(2);

        private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        private volatile @Nullable Long positionsAtNanos;
        private volatile boolean heldOneUp;

        SlowQueries(URI server) throws IOException {
            Thread.startVirtualThread(() -> {
                try {
                    while (true) {
                        Socket client = listener.accept();
                        Socket upstream = new Socket(server.getHost(), server.getPort());
                        Thread.startVirtualThread(() -> carry(client, upstream));
                        Thread.startVirtualThread(() -> carry(upstream, client));
                    }
                } catch (IOException _) {
                    // It is closed.
                }
            });
        }

        String url() {
            return "http://127.0.0.1:" + listener.getLocalPort();
        }

        private void carry(Socket from, Socket to) {
            byte[] buffer = new byte[1 << 16];
            try (from;
                    to) {
                for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
                    String text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
                    if (text.startsWith("POST /v1/positions")) {
                        positionsAtNanos = System.nanoTime();
                    }
                    while (text.startsWith("POST /v1/queries") && positionsAreComing()) {
                        heldOneUp = true;
                        Thread.sleep(50);
                    }
                    to.getOutputStream().write(buffer, 0, length);
                }
            } catch (IOException | InterruptedException _) {
                // One end has gone.
            }
        }

        private boolean positionsAreComing() {
            Long at = positionsAtNanos;
            return at != null && System.nanoTime() - at < PAST_THE_LAST_TICK.toNanos();
        }

        @Override
        public void close() throws IOException {
            listener.close();
        }
    }
}
