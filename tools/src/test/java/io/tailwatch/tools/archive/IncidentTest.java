package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.Town.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.Sighting;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.simulator.oracle.Oracle;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From archives of formats 1 to 3. */
class IncidentTest {
    private static final int WINDOW = 8;

    @TempDir
    Path folder;

    private Town town;
    private ArchiveFolder archive;

    @BeforeEach
    void start() throws IOException {
        town = Town.in(folder.resolve("graph"), 1200);
        archive = EarlierArchive.begin(folder.resolve("archive"), 1, town, WINDOW, "", 0);
    }

    private void write(int from, int until, WireQuery... queries) throws IOException {
        EarlierArchive.write(archive, from, until, queries);
    }

    private Incident incident(long from, long until) throws IOException {
        return new Incident(
                new Archive(folder.resolve("archive")),
                OptionalInt.empty(),
                List.of(town.folder()),
                "7",
                from,
                until,
                false);
    }

    private Path file(long firstTick) {
        return archive.file(Series.WHOLE_TICKS, firstTick);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anyPositionsComeBackAsTheyWere(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        long[] fleet = LongStream.concat(LongStream.of(0, Long.MAX_VALUE), random.longs(200, 1, Long.MAX_VALUE))
                .toArray();
        int[] extremes = {0, 1, Integer.MAX_VALUE, Integer.MAX_VALUE - 1, 12_345};
        TickCodec encoder = new TickCodec();
        TickCodec decoder = new TickCodec();
        for (int tick = 0; tick < 60; tick++) {
            PositionBatch.Builder sent = new PositionBatch.Builder(tick);
            for (int i = tick % 7 == 0 ? -1 : Math.min(fleet.length, 5 * tick) - 1; i >= 0; i--) {
                if (random.nextInt(4) > 0) {
                    sent.add(fleet[i], extremes[random.nextInt(3)], extremes[random.nextInt(5)]);
                }
            }
            assertThat(rows(decoder.decode(tick, encoder.encode(sent.build())))).isEqualTo(rows(sent.build()));
        }
    }

    private static Set<List<Number>> rows(PositionBatch batch) {
        return IntStream.range(0, batch.size())
                .mapToObj(i -> List.<Number>of(batch.vehicles()[i], batch.edgeIds()[i], batch.offsetsDm()[i]))
                .collect(Collectors.toSet());
    }

    @Test
    void afterACrashInMidTickItGoesOnAndAnIncidentSpansBothRuns() throws IOException {
        write(0, 150, query(5, 100, null));
        try (FileChannel torn = FileChannel.open(file(120), StandardOpenOption.WRITE)) {
            torn.truncate(torn.size() - 3);
        }
        assertThatThrownBy(() -> incident(100, 150)).hasMessageContaining("missing tick 150,");
        write(150, 299, query(5, 100, 260L));

        Incident incident = incident(90, 5000);
        List<Result> results = incident.results();

        assertThat(results).map(Result::toString).isEqualTo(town.results(WINDOW, Town::traffic, 5, 100, 260));
        JsonNode features =
                Json.read(incident.findings(results).geoJson(), JsonNode.class).get("features");
        assertThat(features.get(0).at("/properties/vehicle").asLong()).isEqualTo(5);
        assertThat(features.valueStream()
                        .skip(1)
                        .map(feature -> feature.at("/properties/vehicle").asLong()))
                .hasSameElementsAs(results.stream()
                        .flatMap(result -> Arrays.stream(result.vehicles()).boxed())
                        .toList());
        assertThat(features.get(0).at("/geometry/coordinates"))
                .hasSameSizeAs(features.get(0).at("/properties/ticks"));
    }

    @Test
    void aTrailQueryKeepsItsMeasureAndNeedsThreeWindows() throws IOException {
        WireQuery listed = new WireQuery(
                7L,
                null,
                5L,
                null,
                3,
                "trail",
                "app",
                List.of(0L),
                null,
                null,
                null,
                0L,
                null,
                null,
                null,
                null,
                null,
                null);
        write(100, 299, listed);
        int first = 100 + 3 * WINDOW - 2;
        assertThatThrownBy(() -> incident(first - 1, 299)).hasMessageContaining("missing tick 99,");

        Oracle oracle = new Oracle(town.graph(), WINDOW);
        LongStream.range(0, 300).mapToObj(Town::traffic).forEach(oracle::add);
        assertThat(incident(first, 299).results())
                .anyMatch(Result::hasLags)
                .map(Result::toString)
                .isEqualTo(LongStream.range(first, 300)
                        .mapToObj(tick ->
                                oracle.answer(listed.standing().query(), tick).toString())
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void aRideWithoutAQueryIsAnsweredByEitherMeasureUnlessATickIsMissing(Measure measure) throws IOException {
        write(100, 299);
        Query query = Query.of(0, 5, 4).by(measure);
        long first = 99 + measure.ticksNeeded(WINDOW);
        assertThatThrownBy(() -> supposing(query, first - 1, 299)).hasMessageContaining("missing tick 99,");
        assertThatThrownBy(() -> supposing(query, first, 300)).hasMessageContaining("missing tick 300");
        assertThatThrownBy(() -> supposing(query, 400, 500)).hasMessageContaining("missing ticks 400 to 500");
        assertThatThrownBy(() -> supposing(query, 0, 1L << 62)).hasMessageContaining("missing ticks 0 to 99");

        Oracle oracle = new Oracle(town.graph(), WINDOW);
        LongStream.range(0, 300).mapToObj(Town::traffic).forEach(oracle::add);
        Incident incident = supposing(query, first, 299);
        List<Result> results = incident.results();
        assertThat(results)
                .map(Result::toString)
                .isEqualTo(LongStream.range(first, 300)
                        .mapToObj(tick -> oracle.answer(query, tick).toString())
                        .toList());

        Incident.Findings findings = incident.findings(results);
        JsonNode paths = Json.read(findings.geoJson(), JsonNode.class);
        assertThat(paths.has("query")).isFalse();
        assertThat(paths.get("measure").asText()).isEqualTo(measure.label());
        assertThat(findings.sightings())
                .isNotEmpty()
                .map(Sighting::ticksListed)
                .isEqualTo(paths.findValues("ticks_listed").stream()
                        .map(JsonNode::asLong)
                        .toList());
    }

    private Incident supposing(Query query, long from, long until) throws IOException {
        return new Incident(
                new Archive(archive.path()), OptionalInt.empty(), List.of(town.folder()), query, from, until, false);
    }

    @Test
    void thePathsSayWhoWasListedAtEachTickAndWhoWasSilent() throws IOException {
        write(0, 299, query(11, 0, null));
        Incident incident = incident(20, 299);
        List<Result> results = incident.results();

        List<JsonNode> vehicles =
                Json.read(incident.findings(results).geoJson(), JsonNode.class).findValues("properties");

        assertThat(results).anyMatch(result -> result.riderSilentTicks() == Result.NOT_LIVE);
        for (int i = 0; i < results.size(); i++) {
            Result result = results.get(i);
            assertThat(vehicles.getFirst().get("silent_ticks").get(i).asInt(Result.NOT_LIVE))
                    .isEqualTo(result.riderSilentTicks());
            List<Long> listed = Arrays.stream(result.vehicles()).boxed().toList();
            for (JsonNode match : vehicles.subList(1, vehicles.size())) {
                int place = listed.indexOf(match.get("vehicle").asLong());
                assertThat(match.get("ranks").get(i).asInt()).isEqualTo(place + 1);
                assertThat(match.get("silent_ticks").get(i).toString())
                        .isEqualTo(place < 0 ? "null" : Integer.toString(result.silentTicks()[place]));
            }
        }
    }

    @Test
    void anIncidentIsRefusedJustIfATickThatItNeedsIsMissingOrDamaged() throws IOException {
        write(0, 49, query(5, 10, null));
        write(53, 299, query(5, 10, null));

        assertThat(incident(0, 49).results()).hasSize(40);
        assertThat(incident(53 + 2 * WINDOW - 2, 299).results()).isNotEmpty();
        assertThatThrownBy(() -> incident(53 + 2 * WINDOW - 3, 299)).hasMessageContaining("missing tick 52,");
        assertThatThrownBy(() -> incident(40, 70)).hasMessageContaining("missing ticks 50 to 52");
        assertThatThrownBy(() -> incident(290, 300)).hasMessageContaining("missing tick 300");

        byte[] bytes = Files.readAllBytes(file(53));
        bytes[bytes.length - 1] ^= 1;
        Files.write(file(53), bytes);
        assertThatThrownBy(() -> incident(100, 200)).hasMessageContaining("missing tick 172,");
    }

    @Test
    void anIncidentNeverPassesToAnotherRiderNorGuessesAnEnd() throws IOException {
        write(0, 99, query(5, 10, 20L), query(6, 30, null));
        write(100, 199);

        assertThat(incident(0, 29).query().rider()).isEqualTo(5);
        assertThatThrownBy(() -> incident(0, 30)).hasMessageContainingAll("rider 5 from tick 10 until 20", "rider 6");
        assertThatThrownBy(() -> incident(90, 110)).hasMessageContaining("missed when");
        assertThatThrownBy(() -> incident(150, 160)).hasMessageContaining("no query 7");
    }

    @Test
    void eachTickIsAnsweredFromTheHistoryThatServedIt() throws IOException {
        write(0, 99, query(5, 10, null));
        archive = EarlierArchive.begin(archive.path().resolve("history-2"), 3, town, WINDOW, "restored", 150);
        write(50, 299, query(6, 10, null));

        assertThat(incident(60, 99).query().rider()).isEqualTo(5);
        assertThat(incident(150, 160).query().rider()).isEqualTo(6);
        assertThatThrownBy(() -> incident(110, 120)).hasMessageContaining("only from tick 150");
        assertThatThrownBy(() -> incident(140, 160)).hasMessageContaining("history 2 served ticks 150 to 160");
        assertThatThrownBy(() -> incident(90, 160)).hasMessageContaining("history 1 served ticks 90 to 99");
        Archive all = new Archive(folder.resolve("archive"));
        assertThat(new Incident(all, OptionalInt.of(2), List.of(town.folder()), "7", 90, 160, false).results())
                .hasSize(71);

        Path origin = archive.path().resolve("archive.json");
        Files.writeString(origin, Files.readString(origin).replace("false", "true"));
        assertThatThrownBy(() -> incident(60, 99)).hasMessageContaining("history 2 may have served them again");
    }

    @Test
    void anArchiveOfFormat2IsRead() throws IOException {
        EarlierArchive.begin(archive.path(), 2, town, WINDOW, "h", 12);
        write(0, 20, query(5, 10, null));

        assertThat(incident(12, 20).results()).hasSize(9);
        assertThatThrownBy(() -> incident(11, 20)).hasMessageContaining("history 1 served ticks 12 to 20");
    }

    @Test
    void refusesAnotherGraph() throws IOException {
        write(0, 20, query(5, 10, null));
        Files.writeString(folder.resolve("graph/edges.csv"), "\n", StandardOpenOption.APPEND);

        assertThatThrownBy(() -> incident(10, 20)).hasMessageContaining("is not the graph");
    }

    @Test
    void oldFilesGoAndTheRestStillKnowTheirQueries() throws IOException {
        write(0, 299, query(5, 10, null));

        Files.setLastModifiedTime(file(0), FileTime.from(Instant.EPOCH));

        archive.delete(Expiry.filesBefore(archive, 1000));

        assertThat(archive.list().get(Series.WHOLE_TICKS).files()).containsOnlyKeys(120L, 240L);
        assertThat(incident(200, 299).results()).hasSize(100);
    }
}
