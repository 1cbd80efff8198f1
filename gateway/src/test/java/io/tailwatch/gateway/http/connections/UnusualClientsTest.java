package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusualClientsTest {
    private static final String BATCH = "{\"tick\":1,\"positions\":[{\"vehicle\":5,\"edge\":17,\"offset_m\":1}]}";
    private static final String POST =
            "POST /v1/positions HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + BATCH.length() + "\r\n\r\n" + BATCH;

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    private Socket send(String bytes) throws IOException {
        Socket socket = new Socket(api.uri("").getHost(), api.uri("").getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(bytes.getBytes(UTF_8));
        return socket;
    }

    private static String restOf(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /readyz HTTP/1.1",
                "HEAD /healthz HTTP/1.0",
                "GET /metrics HTTP/1.0",
                "GET /v1/status HTTP/1.1"
            })
    void aClientThatClosesItsSendingHalfIsAnswered(String line) throws IOException {
        for (int i = 0; i < 20; i++) {
            try (Socket socket = send(line + "\r\nHost: localhost\r\n\r\n")) {
                socket.shutdownOutput();
                assertThat(restOf(socket)).contains(" 200 OK");
            }
        }
    }

    @Test
    void overTlsTooIfItEndsOnlyTheTcpStream(@TempDir Path folder) throws Exception {
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"));
        SSLContext trusting = SSLContext.getInstance("TLS");
        var authority = new PemTrustOptions().addCertValue(Buffer.buffer(Files.readAllBytes(keys.caCert())));
        Vertx vertx = Vertx.vertx();
        trusting.init(null, authority.getTrustManagerFactory(vertx).getTrustManagers(), null);
        vertx.close().await();
        try (var secure = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, keys, null, HttpClient.newBuilder())) {
            for (int i = 0; i < 20; i++) {
                try (Socket tcp = new Socket(
                                InetAddress.getLoopbackAddress(), secure.uri("").getPort());
                        Socket socket =
                                trusting.getSocketFactory().createSocket(tcp, "127.0.0.1", tcp.getPort(), false)) {
                    InputStream reply = socket.getInputStream();
                    socket.getOutputStream().write(POST.getBytes(UTF_8));
                    tcp.shutdownOutput();
                    assertThat(new String(reply.readAllBytes(), UTF_8)).contains(" 200 OK");
                }
            }
        }
    }

    @Test
    void itGetsEveryReplyThatItIsOwedThoughTheyTakeTime() throws IOException {
        api.cluster.disk = new CompletableFuture<>();
        try (Socket socket = send(POST + POST)) {
            socket.shutdownOutput();
            TestGateway.await("the first is being saved", () -> !api.cluster.senders.isEmpty());
            api.get("/healthz");
            api.cluster.disk.complete(true);

            assertThat(restOf(socket).split("\"accepted\":1", -1)).hasSize(3);
        }
    }

    @Test
    void oneThatMayHaveGoneKeepsNoConnectionForAReplyThatDoesNotCome() throws IOException {
        api.cluster.disk = new CompletableFuture<>();
        for (String request : new String[] {"", "GET /rea", POST.substring(0, POST.length() - 1), POST}) {
            try (Socket socket = send(request)) {
                socket.shutdownOutput();
                assertThat(restOf(socket)).doesNotContain(" 200 OK");
            }
        }
    }

    @Test
    void theHeadersOfASignOnProxyPassUpToALimit() throws IOException {
        assertThat(api.get("/v1/status", "Cookie", "id=" + "a".repeat(40_000), "X-Identity", "b".repeat(20_000))
                        .status())
                .isEqualTo(200);
        try (Socket socket = send("GET /healthz HTTP/1.1\r\nCookie: " + "a".repeat(1 << 16))) {
            assertThat(restOf(socket)).contains(" 400 ", "larger than 65536 bytes");
        }
    }

    @Test
    void aLargeHeadIsChargedUntilItIsWholeOrItsClientHasGone() throws IOException {
        String start = "GET /healthz HTTP/1.0\r\nHost: localhost\r\nCookie: " + "a".repeat(50_000);
        try (Socket finishing = send(start);
                Socket _ = send(start)) {
            TestGateway.await("both are charged", () -> api.gauge("tailwatch.request.bytes") >= 100_000);
            finishing.getOutputStream().write("\r\n\r\n".getBytes(UTF_8));
            assertThat(restOf(finishing)).contains(" 200 OK");
        }
        TestGateway.await("both are refunded", () -> api.gauge("tailwatch.request.bytes") == 0);
    }
}
