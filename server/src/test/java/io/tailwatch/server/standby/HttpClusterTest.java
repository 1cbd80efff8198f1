package io.tailwatch.server.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tailwatch.client.log.Exchange;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.tailwatch.transport.tls.TlsCredential;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against mocks on loopback. */
@Timeout(120)
class HttpClusterTest {
    private static final Member SERVER = new Member(0, "127.0.0.1", 0, 0);
    private static final Switch.Claim CLAIM = new Switch.Claim("old", "new", List.of(), null);

    @TempDir
    Path folder;

    private final Vertx vertx = Vertx.vertx();
    private final List<String> shown = new CopyOnWriteArrayList<>();
    private Keys keys;
    private Tokens tokens;

    @BeforeEach
    void makeSecrets() {
        keys = issue(CertificateAuthority.create(folder, "old"), "own");
        tokens = Tokens.create(folder.resolve("tokens.json"));
    }

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    private Keys issue(CertificateAuthority authority, String name) {
        return authority.issue(SERVER, folder.resolve(name + ".pem"), folder.resolve(name + ".key"));
    }

    /** Notes what each request shows: a token's name, a pass or nothing. */
    private String serve(Keys with, Handler<HttpServerRequest> handler) {
        var options = new HttpServerOptions();
        if (with != null) {
            options.setSsl(true)
                    .setKeyCertOptions(
                            TlsCredential.read(with.cert(), with.key()).options());
        }
        int port = vertx.createHttpServer(options)
                .requestHandler(request -> {
                    shown.add(bearerOf(request));
                    handler.handle(request);
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        return (with == null ? "http" : "https") + "://127.0.0.1:" + port;
    }

    private String bearerOf(HttpServerRequest request) {
        String header = request.getHeader("Authorization");
        return header == null
                ? "nothing"
                : tokens.find(header.substring("Bearer ".length()))
                        .map(Tokens.Token::name)
                        .orElse("pass");
    }

    /** Its ticks take an hour, so no stream times out. */
    private static LogDescription description(String server) {
        return description(server, true);
    }

    private static LogDescription description(String server, boolean hasNames) {
        List<URI> servers = List.of(URI.create(server));
        var tenure = new LogDescription.Tenure("owning", 0L, 0L, null);
        return new LogDescription(
                ShardTickCodec.FORMAT,
                "old",
                "old",
                null,
                "h",
                "g",
                1,
                3,
                3_600_000,
                0,
                "wall",
                0,
                0,
                tenure,
                servers,
                servers,
                null,
                hasNames);
    }

    private static void describe(HttpServerRequest request) {
        describe(request, request.scheme() + "://" + request.authority());
    }

    private static void describe(HttpServerRequest request, String server) {
        request.response().end(Buffer.buffer(Json.write(description(server))));
    }

    /** No pause of this process passes for a server's silence. */
    private HttpCluster reach(KeyFiles own, List<String> given, String... learnt) {
        return reach(Duration.ofMinutes(1), own, given, learnt);
    }

    private HttpCluster reach(Duration patience, KeyFiles own, List<String> given, String... learnt) {
        var credentials = new OtherClusterTrust.Credentials(own, () -> tokens, System::currentTimeMillis);
        return new HttpCluster(new OtherClusterTrust("old", given, credentials), List.of(learnt), folder, patience);
    }

    @Test
    void nothingGoesOutInPlainHttpOrToAnotherCustomerOfThePublicIssuer() throws IOException {
        var issuer = CertificateAuthority.create(Files.createDirectory(folder.resolve("public")), "public");
        Keys https = issue(issuer, "https");
        Files.writeString(https.cert(), Files.readString(https.caCert()), StandardOpenOption.APPEND);
        Keys ofAnotherHost = issuer.issue(
                new Member(0, "customer.invalid", 0, 0),
                folder.resolve("customer.pem"),
                folder.resolve("customer.key"));
        String customer = serve(ofAnotherHost, HttpClusterTest::describe);
        String stranger = serve(ofAStranger(), HttpClusterTest::describe);

        try (var old = reach(
                new KeyFiles(keys),
                List.of(customer, stranger),
                serve(null, HttpClusterTest::describe),
                serve(https, HttpClusterTest::describe))) {
            assertThatThrownBy(old.describe()::get).hasCauseInstanceOf(IOException.class);
        }
        assertThat(shown).isEmpty();
    }

    private Keys ofAStranger() throws IOException {
        return issue(CertificateAuthority.create(Files.createDirectory(folder.resolve("other")), "other"), "stranger");
    }

    @Test
    void anotherPublicCertificateForTheHostIsTrustedOnlyAtAGivenAddress() throws Exception {
        var issuer = CertificateAuthority.create(Files.createDirectory(folder.resolve("public")), "public");
        Keys https = issue(issuer, "https");
        Files.writeString(https.cert(), Files.readString(https.caCert()), StandardOpenOption.APPEND);
        String server = serve(issue(issuer, "renewed"), HttpClusterTest::describe);

        try (var given = reach(new KeyFiles(keys), List.of(server));
                var named = reach(new KeyFiles(keys), List.of(), server)) {
            given.describe().get();
            assertThatThrownBy(named.describe()::get).hasMessageContaining("ca.pem");
        }
        assertThat(shown).containsExactly("pass");
    }

    @Test
    void aClusterIsSilentOnlyIfNoServerRefusesOrFailsAHandshake() throws IOException {
        String refuses =
                serve(keys, request -> request.response().setStatusCode(503).end());
        String stranger = serve(ofAStranger(), HttpClusterTest::describe);
        try (var hung = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
            List<String> silent = List.of("https://127.0.0.1:" + hung.getLocalPort());
            try (var old = reach(Duration.ofMillis(200), new KeyFiles(keys), silent)) {
                assertThatThrownBy(old.describe()::get).hasCauseInstanceOf(Exchange.Silence.class);
            }
            // These wait out the silent server, so they run side by side.
            var patience = Duration.ofSeconds(10);
            try (var first = reach(patience, new KeyFiles(keys), silent, refuses);
                    var second = reach(patience, new KeyFiles(keys), silent, stranger)) {
                Map.of(refuses, first.describe(), stranger, second.describe())
                        .forEach((answers, description) -> assertThatThrownBy(description::get)
                                .hasMessageContaining(answers)
                                .cause()
                                .isNotInstanceOf(Exchange.Silence.class));
            }
        }
    }

    @Test
    void aReleaseThatKnowsOnlyTokensAndShowsOnlyThePublicCertificateGetsTheNarrowestToken() throws Exception {
        Keys https =
                issue(CertificateAuthority.create(Files.createDirectory(folder.resolve("public")), "public"), "https");
        String server = serve(https, request -> {
            request.response().setStatusCode(bearerOf(request).equals("pass") ? 401 : 200);
            describe(request);
        });

        try (var old = reach(new KeyFiles(keys), List.of(server))) {
            old.describe().get();
            old.ask(CLAIM).get();
        }
        assertThat(shown).containsExactly("pass", "export", "admin");
    }

    @Test
    void withoutTlsOnlyAGivenAddressGetsAToken() {
        Handler<HttpServerRequest> refuse =
                request -> request.response().setStatusCode(503).end();

        try (var old = reach(null, List.of(serve(null, refuse)), serve(null, refuse))) {
            assertThatThrownBy(old.describe()::get).hasMessageContaining("503");
        }
        assertThat(shown).containsExactlyInAnyOrder("export", "pass");
    }

    @Test
    void itTrustsTheAuthoritiesAsTheyAreNow() throws Exception {
        issue(CertificateAuthority.create(Files.createDirectory(folder.resolve("public")), "public"), "https");
        var own = new KeyFiles(keys);
        try (var dropped = reach(own, List.of(serve(keys, HttpClusterTest::describe)))) {
            dropped.describe().get();
            var next = CertificateAuthority.addSuccessor(folder, "old", CertificateAuthority.LIFETIME);
            try (var renewed = reach(own, List.of(serve(issue(next, "own"), HttpClusterTest::describe)))) {
                assertThatThrownBy(renewed.describe()::get).hasMessageContaining("ca.pem");
                next.dropOthers();
                own.reread();

                renewed.describe().get();
                assertThatThrownBy(dropped.describe()::get).hasMessageContaining("ca.pem");
            }
        }
        assertThat(shown).containsExactly("pass", "pass");
    }

    @Test
    void itGoesOnToServersThatReplaceAllTheGivenOnes() throws Exception {
        String added = serve(keys, HttpClusterTest::describe);
        var retired = new AtomicBoolean();
        String founder = serve(keys, request -> {
            request.response().setStatusCode(retired.getAndSet(true) ? 503 : 200);
            describe(request, added);
        });

        try (var old = reach(new KeyFiles(keys), List.of(founder))) {
            old.describe().get();
            assertThat(old.describe().get().servers()).containsExactly(URI.create(added));
        }
    }

    @Test
    void aStreamFailsOnceItsServerHangs() {
        String server = serve(null, request -> {
            if (request.path().startsWith("/v1/log/shards")) {
                request.response()
                        .setChunked(true)
                        .putHeader(ApiNames.CLUSTER_HEADER, "old")
                        .putHeader(ApiNames.HISTORY_HEADER, "h")
                        .putHeader(ApiNames.TENURE_HEADER, "from-0")
                        .write("");
            }
        });

        try (var old = reach(null, List.of(server))) {
            OtherCluster.Feed feed = old.read(description(server), 0, 0);
            assertThatThrownBy(feed.next()::get).hasMessageContaining("does not answer");
            feed.close();
        }
    }

    @Test
    void aStreamIsNotTakenFromAServerThatHasLearntNamesSinceItWasDescribed() {
        String server = serve(null, request -> {
            if (request.path().equals("/v1/log")) {
                describe(request);
            } else {
                request.response()
                        .putHeader(ApiNames.CLUSTER_HEADER, "old")
                        .putHeader(ApiNames.HISTORY_HEADER, "h")
                        .putHeader(ApiNames.TENURE_HEADER, "from-0")
                        .end();
            }
        });

        try (var old = reach(null, List.of(server))) {
            OtherCluster.Feed feed = old.read(description(server, false), 0, 0);
            assertThatThrownBy(feed.next()::get).hasMessageContaining("has been upgraded");
            feed.close();
        }
    }

    @Test
    void theQueriesOfAnotherFoundingAreNotTaken() {
        String server = serve(
                null,
                request -> request.response()
                        .putHeader(ApiNames.CLUSTER_HEADER, "old")
                        .putHeader(ApiNames.HISTORY_HEADER, "again")
                        .end());

        try (var old = reach(null, List.of(server))) {
            assertThatThrownBy(old.queries(description(server), OptionalLong.empty())::get)
                    .hasMessageContaining("another cluster");
        }
    }

    @Test
    void aLongFileOfQueriesStaysOutOfTheHeap() throws Exception {
        long bytes = 128 << 20;
        Path file = folder.resolve("reply");
        try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(bytes);
        }
        String server = serve(
                null,
                request -> request.response()
                        .putHeader(ApiNames.CLUSTER_HEADER, "old")
                        .putHeader(ApiNames.HISTORY_HEADER, "h")
                        .sendFile(file.toString()));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getTotalThreadAllocatedBytes();

        try (var old = reach(null, List.of(server));
                InputStream reply =
                        old.queries(description(server), OptionalLong.empty()).get()) {
            assertThat(reply.transferTo(OutputStream.nullOutputStream())).isEqualTo(bytes);
        }
        assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(bytes);
        assertThat(folder).isDirectoryNotContaining("glob:**.tmp");
    }
}
