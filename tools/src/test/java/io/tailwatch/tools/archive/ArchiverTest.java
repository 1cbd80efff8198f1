package io.tailwatch.tools.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ArchiverTest {
    private record Answering(String cluster, String history, long lastTick) {}

    /** One address leads to these in turn, each until it is asked for a tick after its last. */
    private List<Answering> turns =
            List.of(new Answering("a", "first", 4), new Answering("a", "restored", 9), new Answering("b", "first", 20));

    private int turn;
    private long vehicle;
    private long fixedThrough = 20;
    private Duration kept = Duration.ofHours(1);
    private String clock = "\"clock\":\"manual\"";

    private void answer(HttpExchange exchange) throws IOException {
        byte[] body;
        if (exchange.getRequestURI().getPath().equals("/v1/positions")) {
            long tick = Long.parseLong(exchange.getRequestURI().getQuery().replaceAll("from=(\\d+).*", "$1"));
            turn += tick > turns.get(turn).lastTick() ? 1 : 0;
            exchange.getResponseHeaders().add("Content-Type", PositionBatchCodec.MEDIA_TYPE);
            exchange.getResponseHeaders()
                    .add("Tailwatch-Cluster", turns.get(turn).cluster());
            exchange.getResponseHeaders()
                    .add("Tailwatch-History", turns.get(turn).history());
            var batches = new ByteArrayOutputStream();
            if (vehicle != 0) {
                batches.write(PositionBatchCodec.encode(
                        new PositionBatch(tick, new long[] {vehicle}, new int[1], new int[1])));
            }
            batches.write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
            body = batches.toByteArray();
        } else {
            body = """
                    {"cluster_id":"%s","history":"%s","graph":"g","window":2,%s,
                     "fixed_through":%d,"forgotten_through":-1,"queries":[]}""".formatted(turns.get(turn).cluster(), turns.get(turn).history(), clock, fixedThrough)
                    .getBytes(UTF_8);
        }
        reply(exchange, body);
    }

    private static void reply(HttpExchange exchange, byte[] body) throws IOException {
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @Test
    void keepsARestoredClustersTicksApartAndStopsAtAnotherCluster(@TempDir Path folder) throws IOException {
        ArchiveFolder archive = archiveAllTurns(folder);

        assertThat(archive.lastTick()).hasValue(4);
        assertThat(new Histories(archive).numbered(2).firstGap(0, 10)).hasValue("tick 10");
        assertThat(new Histories(archive).serving(0, 4)).isEqualTo(archive);
    }

    @Test
    void aNewArchiveIsNoEvidenceOfTicksFromBeforeARestore(@TempDir Path folder) throws IOException {
        clock = "\"clock\":\"wall\",\"tick_ms\":1000,\"now_ms\":21000,\"restored_ms\":3200";
        Histories histories = new Histories(archiveAllTurns(folder));

        assertThatThrownBy(() -> histories.serving(1, 2)).hasMessageContaining("only from tick 3");
        assertThatThrownBy(() -> histories.serving(2, 4)).hasMessageContaining("history 1 served ticks 3 to 4");
        assertThat(histories.serving(3, 4)).isEqualTo(histories.first());
    }

    @Test
    void onTheManualClockAnyClosedTickMayBeFromBeforeTheRestore(@TempDir Path folder) throws IOException {
        clock += ",\"restored_ms\":3200";
        Histories histories = new Histories(archiveAllTurns(folder));

        assertThatThrownBy(() -> histories.serving(3, 4)).hasMessageContaining("only from tick 21");
    }

    @Test
    void norDoesTheOldStatusOfAServerThatIsCatchingUpMakeItEvidence(@TempDir Path folder) throws IOException {
        clock += ",\"restored_ms\":3200";
        Histories histories = new Histories(archive(folder, exchange -> {
            fixedThrough = exchange.getRequestURI().getPath().equals("/v1/status") ? 1 : 20;
            answer(exchange);
        }));

        assertThatThrownBy(() -> histories.serving(3, 4)).hasMessageContaining("only from tick 21");
    }

    @Test
    void onTheManualClockARestoredClusterMayHaveServedTheSameTicksAgain(@TempDir Path folder) throws IOException {
        Histories histories = new Histories(archive(folder, exchange -> {
            clock = "\"clock\":\"manual\",\"restored_ms\":" + (turn == 0 ? 0 : 3200);
            answer(exchange);
        }));

        assertThatThrownBy(() -> histories.serving(3, 4)).hasMessageContaining("history 2 may have served them again");
    }

    @Test
    void aLogThatLeapsAheadIsSearchedAgain(@TempDir Path folder) throws IOException {
        fixedThrough = 2000;
        AtomicLong oldest = new AtomicLong(2);
        AtomicInteger refusals = new AtomicInteger();
        archive(folder, exchange -> {
            String asked = String.valueOf(exchange.getRequestURI().getQuery());
            if (asked.equals("from=3")) {
                oldest.set(1900);
            }
            long tick = asked.startsWith("from=") ? Long.parseLong(asked.replaceAll("from=(\\d+).*", "$1")) : -1;
            if (tick >= 0 && tick < oldest.get()) {
                refusals.incrementAndGet();
                exchange.sendResponseHeaders(404, -1);
                exchange.close();
            } else if (asked.contains("until=")) {
                reply(exchange, PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
            } else {
                answer(exchange);
            }
        });

        assertThat(refusals).hasValueLessThan(100);
    }

    @Test
    void filesExpireWhileTheManualClockStandsStill(@TempDir Path folder) throws IOException {
        fixedThrough = 2;
        kept = Duration.ofMillis(1);
        AtomicInteger waits = new AtomicInteger();
        List<Long> left = new CopyOnWriteArrayList<>();
        archive(folder, exchange -> {
            if (!"from=3".equals(exchange.getRequestURI().getQuery())) {
                answer(exchange);
            } else if (waits.getAndIncrement() > 0) {
                left.addAll(new ArchiveFolder(folder).files().keySet());
                turn = 2;
                answer(exchange);
            }
        });

        assertThat(waits).hasValueGreaterThan(1);
        assertThat(left).isEmpty();
    }

    @Test
    void aTickThatIsLongInClosingBeginsNoNewFile(@TempDir Path folder) throws IOException {
        clock += ",\"tick_ms\":60000";
        fixedThrough = 2;
        AtomicInteger waits = new AtomicInteger();
        ArchiveFolder archive = archive(folder, exchange -> {
            if (!"from=3".equals(exchange.getRequestURI().getQuery())) {
                answer(exchange);
            } else if (waits.getAndIncrement() > 0) {
                fixedThrough = 20;
                answer(exchange);
            }
        });

        assertThat(waits).hasValueGreaterThan(1);
        assertThat(archive.lastTick()).hasValue(4);
        assertThat(archive.files()).containsOnlyKeys(0L);
    }

    @Test
    void ticksThatHaveExpiredAreNotArchivedAgain(@TempDir Path folder) throws IOException {
        ArchiveFolder archive = archiveAllTurns(folder);
        expireAll(archive);

        turn = 0;
        archiveAllTurns(folder);

        assertThat(archive.files()).isEmpty();
        assertThat(new Histories(archive).numbered(2).files()).isEmpty();
    }

    @Test
    void unlessTheClusterHasGoneBackAndHasOthersInTheirPlace(@TempDir Path folder) throws IOException {
        vehicle = 1;
        ArchiveFolder archive = archiveAllTurns(folder);
        expireAll(archive);

        turn = 0;
        vehicle = 2;
        turns = List.of(new Answering("a", "first", 6), new Answering("b", "first", 20));
        archiveAllTurns(folder);

        assertThat(new Histories(archive).numbered(3).firstGap(0, 6)).isEmpty();
    }

    private static void expireAll(ArchiveFolder archive) throws IOException {
        for (ArchiveFolder history : new Histories(archive).all().values()) {
            history.deleteWrittenBefore(Instant.MAX, Optional.empty());
        }
    }

    private ArchiveFolder archiveAllTurns(Path folder) throws IOException {
        return archive(folder, this::answer);
    }

    private ArchiveFolder archive(Path folder, HttpHandler cluster) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", cluster);
        server.start();
        var options = ClientOptions.of(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
        ArchiveFolder archive = new ArchiveFolder(folder);
        try {
            assertThatThrownBy(new Archiver(() -> new TailwatchClient(options), archive, kept, _ -> {})::run)
                    .hasMessageContaining("archive of another cluster");
        } finally {
            server.stop(0);
        }
        return archive;
    }
}
