package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.Town.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.Result;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The archive has seconds 30 to 130 of 1970, but for 61 to 80. An agent asks in times that are two hours ahead of UTC. */
class CaseTruthTest extends ArchiverFixture {
    @BeforeEach
    void archiveWithAHole() throws Exception {
        first.marks = (_, tick) -> tick < 30 || (tick > 60 && tick <= 80) ? Mark.GONE : Mark.WHOLE;
        first.queries = List.of(query(6, 40, 50L), query(5, 55, null));
        start();
        closeAndAwait(first, 1, 130);
        stop();
    }

    private Incident asked(long from, long until, boolean partial) throws IOException {
        var request = new CaseRequest("7", null, null, null, List.of(), time(from), time(until), null, partial);
        return Incident.of(archive, List.of(town.folder()), request, AskedTicks.ofRemote(archive, request));
    }

    private static String time(long second) {
        return Instant.ofEpochSecond(second).atOffset(ZoneOffset.ofHours(2)).toString();
    }

    private void assertRefused(long from, long until, boolean partial, String... words) {
        assertThatThrownBy(() -> asked(from, until, partial))
                .message()
                .contains(words)
                .doesNotContain(folder.toString(), "--")
                .doesNotContainPattern("ticks? \\d");
    }

    @Test
    void aHoleIsUnknownAndCountsForNoVehicle() throws IOException {
        Incident ride = asked(58, 100, true);
        List<Result> results = ride.results();
        Incident.Findings findings = ride.findings(results);
        JsonNode paths = Json.read(findings.geoJson(), JsonNode.class);

        assertThat(paths.get("gaps")).hasToString("[[61,80]]");
        assertThat(paths.get("unknown")).hasToString("[[61,80]]");
        assertThat(paths.get("features").valueStream().skip(1))
                .isNotEmpty()
                .allSatisfy(match -> assertThat(
                                match.at("/properties/ticks_listed").asLong())
                        .isEqualTo(results.stream()
                                .filter(result -> result.status() == Status.EXACT)
                                .flatMapToLong(result -> Arrays.stream(result.vehicles()))
                                .filter(vehicle -> vehicle
                                        == match.at("/properties/vehicle").asLong())
                                .count()));
        assertThat(findings.holes()).noneMatch(hole -> hole.firstTick() <= 80 && hole.lastTick() > 60);
        assertThat(findings.fewest().orElseThrow()).isPositive();
    }

    @Test
    void aTimeThatIsToComeIsNoGap() throws IOException {
        long tomorrow = Instant.now().plus(Duration.ofDays(1)).getEpochSecond();

        assertRefused(
                tomorrow, tomorrow + 60, true, "which has not happened yet", "ends at 1970-01-01 02:02:10 +02:00");
        assertRefused(110, tomorrow, false, "has not happened yet", "Ask until then");
        Incident running = asked(110, 200, true);
        assertThat(running.isCutShort()).isTrue();
        assertThat(running.results()).hasSize(21).noneMatch(result -> result.status() == Status.INCOMPLETE);
    }

    @Test
    void aRefusalGivesTheAgentsOwnTimesAndSaysWhatToDo() {
        assertRefused(
                58, 100, false, "from 1970-01-01 02:01:01 +02:00 to 1970-01-01 02:01:20 +02:00", "Even with gaps");
        assertRefused(
                45, 58, false, "one at a time: rider 6 from 1970-01-01 02:00:40 +02:00 until 1970-01-01 02:00:50");
        assertRefused(35, 38, false, "has no query 7", "Check the id and the time");
    }

    @Test
    void aTimeBeforeTheRecordIsToldWhereItBegins() throws IOException {
        var files = archive.first().list();
        archive.first()
                .delete(files.byName().values().stream()
                        .map(series -> series.files().firstEntry())
                        .filter(file -> file.getKey() < 120)
                        .map(Map.Entry::getValue)
                        .toList());

        assertRefused(5, 10, true, "Its record begins at 1970-01-01 02:0", "Ask for a later time");
    }
}
