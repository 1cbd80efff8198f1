package io.tailwatch.gateway.http.access;

import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.Gateway;
import io.tailwatch.gateway.http.OpenApi;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.tokens.TokenFile;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityTest {
    @TempDir
    Path folder;

    @Test
    void overTlsEveryOperationNeedsTheRightThatTheOpenApiDocumentNames() throws Exception {
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"));
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        try (TestGateway api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, tokens, trusting(keys))) {
            OpenApi.DOCUMENT
                    .get("paths")
                    .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                        if (operation.has("responses")) {
                            // With nonsense for parameters and body, a request that is let in changes nothing.
                            String target = path.replaceAll("\\{\\w+}", "x")
                                            .replaceFirst("(queries|vehicles)/x", "$0" + "x".repeat(Names.MAX_CHARS))
                                    + (method.equals("get") && path.matches(".*/(positions|results)") ? "?from=x" : "")
                                    + (path.equals("/v1/log/queries") ? "?since=x" : "");
                            checkRights(
                                    api, tokens, method.toUpperCase(Locale.ROOT), target, operation.path("security"));
                        }
                    }));
        }
    }

    @Test
    void connectionsCountTowardsTheLimitBeforeTheirHandshake() throws Exception {
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"));
        try (TestGateway api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, null, trusting(keys))) {
            api.get("/healthz");
            List<Socket> silent = new ArrayList<>();
            while (silent.size() <= TestGateway.MAX_CONNECTIONS) {
                silent.add(new Socket(
                        InetAddress.getLoopbackAddress(), api.parts.self().httpPort()));
            }
            // Well before the handshake's own time limit.
            silent.getFirst().setSoTimeout(5000);
            assertThat(silent.getFirst().getInputStream().read()).isEqualTo(-1);
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void theClientGoesOnFromOneServerThatItDoesNotTrust() throws Exception {
        Path other = Files.createDirectory(folder.resolve("other"));
        Member member = new Member(0, "127.0.0.1", 0, 0);
        Keys strange = CertificateAuthority.create(other, "other")
                .issue(member, other.resolve("0.pem"), other.resolve("0.key"));
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(member, folder.resolve("0.pem"), folder.resolve("0.key"));
        try (var bad = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, strange, null, trusting(strange));
                var good = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, null, trusting(keys));
                var client = new TailwatchClient(
                        ClientOptions.of(List.of(bad.uri(""), good.uri(""))).withCredentials(keys.caCert(), null))) {
            for (int turn = 0; turn < 2; turn++) {
                assertThat(client.request("GET", "/v1/queries/version", null).has("version"))
                        .isTrue();
            }
            good.cluster.book.fix(6);
            try (var exporter = new TailwatchClient(
                            ClientOptions.of(List.of(bad.uri(""), good.uri(""))).withCredentials(keys.caCert(), null));
                    var export = exporter.export(6, 6)) {
                assertThat(export.next().tick()).isEqualTo(6);
            }
        }
    }

    @Test
    void theClientTrustsEveryCertificateInItsFile() throws Exception {
        Path other = Files.createDirectory(folder.resolve("other"));
        Member member = new Member(0, "127.0.0.1", 0, 0);
        Keys retired =
                CertificateAuthority.create(other, "old").issue(member, other.resolve("0.pem"), other.resolve("0.key"));
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(member, folder.resolve("0.pem"), folder.resolve("0.key"));
        Path both = Files.writeString(
                folder.resolve("both.pem"), Files.readString(retired.caCert()) + Files.readString(keys.caCert()));
        try (TestGateway api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, null, trusting(keys))) {
            ClientOptions options = ClientOptions.of(List.of(api.uri("")));
            try (TailwatchClient right = new TailwatchClient(options.withCredentials(both, null));
                    TailwatchClient wrong = new TailwatchClient(options.withCredentials(retired.caCert(), null))) {
                assertThat(right.isReady(api.uri(""))).isTrue();
                assertThatThrownBy(wrong::status).hasMessageContaining("not trusted");
            }
        }
    }

    private static void checkRights(TestGateway api, Tokens tokens, String method, String target, JsonNode security) {
        if (security.isArray() && security.isEmpty()) {
            assertThat(api.send(method, target, "").status()).isEqualTo(200);
            return;
        }
        String secret = secretFor(tokens, Tokens.Right.values());
        api.send(method, target, "").assertRefused(401, "needs a token");
        api.send(method, target, "", "Authorization", "Bearer " + secret + "x").assertRefused(401, "not one of");
        api.send(method, target, "", "Authorization", "Bearer " + secret.substring(0, 20))
                .assertRefused(401, "not one of");
        String needed = security.at("/1/token/0").asText();
        for (Tokens.Right right : Tokens.Right.values()) {
            TestGateway.Reply reply =
                    api.send(method, target, "", "Authorization", "bearer " + secretFor(tokens, right));
            if (method.equals("POST") && target.startsWith("/v1/log/")) {
                reply.assertRefused(403, "only another cluster's server");
            } else if (needed.isEmpty()
                    || security.findValues("token").toString().contains(right.label())) {
                assertThat(reply.status()).as(target).isIn(200, 204, 400);
            } else {
                reply.assertRefused(403, needed);
            }
        }
        String forOneQuery = new QueryTokens(tokens, "test")
                .issue(tokens.tokens().getLast(), new QueryTokens.Grant("7", "5", 0, 1, 1000, null, true));
        TestGateway.Reply reply = api.send(method, target, "", "Authorization", "Bearer " + forOneQuery);
        if (security.at("/2").has("queryToken")) {
            assertThat(reply.status()).as(target).isIn(204, 400);
        } else {
            reply.assertRefused(403, "a token for one query");
        }
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutKeysAndTokens() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            // The check comes before any socket is opened, and this port cannot be bound in any case.
            Member exposed = new Member(0, "0.0.0.0", 70_000, 1);
            Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
            Keys keys = CertificateAuthority.create(folder, "test")
                    .issue(api.parts.self(), folder.resolve("0.pem"), folder.resolve("0.key"));
            for (GatewayParts parts : List.of(
                    api.parts(exposed, api.cluster, TestGateway.TWO_ROADS, null, tokens),
                    api.parts(exposed, api.cluster, TestGateway.TWO_ROADS, keys, null))) {
                assertThatThrownBy(() -> Gateway.start(parts)).hasMessageContaining("needs keys and tokens");
            }
        }
    }

    @Test
    void withoutTokensNoOtherSitesPageIsServed() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            String batch = "{'tick':1,'positions':[{'vehicle':5,'edge':17,'offset_m':1}]}";
            for (String origin : List.of("https://elsewhere.example", "null", "http://127.0.0.1:1")) {
                api.send("POST", "/v1/positions", batch, "Origin", origin).assertRefused(403, "another site");
                api.send("POST", "/v1/queries", "[{'query':1,'rider':5}]", "Origin", origin)
                        .assertRefused(403, "another site");
            }
            api.get("/v1/feeds/a/results", "Sec-Fetch-Site", "cross-site").assertRefused(403, "another site");
            assertThat(api.cluster.saved).isEmpty();
            assertThat(api.cluster.book.find(1)).isEmpty();

            assertThat(api.send(
                                    "POST",
                                    "/v1/positions",
                                    batch,
                                    "Origin",
                                    api.uri("").toString())
                            .status())
                    .isEqualTo(200);
            assertThat(api.get("/healthz", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Mode", "navigate")
                            .status())
                    .as("a link")
                    .isEqualTo(200);
        }
    }

    @Test
    void withoutTokensOnlyThisMachinesNamesAreServed() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            for (String host : List.of("elsewhere.example", "127.0.0.1.example:80", "localhost.example")) {
                assertThat(pathAskedOf(api, host)).startsWith("HTTP/1.1 403").contains("Host");
            }
            for (String host : List.of("localhost:9000", "LOCALHOST", "127.0.0.1:1", "[::1]:8080")) {
                assertThat(pathAskedOf(api, host)).startsWith("HTTP/1.1 200");
            }
        }
    }

    private static String pathAskedOf(TestGateway api, String host) throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), api.parts.self().httpPort())) {
            String request = "GET /v1/vehicles/5/path HTTP/1.1\r\nConnection: close\r\nHost: " + host + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void theTokensFileIsPrivateAndChecked() throws IOException {
        Path file = folder.resolve("tokens.json");
        Tokens tokens = Tokens.create(file);
        assertThat(Tokens.read(file)).isEqualTo(tokens);
        assertThat(tokens.toString()).doesNotContain(secretFor(tokens));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> Tokens.create(file)).isInstanceOf(BadInputException.class);

        Files.writeString(file, "{\"format\":1,\"tokens\":[{\"name\":\"weak\",\"secret\":\"abc\",\"rights\":[]}]}");
        assertThatThrownBy(() -> Tokens.read(file)).hasMessageContaining("token 'weak' needs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "blank", "unreadable"})
    void aFileThatIsAwayForLongerThanAReplacementTakesOpensNothing(String how) throws IOException {
        Path file = folder.resolve("tokens.json");
        Tokens first = Tokens.create(file);
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        TokenFile tokens = new TokenFile(file, first, time.newLoop("tokens"), time::nanos);
        Files.delete(file);
        switch (how) {
            case "blank" -> Files.writeString(file, "\n");
            case "unreadable" -> Files.createDirectory(file);
            default -> {}
        }

        time.advance(Duration.ofSeconds(2));
        assertThat(tokens.get()).isEqualTo(first);
        assertThat(tokens.outage()).isEmpty();
        time.advance(Duration.ofSeconds(2));
        assertThat(tokens.outage().orElseThrow()).contains("tokens.json", "accepts no token");
        assertThat(tokens.problem()).isEqualTo(tokens.outage());

        Files.deleteIfExists(file);
        Tokens second = Tokens.create(file);
        time.advance(Duration.ofSeconds(1));
        assertThat(tokens.get()).isEqualTo(second).isNotEqualTo(first);
        assertThat(tokens.problem()).isEmpty();
    }

    @Test
    void aServerThatCannotTellWhichTokensHoldRefusesThemEndsTheirStreamsAndIsUnready() throws IOException {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String[] asBackend = {"Authorization", "Bearer " + secretFor(tokens, Tokens.Right.QUERY)};
        try (TestGateway api =
                        new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
                Socket stream = api.sendRaw("GET /v1/feeds/a/results", new byte[0], 1, String.join(": ", asBackend))) {
            assertThat(stream.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");

            api.tokensOutage = "tokens.json is blank";

            api.get("/v1/queries", asBackend).assertRefused(503, "tokens.json is blank");
            api.get("/readyz").assertRefused(503, "tokens.json is blank");
            assertThat(stream.getInputStream().readAllBytes()).asString().doesNotContain("data:");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tw_%s-of-the-same-length", "tw_%s0", "{%s", "DISABLED:tw_%s", "old tw_%s", "tw_%s off"})
    void secretsThatWereAllReplacedAreGoneEvenIfTheEditBrokeTheFile(String replacement) throws IOException {
        Path file = folder.resolve("tokens.json");
        Tokens first = Tokens.create(file);
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        TokenFile tokens = new TokenFile(file, first, time.newLoop("tokens"), time::nanos);

        String edited = Files.readString(file).replaceAll("tw_([\\w-]+)", replacement.formatted("$1"));
        for (int save = 1; save <= 6; save++) {
            Files.writeString(file, edited + ",".repeat(save));
            time.advance(Duration.ofMillis(250));
        }

        assertThat(tokens.get().tokens()).isEmpty();
        assertThat(tokens.outage().orElseThrow()).contains("line");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void aTokensFileMayBeSavedWithAByteOrderMark(Charset encoding) throws IOException {
        Path file = folder.resolve("tokens.json");
        Tokens first = Tokens.create(file);
        Files.write(file, ("\uFEFF" + Files.readString(file)).getBytes(encoding));
        assertThat(Tokens.read(file)).isEqualTo(first);
    }

    @Test
    void aTokenThatWasRemovedIsGoneEvenIfTheEditBrokeTheFile() throws IOException {
        Path file = folder.resolve("tokens.json");
        Tokens first = Tokens.create(file);
        String whole = Files.readString(file);
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        TokenFile tokens = new TokenFile(file, first, time.newLoop("tokens"), time::nanos);
        String removed = secretFor(first, Tokens.Right.QUERY);
        String unquoted = secretFor(first, Tokens.Right.ADMIN);

        Files.writeString(file, whole.substring(0, whole.length() / 2));
        time.advance(Duration.ofSeconds(1));
        assertThat(tokens.get()).as("while it may be half written").isEqualTo(first);
        Files.writeString(file, whole.replace(removed, "").replace('"' + unquoted + '"', unquoted));
        time.advance(Duration.ofSeconds(2));

        assertThat(tokens.get().find(removed)).isEmpty();
        assertThat(tokens.get().tokens()).hasSize(first.tokens().size() - 1);
        assertThat(tokens.problem().orElseThrow())
                .contains("tokens.json", "line")
                .doesNotContain(unquoted.substring(0, 8));
        Files.writeString(file, whole);
        time.advance(Duration.ofSeconds(1));
        assertThat(tokens.problem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"// %s", "# %s", "/*\n%s\n*/", "<!-- %s -->"})
    void aTokenThatIsCommentedOutIsGoneEvenIfItWasTheLast(String comment) throws IOException {
        String kept = "{\"name\":\"a\",\"secret\":\"0123#4567//89abcdef\",\"rights\":[]},";
        String gone = "{\"name\":\"b\",\"secret\":\"fedcba9876543210\",\"rights\":[]}";
        String layout = "{\"format\":2,\"tokens\":[\n%s\n%s\n]}";
        Path file = Files.writeString(folder.resolve("tokens.json"), layout.formatted(kept, gone));
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        TokenFile tokens = new TokenFile(file, Tokens.read(file), time.newLoop("tokens"), time::nanos);

        Files.writeString(file, layout.formatted(kept, comment.formatted(gone)));
        time.advance(Duration.ofSeconds(2));
        assertThat(tokens.get().tokens()).map(Tokens.Token::name).containsExactly("a");
        Files.writeString(file, layout.formatted(comment.formatted(kept), comment.formatted(gone)));
        time.advance(Duration.ofSeconds(2));
        assertThat(tokens.get().tokens()).isEmpty();
    }

    @Test
    void inTheFirstReleasesFileOnlyTheTokenWithEveryRightStillReadsPathsAndNoneExports() throws IOException {
        Path file = Files.writeString(folder.resolve("tokens.json"), """
                {"format":1,"tokens":[{"name":"query","secret":"0123456789abcdef","rights":["query"]},
                {"name":"all","secret":"fedcba9876543210","rights":["positions","query","admin"]}]}""");
        assertThat(Tokens.read(file).tokens())
                .map(Tokens.Token::rights)
                .containsExactly(
                        List.of(Tokens.Right.QUERY),
                        List.of(Tokens.Right.POSITIONS, Tokens.Right.QUERY, Tokens.Right.ADMIN, Tokens.Right.VEHICLES));
    }

    /** Written by 55da99f. */
    @Test
    void inAFileOfFormat2EveryTokenKeepsItsSecretAndItsRights() throws IOException {
        Path file = Path.of("src/test/resources/gateway/tokens-2.json");
        Tokens tokens = Tokens.read(file);
        assertThat(tokens.tokens())
                .hasSize(6)
                .allMatch(token -> tokens.find(token.secret()).isPresent());
        assertThat(Json.MAPPER.readTree(Json.write(tokens)).get("tokens"))
                .isEqualTo(Json.MAPPER.readTree(file.toFile()).get("tokens"));
    }

    static HttpClient.Builder trusting(Keys keys) throws Exception {
        var trust = new PemTrustOptions()
                .addCertValue(io.vertx.core.buffer.Buffer.buffer(Files.readAllBytes(keys.caCert())));
        SSLContext tls = SSLContext.getInstance("TLS");
        io.vertx.core.Vertx vertx = io.vertx.core.Vertx.vertx();
        tls.init(null, trust.getTrustManagerFactory(vertx).getTrustManagers(), null);
        vertx.close().await();
        return HttpClient.newBuilder().sslContext(tls);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'format':2,'tokens':[]}",
                "{'tokens':[ ]}",
                "{'format':2,'tokens':[\n],}",
                "{'format':2,'tokens':[null]}",
                "[]\n"
            })
    void anEmptiedListRevokesEveryTokenEvenIfTheFileHasAMistake(String emptied) throws IOException {
        Path file = folder.resolve("tokens.json");
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        TokenFile tokens = new TokenFile(file, Tokens.create(file), time.newLoop("tokens"), time::nanos);

        Files.writeString(file, emptied.replace('\'', '"'));
        time.advance(Duration.ofSeconds(2));

        assertThat(tokens.get().tokens()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"api.example", "127.0.0.1"})
    void aPublicCertificateGoesToThoseWhoCallItsName(String name) throws Exception {
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"));
        try (TestGateway api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, null, trusting(keys))) {
            Keys outside = CertificateAuthority.create(folder.resolve("public"), "public")
                    .issue(
                            new Member(0, name, 0, 0),
                            folder.resolve(KeyFiles.HTTPS_CERT),
                            folder.resolve(KeyFiles.HTTPS_KEY));
            api.parts.keys().reread();

            shakeHands(api, outside, "api.example");
            shakeHands(api, name.equals("127.0.0.1") ? outside : keys, "other.example");

            Files.delete(outside.cert());
            Files.delete(outside.key());
            api.parts.keys().reread();
            shakeHands(api, keys, "api.example");
        }
    }

    @Test
    void aPublicCertificateGoesByTheHostThatClientsCallAndFollowsItsChain() throws Exception {
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"));
        try (TestGateway api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, keys, null, trusting(keys))) {
            Member behindNat = new Member(0, "192.0.2.7", api.parts.self().httpPort(), 1);
            api.cluster.members.set(0, behindNat);
            Keys outside = CertificateAuthority.create(folder.resolve("public"), "public")
                    .issue(behindNat, folder.resolve(KeyFiles.HTTPS_CERT), folder.resolve(KeyFiles.HTTPS_KEY));
            api.parts.keys().reread();
            int links = shakeHands(api, outside, "other.example");

            Files.write(outside.cert(), Files.readAllBytes(outside.caCert()), StandardOpenOption.APPEND);
            api.parts.keys().reread();

            assertThat(shakeHands(api, outside, "other.example")).isEqualTo(links + 1);
        }
    }

    /** Fails unless the certificate that comes for the name is from that authority. Gives the length of its chain. */
    private static int shakeHands(TestGateway api, Keys trusted, String name) throws Exception {
        try (HttpClient client = trusting(trusted).build();
                SSLSocket socket = (SSLSocket) client.sslContext()
                        .getSocketFactory()
                        .createSocket("127.0.0.1", api.parts.self().httpPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(name)));
            socket.setSSLParameters(parameters);
            socket.startHandshake();
            return socket.getSession().getPeerCertificates().length;
        }
    }
}
