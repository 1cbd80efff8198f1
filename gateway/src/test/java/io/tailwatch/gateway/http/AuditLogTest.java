package io.tailwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.Tokens.Right;
import io.tailwatch.model.Schedule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

    @TempDir
    Path folder;

    private static List<String> lines(Path audit) {
        try (Stream<Path> files = Files.isDirectory(audit) ? Files.list(audit) : Stream.empty()) {
            StringBuilder all = new StringBuilder();
            for (Path file : files.sorted().toList()) {
                all.append(Files.readString(file));
            }
            return all.toString().lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void saysWhoDidWhatAndHoldsNoSecret() {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String[] asBackend = {"Authorization", "Bearer " + tokens.secretFor(Right.QUERY)};
        try (TestGateway api =
                new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            api.send("PUT", "/v1/queries/7", "{'rider':5,'feed':'a\\nb'}", asBackend);
            String phone = api.send("POST", "/v1/queries/7/token", "", asBackend)
                    .json()
                    .get("token")
                    .asText();
            api.stream("/v1/queries/7/results?from=0&access_token=" + phone).close();
            api.get("/v1/vehicles/9/path", asBackend);
            api.get("/v1/vehicles/9/path", "Authorization", "Bearer " + tokens.secretFor(Right.VEHICLES));
            api.get("/v1/vehicles/9/path");
            api.send("DELETE", "/v1/queries/7", "", asBackend);

            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() >= 6);
            assertThat(lines(api.parts.auditFolder()))
                    .map(line -> line.replaceAll(
                                    "\"format\":1,\"time\":\"20[^\"]+\",|\"address\":\"127.0.0.1:\\d+\",", "")
                            .replace('"', '\''))
                    .containsExactly(
                            "{'token':'query','request':'PUT /v1/queries/7','status':200,'queries':[{'query':7,'rider':5,'feed':'a\\nb'}]}",
                            "{'token':'query','request':'POST /v1/queries/7/token','status':200,'queries':[{'query':7,'rider':5,'feed':'a\\nb'}]}",
                            "{'token':'query','token_for_query':'7','request':'GET /v1/queries/7/results','parameters':{'from':'0'}}",
                            "{'token':'query','request':'GET /v1/vehicles/9/path','status':403}",
                            "{'token':'vehicles','request':'GET /v1/vehicles/9/path','status':200}",
                            "{'token':'query','request':'DELETE /v1/queries/7','status':200}");
        }
    }

    @Test
    void aFolderThatCannotBeWrittenIsCountedAndStopsNoRequest() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            api.send("PUT", "/v1/queries/7", "{'rider':5}").assertJson("{'query':7,'first_tick':0}");
            TestGateway.await(
                    "it is counted",
                    () -> api.parts
                                    .registry()
                                    .get("tailwatch.audit.failures")
                                    .counter()
                                    .count()
                            == 1);
        }
    }

    @Test
    void linesGoAfterThirtyDaysEvenOnAnIdleServer() throws IOException {
        AuditFiles files = new AuditFiles(folder, 100);
        files.append(START, "old".getBytes(UTF_8));
        files.append(START.plus(Duration.ofDays(2)), "new".getBytes(UTF_8));
        files.flush(START.plus(Duration.ofDays(29)));
        assertThat(lines(folder)).containsExactly("old", "new");
        files.flush(START.plus(Duration.ofDays(30)));
        assertThat(lines(folder)).containsExactly("new");
    }

    @Test
    void theOldestLinesMakeRoomForTheNewest() throws IOException {
        AuditFiles files = new AuditFiles(folder, 100);
        for (int line = 1000; line < 3000; line++) {
            files.append(START.plusMillis(line), Integer.toString(line).getBytes(UTF_8));
        }
        files.close();
        assertThat(lines(folder)).hasSize(AuditFiles.FULL_FILES * 20).endsWith("2999");
    }
}
