package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's nginx configuration, without TLS, before three servers that answer as they are told. */
@Timeout(60)
class LoadBalancerTest {
    private static final int HANG_UP = 0;
    private static final List<String> HOSTS = List.of("alpha", "bravo", "charlie");

    @TempDir
    private Path folder;

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> bodies = new CopyOnWriteArrayList<>();

    /** What becomes of the next requests, whichever server gets them. After these, 200. */
    private final List<Integer> statuses = new CopyOnWriteArrayList<>();

    private Process nginx;

    @BeforeEach
    void start() throws IOException, InterruptedException {
        Optional<Path> program = Stream.of((System.getenv("PATH") + ":/usr/sbin").split(File.pathSeparator))
                .map(place -> Path.of(place, "nginx"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "nginx is installed");
        String text = Files.readString(Path.of("../docs/load-balancer.md"))
                .replaceAll("(?s).*```nginx\n(.*?)```.*", "$1")
                .replaceAll("(?m)^ *((proxy_)?ssl_|worker_).*", "")
                .replace("https://", "http://")
                .replace("rate=1000r/s", "rate=1r/m")
                .replace(" burst=60000", "")
                .replace("worker_connections 18000", "worker_connections 64")
                .replaceAll("listen .*", "listen unix:" + folder.resolve("socket") + ";")
                .replace(
                        "/var/log/nginx/tailwatch.log",
                        folder.resolve("access.log").toString());
        for (String kind : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
            text = text.replace("http {", "http { %s_temp_path %s;".formatted(kind, folder.resolve(kind)));
        }
        for (String host : HOSTS) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/", this::answer);
            server.start();
            servers.add(server);
            text = text.replace(
                    host + ":7400", "127.0.0.1:" + server.getAddress().getPort());
        }
        Path file = Files.writeString(
                folder.resolve("nginx.conf"),
                "daemon off; master_process off; pid %s; error_log stderr;\n%s".formatted(folder.resolve("pid"), text));
        nginx = new ProcessBuilder(program.get().toString(), "-e", "stderr", "-c", file.toString())
                .redirectError(folder.resolve("errors").toFile())
                .start();
        while (!Files.exists(folder.resolve("pid"))) {
            assertThat(nginx.isAlive())
                    .as(Files.readString(folder.resolve("errors")))
                    .isTrue();
            Thread.sleep(10);
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        if (nginx != null) {
            nginx.destroyForcibly().waitFor();
        }
        servers.forEach(server -> server.stop(0));
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            int status = statuses.isEmpty() ? 200 : statuses.removeFirst();
            if (status != HANG_UP) {
                exchange.sendResponseHeaders(status, -1);
            }
        }
    }

    private int send(String request, String... headers) throws IOException {
        try (var socket = SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve("socket")))) {
            String text = request + " HTTP/1.0\r\nHost: site\r\n"
                    + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining())
                    + "Content-Length: 4\r\n\r\nbody";
            socket.write(StandardCharsets.UTF_8.encode(text));
            String reply = new String(Channels.newInputStream(socket).readAllBytes(), StandardCharsets.UTF_8);
            return Integer.parseInt(reply.substring(9, 12));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/positions", "POST /v1/queries", "PUT /v1/queries/7", "DELETE /v1/queries/7"})
    void aWriteThatAServerHasReadIsInDoubtAndIsNotRepeated(String request) throws IOException {
        statuses.addAll(List.of(HANG_UP, 503, 503));
        assertThat(send(request)).isEqualTo(504);
        assertThat(bodies).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/positions", "PUT /v1/queries/7", "GET /v1/queries/7", "GET /v1/positions"})
    void aRequestGoesPastAServerThatIsDown(String request) throws IOException {
        servers.getFirst().stop(0);
        for (String _ : HOSTS) {
            assertThat(send(request)).isEqualTo(200);
        }
        assertThat(bodies).containsExactly("body", "body", "body");
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/positions", "POST /v1/queries", "PUT /v1/queries/7"})
    void aWriteGoesPastAServerWithoutAMajority(String request) throws IOException {
        statuses.add(503);
        assertThat(send(request)).isEqualTo(200);
        assertThat(bodies).containsExactly("body", "body");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /v1/vehicles/5/path", "GET /v1/positions", "PUT /v1/queries/7"})
    void otherRequestsThatEveryServerRefusesTakeNoneFromPositions(String request) throws IOException {
        statuses.addAll(Collections.nCopies(20, 503));
        for (String _ : HOSTS) {
            assertThat(send(request)).isEqualTo(503);
        }
        statuses.clear();
        assertThat(send("POST /v1/positions")).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "text/event-stream, no-cache, Sec-Fetch-Mode: cors, 200",
        "text/event-stream, no-cache, Origin: http://app, 200",
        "text/event-stream, no-cache, User-Agent: curl, 502",
        "text/event-stream, max-age=0, Sec-Fetch-Mode: cors, 502",
        "*/*, no-cache, Sec-Fetch-Mode: cors, 502"
    })
    void onlyAnEventSourceGetsAnEmptyStreamWhenNoServerAnswers(String accept, String cache, String other, int status)
            throws IOException {
        servers.forEach(server -> server.stop(0));
        assertThat(send("GET /v1/queries/7/results", "Accept: " + accept, "Cache-Control: " + cache, other))
                .isEqualTo(status);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/positions", "PUT /v1/queries/7"})
    void aServerThatHasJustRefusedIsUsedWhenNoOtherIsLeft(String request) throws IOException {
        statuses.addAll(Collections.nCopies(HOSTS.size(), 503));
        send("POST /v1/positions");
        statuses.add(503);

        assertThat(send(request)).isEqualTo(200);
        statuses.add(HANG_UP);
        assertThat(send(request)).isEqualTo(504);
    }

    @Test
    void anEventSourceThatFindsTheQueueFullIsToldToTryAgain() throws IOException {
        send("GET /v1/queries/7/results");
        assertThat(send(
                        "GET /v1/queries/7/results",
                        "Accept: text/event-stream",
                        "Cache-Control: no-cache",
                        "Sec-Fetch-Mode: cors"))
                .isEqualTo(200);
        assertThat(bodies).hasSize(1);
    }

    @Test
    void noLogHasAPhonesToken() throws IOException {
        statuses.add(HANG_UP);
        send("GET /v1/queries/7/results?access_token=secret");
        assertThat(Files.readString(folder.resolve("errors"))).doesNotContain("secret");
    }
}
