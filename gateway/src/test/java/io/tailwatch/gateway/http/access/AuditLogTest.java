package io.tailwatch.gateway.http.access;

import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.Counter;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.UrlPaths;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.leader.DiskWatch;
import io.tailwatch.model.Names;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.DiskRoom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuditLogTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final Comparator<Path> BY_KIND_AND_AGE = Comparator.comparing(
                    (Path file) -> file.toString().replaceFirst(".*Z", ""))
            .thenComparing(Comparator.naturalOrder());

    @TempDir
    Path folder;

    private static List<String> lines(Path audit) {
        try (Stream<Path> files = Files.isDirectory(audit) ? Files.list(audit) : Stream.empty()) {
            StringBuilder all = new StringBuilder();
            for (Path file : files.sorted(BY_KIND_AND_AGE).toList()) {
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
        String[] asBackend = {"Authorization", "Bearer " + secretFor(tokens, Right.QUERY)};
        try (TestGateway api =
                new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            api.cluster.now = START.toEpochMilli();
            api.send("PUT", "/v1/queries/7", "{'rider':5,'feed':'a\\nb'}", asBackend);
            String phone = api.send("POST", "/v1/queries/7/token", "", asBackend)
                    .json()
                    .get("token")
                    .asText();
            api.stream("/v1/queries/7/results?from=0&access_token=" + phone).close();
            api.get("/v1/vehicles/9/path", asBackend);
            api.get("/v1/vehicles/9/path", "Authorization", "Bearer " + secretFor(tokens, Right.VEHICLES));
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
                            "{'token':'query','request':'DELETE /v1/queries/7','status':200}",
                            "{'token':'vehicles','request':'GET /v1/vehicles/9/path','status':200}",
                            "{'token':'query','token_for_query':'7','request':'GET /v1/queries/7/results','parameters':{'from':'0'}}",
                            "{'token':'query','request':'GET /v1/vehicles/9/path','status':403}");
            assertThat(api.parts.auditFolder().toFile().list())
                    .extracting(name -> name.replaceFirst(".*Z", ""))
                    .containsOnly(".jsonl", ".phones.jsonl", ".refused.jsonl");
        }
    }

    @Test
    void aNameStaysTextInOneLineBesideItsNumber() {
        String name = "a/token\"}\n{";
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.send("PUT", "/v1/queries/" + UrlPaths.encoded(name), "{'rider':'Zoë'}");

            TestGateway.await(
                    "it is flushed", () -> !lines(api.parts.auditFolder()).isEmpty());
            assertThat(lines(api.parts.auditFolder())).singleElement().satisfies(text -> {
                JsonNode line = Json.read(text.getBytes(UTF_8), JsonNode.class);
                assertThat(line.get("request").asText()).isEqualTo("PUT /v1/queries/" + Names.number(name));
                assertThat(line.findValuesAsText("query_name")).containsExactly(name, name);
                assertThat(line.at("/queries/0/rider_name").asText()).isEqualTo("Zoë");
            });
        }
    }

    @Test
    void changesAreListedOnceHoweverOftenTheyAreRepeated() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            String start = "[{'query':7,'rider':5,'as_of':1000000001}]";
            String end = "[{'query':7,'end':true,'as_of':1000000002}]";
            for (String changes : List.of(start, start, end, end)) {
                api.send("POST", "/v1/changes", changes);
            }

            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == 4);
            assertThat(lines(api.parts.auditFolder()))
                    .map(line -> line.replaceAll(".*\"status\":200,?|\"|}$", ""))
                    .containsExactly(
                            "queries:[{query:7,rider:5,feed:default}]", "", "queries:[{query:7,feed:default}]", "");
        }
    }

    @Test
    void aLineHasTheValuesThatWereActedOnHoweverTheyWereSpelt() {
        String zeros = "0".repeat(600);
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.get("/v1/vehicles/%39%38/path");
            api.get("/v1/queries/98?added_version=" + zeros + "3");
            api.get("/v1/queries/98?added_version=3.0e0");
            api.get("/v1/queries/history?FROM=" + zeros + "12");
            api.get("/v1/feeds/00%37/queries");

            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == 5);
            assertThat(lines(api.parts.auditFolder()))
                    .map(line -> line.replaceAll(".*\"request\":|,\"status\".*|\"", ""))
                    .containsExactlyInAnyOrder(
                            "GET /v1/vehicles/98/path",
                            "GET /v1/queries/98,parameters:{added_version:3}",
                            "GET /v1/queries/98,parameters:{added_version:3}",
                            "GET /v1/queries/history,parameters:{from:12}",
                            "GET /v1/feeds/007/queries");
        }
    }

    @Test
    void positionsLeaveALineOnlyIfTheyDifferFromTheSavedOnes() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            String position = "{'tick':1,'positions':[{'vehicle':%d,'edge':17,'offset_m':%d}]}";
            api.send("POST", "/v1/positions", position.formatted(4, 1));
            api.send("POST", "/v1/positions", position.formatted(5, 1));
            api.send("POST", "/v1/positions", position.formatted(5, 2));

            TestGateway.await(
                    "it is flushed", () -> !lines(api.parts.auditFolder()).isEmpty());
            assertThat(lines(api.parts.auditFolder()))
                    .singleElement()
                    .asString()
                    .contains("POST /v1/positions")
                    .endsWith("\"conflicts\":{\"answered\":1,\"withheld\":0,\"vehicles\":[5]}}");
        }
    }

    @Test
    void eachTokenThatReadsNoPlacesHasItsOwnRationOfConflicts() {
        Tokens.Token van = Tokens.Token.generate("van", List.of(Right.POSITIONS));
        Tokens.Token sameHashCode = Tokens.Token.generate("vc0", List.of(Right.POSITIONS));
        Tokens.Token renewed = Tokens.Token.generate("van", List.of(Right.POSITIONS));
        Tokens.Token desk = Tokens.Token.generate("desk", List.of(Right.POSITIONS, Right.VEHICLES));
        Tokens tokens = Tokens.create(folder.resolve("tokens.json")).with(List.of(van, sameHashCode, renewed, desk));
        try (TestGateway api =
                new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            for (Tokens.Token token : tokens.tokens()) {
                String position = "{'tick':1,'positions':[{'vehicle':4,'edge':17,'offset_m':1}]}";
                api.send("POST", "/v1/positions", position, "Authorization", "Bearer " + token.secret());
            }

            List<Long> senders = api.cluster.senders;
            assertThat(List.of(senders.get(0), senders.get(1), senders.get(3))).doesNotHaveDuplicates();
            assertThat(senders).endsWith(senders.getFirst(), PositionLog.TRUSTED);
        }
    }

    @Test
    void anEventSourceThatIsToldToTryLaterHasStartedNoStream() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.cluster.majority = false;
            String[] browser = {"Accept: text/event-stream", "Cache-Control: no-cache", "Sec-Fetch-Mode: cors"};
            try (Socket socket = api.sendRaw("GET /v1/queries/7/results", new byte[0], 1, browser)) {
                assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 200");
            }

            TestGateway.await(
                    "it is flushed", () -> !lines(api.parts.auditFolder()).isEmpty());
            assertThat(lines(api.parts.auditFolder()))
                    .singleElement()
                    .asString()
                    .contains("\"status\":503");
        }
    }

    @Test
    void aBadEscapeIsRefusedBeforeAnythingIsDoneAndIsNotQuoted() throws IOException {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        byte[] member = "{\"id\":9,\"host\":\"localhost\",\"http_port\":1,\"peer_port\":2}".getBytes(UTF_8);
        try (TestGateway api =
                new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            for (String request : List.of(
                    "POST /v1/members?%",
                    "GET /v1/status?access_token=hush&%",
                    "GET /v1/queries/7/results?access_token=hush%zz",
                    "GET /v1/queries/%/results?access_token=hush")) {
                String token = (request.contains("hush") ? "Other" : "Authorization") + ": Bearer "
                        + secretFor(tokens, Right.ADMIN);
                try (Socket socket = api.sendRaw(
                        request, request.startsWith("POST") ? member : new byte[0], 1, token, "Connection: close")) {
                    assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                            .startsWith("HTTP/1.1 400")
                            .contains("malformed")
                            .doesNotContain("hush");
                }
            }
            assertThat(api.cluster.members).hasSize(1);
        }
    }

    @Test
    void aRefusedBatchsLineListsNoQueries() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.send("PUT", "/v1/queries/7", "{'rider':5}");
            api.send("POST", "/v1/queries", "[{'query':7,'rider':6}]").assertRefused(409, "query 7");
            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == 2);
            assertThat(lines(api.parts.auditFolder())).anyMatch(line -> line.endsWith("\"status\":409}"));
        }
    }

    @Test
    void aRepeatedBatchsLineListsOnlyWhatItStarted() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.send("POST", "/v1/queries", "[{'query':7,'rider':5}]");
            api.send("POST", "/v1/queries", "[{'query':7,'rider':5},{'query':8,'rider':6}]");
            api.send("POST", "/v1/queries", "[{'query':7,'rider':5},{'query':8,'rider':6}]");
            api.send("DELETE", "/v1/queries/7", "");
            api.send("POST", "/v1/queries", "[{'query':7,'rider':5},{'query':8,'rider':6}]");
            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == 5);
            assertThat(lines(api.parts.auditFolder()))
                    .map(line -> line.replaceAll(".*\"status\":200|[^0-9]", ""))
                    .containsExactly("75", "86", "", "", "75");
        }
    }

    @Test
    void aFolderThatCannotBeWrittenIsCountedAndStopsNoRequest() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            api.send("PUT", "/v1/queries/7", "{'rider':5}").assertJson("{'query':7,'first_tick':0,'added_version':1}");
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
    void aLineThatFoundNoRoomIsWrittenOnceThereIsSome() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            api.get("/v1/queries/history");
            TestGateway.await(
                    "it has failed",
                    () -> api.parts
                                    .registry()
                                    .get("tailwatch.audit.failures")
                                    .counter()
                                    .count()
                            > 0);

            Files.delete(api.parts.auditFolder());

            TestGateway.await(
                    "it is written",
                    () -> lines(api.parts.auditFolder()).toString().contains("/v1/queries/history"));
        }
    }

    @Test
    void aLineIsInItsFileAtOnceSoThatACrashKeepsIt() throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        files.append("desk", START, "first".getBytes(UTF_8));
        files.append("desk", START, "second".getBytes(UTF_8));
        assertThat(lines(folder)).containsExactly("first", "second");
    }

    @Test
    void everyRequestHasALineOrIsCountedInAGap() throws IOException {
        int requests = HeldLines.MOST_BYTES / 400;
        String text = "x".repeat(Names.MAX_CHARS);
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            for (int i = 0; i < requests; i++) {
                assertThat(api.send("PUT", "/v1/queries/" + text, "{'rider':5}").status())
                        .isEqualTo(200);
            }
            Counter failures =
                    api.parts.registry().get("tailwatch.audit.failures").counter();
            TestGateway.await("all have failed", () -> failures.count() >= requests);

            Files.delete(api.parts.auditFolder());

            TestGateway.await(
                    "the gap is written",
                    () -> lines(api.parts.auditFolder()).stream()
                            .anyMatch(line -> line.contains("\"lost\"") && line.endsWith("}")));
            assertThat(lines(api.parts.auditFolder()).stream()
                            .mapToInt(line -> Json.read(line.getBytes(UTF_8), JsonNode.class)
                                    .path("lost")
                                    .asInt(1))
                            .sum())
                    .isEqualTo(requests);
        }
    }

    @Test
    void eachTokenHasLimitedRoomForSuchLinesAndEachIsWrittenOnce() {
        HeldLines held = new HeldLines();
        for (String writer : List.of("flood", "flood", "flood", "desk")) {
            held.add(writer, new byte[HeldLines.MOST_BYTES / 2]);
        }
        List<String> written = new ArrayList<>();

        held.offerTo((writer, _) -> writer.equals("desk") && written.add(writer));
        held.offerTo((writer, _) -> written.add(writer));
        held.add("flood", new byte[HeldLines.MOST_BYTES]);
        held.offerTo((writer, _) -> written.add(writer));

        assertThat(written).containsExactly("desk", "flood", "flood", "flood");
    }

    @Test
    void aStandbysPollsTakeNoRoomFromItsReadsAndOrders() {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.get("/v1/log");
            api.get("/v1/log");
            for (String confirms : List.of("null", "12")) {
                api.send(
                        "POST",
                        "/v1/log/successor",
                        "{'cluster':'a','successor':'b','urls':['http://b:1'],'confirms':" + confirms + "}");
            }
            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == 4);

            assertThat(api.parts.auditFolder().toFile().listFiles())
                    .extracting(file -> file.getName().replaceFirst(".*Z", "") + " "
                            + Files.readAllLines(file.toPath()).size())
                    .containsExactlyInAnyOrder(".jsonl 2", ".polls.jsonl 2");
        }
    }

    @Test
    void linesGoAfterThirtyDaysEvenOnAnIdleServer() throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        files.append("query", START, "old".getBytes(UTF_8));
        files.append("query", START.plus(Duration.ofDays(2)), "new".getBytes(UTF_8));
        files.flush(START.plus(Duration.ofDays(29)));
        assertThat(lines(folder)).containsExactly("old", "new");
        files.flush(START.plus(Duration.ofDays(30)));
        assertThat(lines(folder)).containsExactly("new");
    }

    @Test
    void theOldestLinesMakeRoomForTheNewest() throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        for (int line = 1000; line < 3000; line++) {
            files.append("query", START.plusMillis(line), Integer.toString(line).getBytes(UTF_8));
        }
        files.close();
        assertThat(lines(folder)).hasSize(AuditFiles.FULL_FILES * 20).endsWith("2999");
    }

    @Test
    void refusalsAndPhonesHaveFilesOfTheirOwnThatPushOutNoOthers() throws IOException {
        AuditFiles done = new AuditFiles(folder, ".jsonl", 100);
        AuditFiles refused = new AuditFiles(folder, ".refused.jsonl", 100);
        done.append("query", START, "kept".getBytes(UTF_8));
        done.close();
        for (int line = 1000; line < 3000; line++) {
            refused.append(
                    "query", START.plusMillis(line), Integer.toString(line).getBytes(UTF_8));
        }
        done.flush(START.plus(Duration.ofDays(1)));
        assertThat(lines(folder)).contains("kept").doesNotContain("1000");
    }

    @Test
    void aTokenThatFloodsTheLogPushesOutOnlyItsOwnLines() throws IOException {
        Files.writeString(folder.resolve("20261231T000000.000Z.jsonl"), "of the last release\n");
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        files.append("../desk", START, "kept".getBytes(UTF_8));
        for (int line = 1000; line < 3000; line++) {
            files.append(
                    "flood",
                    START.plusSeconds(2L * line),
                    Integer.toString(line).getBytes(UTF_8));
        }
        files.close();

        assertThat(lines(folder))
                .contains("kept", "of the last release", "2999")
                .doesNotContain("1000");
    }

    @Test
    void aFloodPushesOutNothingOfATokenThatHasNearlyFilledItsRoom() throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        for (int line = 1000; line < 3000; line++) {
            files.append(
                    line < 1600 ? "desk" : "flood",
                    START.plusMillis(line),
                    Integer.toString(line).getBytes(UTF_8));
        }
        files.close();

        assertThat(lines(folder)).contains("1000", "1599", "2999").doesNotContain("1600");
    }

    @Test
    void aBusyPhoneTakesNoRoomFromQuietOnes() {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String[] asBackend = {"Authorization", "Bearer " + secretFor(tokens, Right.QUERY)};
        try (TestGateway api =
                new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder())) {
            api.cluster.now = START.toEpochMilli();
            api.send("PUT", "/v1/queries/7", "{'rider':5}", asBackend);
            JsonNode phone =
                    api.send("POST", "/v1/queries/7/token", "", asBackend).json();
            for (int i = 0; i <= AuditLog.QUIET_PHONE_LINES; i++) {
                api.get("/v1/status?access_token=" + phone.get("token").asText());
            }
            TestGateway.await(
                    "it is flushed", () -> lines(api.parts.auditFolder()).size() == AuditLog.QUIET_PHONE_LINES + 3);

            assertThat(api.parts.auditFolder().toFile().list())
                    .extracting(name -> name.replaceFirst("\\.20.*Z", ""))
                    .containsOnly("query.jsonl", "query+phone.refused.jsonl", "query+busy-phone.refused.jsonl");
        }
    }

    @Test
    void linesAreDatedAndDeletedByTheMajoritysTime() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            api.cluster.now = Instant.parse("2001-01-02T00:00:00Z").toEpochMilli();
            Files.writeString(
                    Files.createDirectories(api.parts.auditFolder()).resolve("desk.20010101T000000.000Z.jsonl"),
                    "kept\n");

            api.get("/v1/vehicles/9/path");

            TestGateway.await(
                    "it is flushed",
                    () -> lines(api.parts.auditFolder()).toString().contains("path"));
            assertThat(lines(api.parts.auditFolder())).contains("kept").anyMatch(line -> line.contains("2001-01-02"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-20_000, 31})
    void aTimeThatNoMajorityHasConfirmedCostsNoLine(int daysOut) throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100);
        files.append("query", START, "before".getBytes(UTF_8));
        files.trustTime(false);
        files.append("query", START.plus(Duration.ofDays(daysOut)), "meanwhile".getBytes(UTF_8));
        files.trustTime(true);

        files.flush(START.plusSeconds(1));
        assertThat(lines(folder)).containsExactly("before", "meanwhile");
        files.flush(START.plus(AuditFiles.KEPT));
        assertThat(lines(folder)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TIGHT", "SHORT"})
    void itTakesNothingOfADiskThatIsNearItsReserve(DiskRoom room) {
        assertThatThrownBy(() -> new AuditRoom(folder.resolve("audit"), () -> room).take(1))
                .hasMessageContaining("kept for positions");
    }

    @Test
    void aFullVolumeOfItsOwnTakesNoLineUntilItHasRoom() throws IOException {
        Path audit = folder.resolve("audit");
        var isFull = new AtomicBoolean(true);
        var room = new AuditRoom(
                audit,
                () -> DiskRoom.ENOUGH,
                path -> new DiskWatch.Disk(path.equals(audit) && isFull.get() ? 4096 : 1 << 30, 1 << 30));

        assertThatThrownBy(() -> room.take(1)).hasMessageContaining("volume is full");
        isFull.set(false);
        room.take(1);
    }

    @Test
    void aTokenCannotPushOutItsOwnLines() throws IOException {
        var isAmple = new AtomicBoolean(true);
        AuditFiles files = new AuditFiles(folder, ".jsonl", 100, isAmple::get);
        for (int line = 1000; line < 3000; line++) {
            files.append("desk", START.plusMillis(line), Integer.toString(line).getBytes(UTF_8));
        }
        isAmple.set(false);
        Instant later = START.plusSeconds(5);
        assertThatThrownBy(() -> files.append("desk", later, new byte[1])).hasMessageContaining("fill its room");
        files.append("other", later, "other".getBytes(UTF_8));
        files.close();
        assertThat(lines(folder)).hasSize(2001).contains("1000", "other");

        try (Stream<Path> all = Files.list(folder)) {
            for (Path moved : all.toList()) {
                Files.delete(moved);
            }
        }
        files.flush(later);
        files.append("desk", later, "again".getBytes(UTF_8));
        files.close();
        assertThat(lines(folder)).containsExactly("again");
    }

    @Test
    void filesKeepTheirOrderWhenTheTimeIsConfirmed() throws IOException {
        AuditFiles files = new AuditFiles(folder, ".jsonl", 1);
        files.trustTime(false);
        for (int line = 0; line < 3; line++) {
            files.append("desk", START.plusSeconds(line), Integer.toString(line).getBytes(UTF_8));
        }
        files.trustTime(true);
        files.flush(START.plusSeconds(9));

        assertThat(lines(folder)).containsExactly("0", "1", "2");
    }

    @Test
    void noRiderIsReadWhileNoLineCanBeWritten() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            for (String read : List.of("/v1/queries", "/v1/feeds/default/queries", "/v1/vehicles/9/path")) {
                api.get(read).assertRefused(503, "audit");
            }
            assertThat(api.get("/v1/queries/history").json().has("queries")).isTrue();

            Files.delete(api.parts.auditFolder());
            assertThat(api.get("/v1/queries").json().has("queries")).isTrue();
            assertThat(lines(api.parts.auditFolder())).anyMatch(line -> line.contains("\"GET /v1/queries\""));
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/security/reads-without-an-audit-line.md",
            withExceptions = AssertionError.class)
    void noResultIsReadWithoutALine() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            Files.createFile(api.parts.auditFolder());
            api.send("PUT", "/v1/queries/7", "{'rider':5}");
            try (Socket socket = api.sendRaw("GET /v1/queries/7/results?from=0", new byte[0], 1)) {
                assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                        .isNotEqualTo("HTTP/1.1 200");
            }
        }
    }

    @Test
    void linesGoToANewFolderOnceTheirsIsMovedAway(@TempDir Path elsewhere) throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            assertThat(api.get("/v1/queries").json().has("queries")).isTrue();
            Files.move(api.parts.auditFolder(), elsewhere.resolve("audit"));
            assertThat(api.get("/v1/queries").json().has("queries")).isTrue();
            assertThat(lines(api.parts.auditFolder())).hasSize(1);
        }
    }

    @Test
    void linesGoToANewFileOnceTheirsIsMovedAway() throws IOException {
        try (TestGateway api = new TestGateway(Schedule.MANUAL)) {
            assertThat(api.get("/v1/queries").json().has("queries")).isTrue();
            try (Stream<Path> files = Files.list(api.parts.auditFolder())) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
            assertThat(api.get("/v1/queries").json().has("queries")).isTrue();
            assertThat(lines(api.parts.auditFolder())).hasSize(1);
        }
    }
}
