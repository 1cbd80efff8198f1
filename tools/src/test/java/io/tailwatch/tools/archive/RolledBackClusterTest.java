package io.tailwatch.tools.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.tools.ListedQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Volume snapshots of one moment are restored, which leaves the cluster's {@code history} as it was. */
@Timeout(60)
class RolledBackClusterTest {
    private static final long SNAPSHOT = 2;
    private static final long OUTAGE = 6;
    private static final long END = 10;

    @TempDir
    Path folder;

    private boolean rollsBack = true;
    private boolean hasRestarted;
    private boolean hasEnded;
    private long oldestAfterTheRestart;

    @Test
    void theTicksAfterItAreAnotherHistory() throws IOException {
        Histories histories = archive();

        assertThat(histories.all()).hasSize(2);
        assertThat(histories.serving(3, 5)).isEqualTo(histories.first());
        assertThat(ridersOfTheNewestFile(histories.serving(9, 9))).containsExactly(1L);
    }

    @Test
    void aPowerCutLeavesOneHistory() throws IOException {
        rollsBack = false;
        Histories histories = archive();

        assertThat(histories.all()).hasSize(1);
        assertThat(histories.first().firstGap(0, END - 1)).isEmpty();
    }

    @Test
    void theLostQueriesAreDroppedAlsoIfNoTickIsLeftToCompare() throws IOException {
        oldestAfterTheRestart = OUTAGE + 1;

        assertThat(ridersOfTheNewestFile(archive().first())).containsExactly(1L);
    }

    @Test
    @ExpectedToFail(
            value = "the cluster cannot tell such a restore from a power cut",
            withExceptions = AssertionError.class)
    void anArchiveThatIsBegunAfterItIsNoEvidenceOfTheLostTicks() throws IOException {
        hasRestarted = true;
        Histories histories = archive();

        assertThatThrownBy(() -> histories.serving(3, 5)).hasMessageContaining("only from tick");
    }

    private static List<Long> ridersOfTheNewestFile(ArchiveFolder history) throws IOException {
        List<Long> riders = new ArrayList<>();
        ArchiveFolder.read(history.files().lastEntry().getValue(), Long.MAX_VALUE, frame -> {
            if (frame.kind() == Frame.QUERIES) {
                frame.queries().stream().map(ListedQuery::rider).forEach(riders::add);
            }
        });
        return riders;
    }

    private void answer(HttpExchange exchange) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        int status = 200;
        if (exchange.getRequestURI().getPath().equals("/v1/positions")) {
            long tick = Long.parseLong(exchange.getRequestURI().getQuery().replaceAll("from=(\\d+).*", "$1"));
            if (tick == OUTAGE && !hasRestarted) {
                restart();
            }
            hasEnded |= tick == END;
            status = hasRestarted && tick < oldestAfterTheRestart ? 404 : 200;
            exchange.getResponseHeaders().add("Content-Type", PositionBatchCodec.MEDIA_TYPE);
            exchange.getResponseHeaders().add("Tailwatch-Cluster", cluster());
            exchange.getResponseHeaders().add("Tailwatch-History", "same");
            if (!(isRolledBack() && tick > SNAPSHOT && tick <= OUTAGE)) {
                body.write(PositionBatchCodec.encode(
                        new PositionBatch(tick, new long[] {1}, new int[] {0}, new int[] {10})));
            }
            body.write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
        } else {
            body.write("""
                    {"cluster_id":"%s","history":"same","graph":"g","window":2,"clock":"wall","tick_ms":1,"now_ms":%d,
                     "fixed_through":20,"forgotten_through":-1,
                     "queries":[{"query":7,"rider":%d,"k":1,"feed":"","exclude":[],"first_tick":%d}]}""".formatted(
                            cluster(), hasRestarted ? OUTAGE + 1 : 0, isRolledBack() ? 1 : 5, isRolledBack() ? 0 : 3)
                    .getBytes(UTF_8));
        }
        exchange.sendResponseHeaders(status, body.size());
        body.writeTo(exchange.getResponseBody());
        exchange.close();
    }

    /** It is over too soon for the export to fail. */
    private void restart() throws IOException {
        try {
            Thread.sleep(Duration.ofMillis(2100));
        } catch (InterruptedException e) {
            throw new InterruptedIOException(e.toString());
        }
        hasRestarted = true;
    }

    private boolean isRolledBack() {
        return rollsBack && hasRestarted;
    }

    /** Meeting another cluster ends the archive's run. */
    private String cluster() {
        return hasEnded ? "another" : "a";
    }

    private Histories archive() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
        var options = ClientOptions.of(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
        ArchiveFolder archive = new ArchiveFolder(folder);
        try {
            assertThatThrownBy(
                            new Archiver(() -> new TailwatchClient(options), archive, Duration.ofHours(1), _ -> {})
                                    ::run)
                    .hasMessageContaining("archive of another cluster");
        } finally {
            server.stop(0);
        }
        return new Histories(archive);
    }
}
