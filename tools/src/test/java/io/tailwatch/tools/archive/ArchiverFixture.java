package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.Town.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Result;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs an archive of mock clusters. */
@Timeout(60)
abstract class ArchiverFixture {
    static final int WINDOW = 8;

    @TempDir
    Path folder;

    final List<HttpServer> servers = new ArrayList<>();
    final List<String> said = new CopyOnWriteArrayList<>();
    Town town;
    Town otherTown;
    Archive archive;
    MockCluster first;
    URI address;
    volatile MockCluster atAddress;
    volatile long nowMillis = Long.MAX_VALUE;
    Duration kept = Duration.ofHours(1);
    Archiver archiver;
    FutureTask<Void> run;
    Thread runner;

    @BeforeEach
    void setUp() throws IOException {
        town = Town.in(folder.resolve("town"), 1200);
        otherTown = Town.in(folder.resolve("other-town"), 1500);
        archive = new Archive(folder.resolve("archive"));
        first = new MockCluster("a", town.fingerprint(), WINDOW, 3, Town::traffic);
        first.queries = List.of(query(5, 10, null));
        atAddress = first;
        address = serve(() -> atAddress);
    }

    @AfterEach
    void tearDown() throws InterruptedException {
        stop();
        atAddress = null;
        servers.forEach(server -> server.stop(0));
    }

    URI serve(Supplier<MockCluster> answering) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> {
            MockCluster cluster = answering.get();
            if (cluster == null) {
                throw new IOException("down");
            }
            cluster.answer(exchange, () -> cluster.equals(answering.get()) && !run.isDone());
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    void start(URI... more) {
        start(List.of(() ->
                optionsOf(Stream.concat(Stream.of(address), Stream.of(more)).toList())));
    }

    static ClientOptions optionsOf(List<URI> urls) {
        return ClientOptions.of(urls).withGiveUpAfter(Duration.ofMillis(100));
    }

    void start(List<Archiver.Source> sources) {
        archiver = new Archiver(sources, archive, kept, said::add, () -> Instant.ofEpochMilli(nowMillis));
        run = new FutureTask<>(() -> {
            archiver.run();
            return null;
        });
        runner = Thread.startVirtualThread(run);
    }

    void stop() throws InterruptedException {
        if (runner != null) {
            runner.interrupt();
            runner.join();
        }
    }

    void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            if (run.isDone()) {
                run.get();
            }
            Thread.sleep(10);
        }
    }

    void awaitSaying(String text) throws Exception {
        await(() -> said.stream().anyMatch(line -> line.contains(text)));
    }

    /** Until that history has the tick's queries, and that tick or a later one of every shard. */
    void awaitArchived(int history, long tick) throws Exception {
        await(() -> {
            ArchiveFolder held = archive.first().exists() ? archive.folders().get(history) : null;
            boolean has = held != null
                    && held.list().get(Series.QUERIES).lastTick(false).orElse(-1) >= tick;
            for (int shard = 0; has && shard < held.origin().shards(); shard++) {
                has = held.list().get(Series.ofShard(shard)).lastTick(true).orElse(-1) >= tick;
            }
            return has;
        });
    }

    void closeAndAwait(MockCluster cluster, int history, long tick) throws Exception {
        cluster.closed = tick;
        awaitArchived(history, tick);
    }

    Incident incident(OptionalInt history, long from, long until) throws IOException {
        return new Incident(archive, history, List.of(town.folder(), otherTown.folder()), "7", from, until, false);
    }

    List<String> results(long from, long until) throws IOException {
        return incident(OptionalInt.empty(), from, until).results().stream()
                .map(Result::toString)
                .toList();
    }

    void assertRight(long from, long until) throws IOException {
        assertThat(results(from, until)).isEqualTo(town.results(WINDOW, Town::traffic, 5, from, until));
    }

    void assertRefused(long from, long until, String cause) {
        assertThatThrownBy(() -> results(from, until))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }

    MockCluster successor(Town roads, int window, long firstTick, long knownFrom) {
        MockCluster next = new MockCluster("b", roads.fingerprint(), window, 2, Town::traffic);
        next.takeOver(first, firstTick, knownFrom);
        next.queries = first.queries;
        next.closed = firstTick - 1;
        return next;
    }
}
