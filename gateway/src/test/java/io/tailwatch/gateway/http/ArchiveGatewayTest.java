package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.cases.CaseRoute;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.Names;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.CertificateFiles;
import io.tailwatch.transport.tls.Pem;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ArchiveGatewayTest {
    private static final String RIDE = "/v1/case?query=trip-7&from=2026-09-21T20:15Z&until=12";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<CaseRequest> begun = new CopyOnWriteArrayList<>();
    private final Semaphore mayFinish = new Semaphore(0);
    private final AtomicInteger working = new AtomicInteger();
    private volatile byte[] paths = "{\"paths\":1}".getBytes(UTF_8);
    private TestArchive archive;

    @BeforeEach
    void start(@TempDir Path folder) {
        archive = new TestArchive(folder, (request, geoJson) -> {
            working.incrementAndGet();
            begun.add(request);
            try {
                mayFinish.acquire();
            } finally {
                working.decrementAndGet();
            }
            geoJson.write(paths);
            return "phone-1";
        });
    }

    @AfterEach
    void stop() {
        archive.close();
        http.shutdownNow();
    }

    private CompletableFuture<HttpResponse<String>> get(String target, Tokens.@Nullable Token token) {
        HttpRequest.Builder request = HttpRequest.newBuilder(archive.uri(target));
        if (token != null) {
            request.header("Authorization", "Bearer " + token.secret());
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private int status(String target, Tokens.@Nullable Token token) {
        return get(target, token).join().statusCode();
    }

    private String audit() {
        if (!Files.isDirectory(archive.auditFolder)) {
            return "";
        }
        try (Stream<Path> files = Files.list(archive.auditFolder)) {
            StringBuilder text = new StringBuilder();
            for (Path file : files.toList()) {
                text.append(Files.readString(file));
            }
            return text.toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aCaseNeedsATokenWithBothRights() {
        assertThat(status(RIDE, null)).isEqualTo(401);
        assertThat(status(RIDE, Tokens.Token.generate("stranger", CaseRoute.RIGHTS)))
                .isEqualTo(401);
        assertThat(status(RIDE + "&access_token=" + archive.agent.secret(), null))
                .isEqualTo(401);
        assertThat(status(RIDE, archive.metrics)).isEqualTo(403);
        assertThat(get(RIDE, archive.watcher).join().body()).contains("'vehicles'");

        assertThat(begun).isEmpty();
        await("the refusals have their lines", () -> audit().contains("\"token\":\"watcher\""));
    }

    @Test
    void metricsNeedAnyTokenTheRoadsWatchAndHealthNone() {
        assertThat(status("/healthz", null)).isEqualTo(200);
        assertThat(status("/metrics", null)).isEqualTo(401);
        assertThat(get("/metrics", archive.metrics).join().body()).contains("tailwatch_audit_failures_total");
        assertThat(status("/v1/map/bounds", archive.metrics)).isEqualTo(403);
        assertThat(status("/v1/map/roads/0/0/0", archive.watcher)).isEqualTo(200);
        assertThat(status("/v1/status", archive.agent)).isEqualTo(404);
    }

    @Test
    void aCaseIsInTheAuditLogBeforeItIsGiven() {
        mayFinish.release();

        HttpResponse<String> reply = get(RIDE, archive.agent).join();

        assertThat(reply.body()).isEqualTo("{\"paths\":1}");
        assertThat(reply.headers().firstValue("Cache-Control")).contains("no-store");
        assertThat(audit())
                .contains(
                        "\"token\":\"agent\"",
                        "GET /v1/case",
                        "\"query_name\":\"trip-7\"",
                        "\"rider_name\":\"phone-1\"",
                        "\"rider\":\"" + Names.number("phone-1"),
                        "\"from\":\"2026-09-21T20:15Z\"");
    }

    @Test
    void noCaseIsGivenWhileTheAuditLogCannotBeWritten() throws IOException {
        Files.deleteIfExists(archive.auditFolder);
        Files.createFile(archive.auditFolder);
        mayFinish.release();

        HttpResponse<String> reply = get(RIDE, archive.agent).join();

        assertThat(reply.statusCode()).isEqualTo(503);
        assertThat(reply.body()).contains("audit log").doesNotContain("paths");
    }

    @Test
    void aTokenThatIsRemovedWhileItsCaseIsWorkedOutGetsNothing() throws IOException {
        var reply = get(RIDE, archive.agent);
        await("the case has begun", () -> working.get() == 1);
        DurableFiles.replace(
                archive.tokensFile,
                Tokens.read(archive.tokensFile).with(List.of(archive.metrics)).toJson());
        await("the token has gone", () -> status("/metrics", archive.agent) == 401);

        mayFinish.release();

        assertThat(reply.join().statusCode()).isEqualTo(401);
    }

    @Test
    void casesAreWorkedOutOneAtATimeAndFewMayWait() {
        List<CompletableFuture<HttpResponse<String>>> replies = new ArrayList<>();
        for (int i = 0; i <= CaseRoute.MOST_WAITING; i++) {
            replies.add(get(RIDE, archive.agent));
        }
        await(
                "the others wait",
                () -> working.get() == 1
                        && archive.registry
                                        .get("tailwatch.archive.cases.waiting")
                                        .gauge()
                                        .value()
                                == CaseRoute.MOST_WAITING);

        assertThat(status(RIDE, archive.agent)).isEqualTo(429);
        assertThat(begun).hasSize(1);
        mayFinish.release(replies.size());
        assertThat(replies).allMatch(reply -> reply.join().statusCode() == 200);
    }

    @Test
    void aCaseStopsWhenItsClientLeaves() throws IOException {
        int port = archive.uri("/").getPort();
        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), port)) {
            client.getOutputStream()
                    .write("GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                            .formatted(RIDE, archive.agent.secret())
                            .getBytes(UTF_8));
            await("the case has begun", () -> working.get() == 1);
            client.setSoLinger(true, 0);
        }

        await("the case has stopped", () -> working.get() == 0);
        await("it has its line", () -> audit().contains("\"status\":408"));
    }

    @Test
    void aQuestionThatCouldBeMisreadIsRefused() {
        assertThat(get(RIDE + "&exlude=5", archive.agent).join().body()).contains("'exlude' is unknown");
        assertThat(get(RIDE + "&until=13", archive.agent).join().body()).contains("'until'", "twice");
        assertThat(get(RIDE + "&rider=5", archive.agent).join().body()).contains("either query or rider");
        assertThat(get(RIDE + "&exclude=5", archive.agent).join().body()).contains("its own exclusions");
        assertThat(get("/v1/case?rider=5&from=1", archive.agent).join().body()).contains("until is missing");
        assertThat(get("/v1/case?rider=5&from=1&until=2" + "&exclude=6".repeat(17), archive.agent)
                        .join()
                        .body())
                .contains("at most 16");
        assertThat(begun).isEmpty();
    }

    private HttpResponse<InputStream> beginDownload() throws Exception {
        mayFinish.release();
        return http.send(
                HttpRequest.newBuilder(archive.uri(RIDE))
                        .header("Authorization", "Bearer " + archive.agent.secret())
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
    }

    @Test
    void theLargestCasesArriveWholeWhileOthersAreBeingDownloaded() throws Exception {
        paths = new byte[64 << 20];

        var replies = List.of(beginDownload(), beginDownload(), beginDownload());

        for (var reply : replies) {
            assertThat(reply.headers().firstValue("Content-Type")).contains("application/json");
            assertThat(reply.body().transferTo(OutputStream.nullOutputStream())).isEqualTo(paths.length);
        }
        assertThat(archive.auditFolder.getParent()).isDirectoryNotContaining("glob:**/case-*");
    }

    @Test
    void clientsThatDoNotReadHoldFewCasesAndOnlyUntilTheyLeave() throws Exception {
        paths = new byte[16 << 20];
        List<HttpResponse<InputStream>> unread = new ArrayList<>();
        for (int i = 0; i < CaseRoute.MOST_UNSENT; i++) {
            unread.add(beginDownload());
        }
        mayFinish.release();

        assertThat(get(RIDE, archive.agent).join().body()).contains("still being downloaded");
        unread.getFirst().body().close();
        await("there is room", () -> status(RIDE, archive.agent) == 200);
    }

    @Test
    void noAuditLineIsDeletedUntilTheClockIsKnownToBeRight() throws IOException {
        Path old = Files.createDirectories(archive.auditFolder).resolve("agent.20010101T000000.000Z.jsonl");
        Files.writeString(old, "an old line");
        mayFinish.release();

        assertThat(status(RIDE, archive.agent)).isEqualTo(200);
        assertThat(old).exists();

        archive.knowsTime = true;
        await("the old line has gone", () -> Files.notExists(old));
    }

    @Test
    void aRenewedCertificateIsServedWithoutARestart(@TempDir Path folder) throws Exception {
        var authority = CertificateAuthority.create(folder, "a");
        Path cert = folder.resolve("https.pem");
        Path key = folder.resolve("https.key");
        Member host = new Member(0, "127.0.0.1", 0, 0);
        var _ = authority.issue(host, cert, key);
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        trusted.setCertificateEntry("ca", authority.certificate());
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        try (var secure = new TestArchive(folder, (_, _) -> "", new CertificateFiles(cert, key))) {
            int port = secure.uri("/").getPort();
            assertThat(shownAt(port, trust)).isEqualTo(Pem.certificates(cert).getFirst());

            Files.delete(cert);
            Files.delete(key);
            var _ = authority.issue(host, cert, key);

            await(
                    "it shows the new one",
                    () -> shownAt(port, trust).equals(Pem.certificates(cert).getFirst()));
        }
    }

    /** With a context of its own, which can resume no session. */
    private static Certificate shownAt(int port, TrustManagerFactory trust) {
        try {
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            try (var socket = (SSLSocket) tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
                return socket.getSession().getPeerCertificates()[0];
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }
}
