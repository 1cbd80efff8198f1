package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.ListedQuery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
    private static final int WINDOW = 8;

    @TempDir
    Path folder;

    private ArchiveFolder archive;
    private RoadGraph graph;
    private final List<PositionBatch> ticks = new ArrayList<>();

    @BeforeEach
    void start() throws IOException {
        graph = new RoadGraph(
                new RoadGraph.Nodes(
                        new long[] {1, 2, 3}, new double[] {10, 10.001, 10.001}, new double[] {20, 20, 20.001}),
                new RoadGraph.Edges(new int[] {0, 3}, new int[] {0, 1}, new int[] {1, 2}, new int[] {1200, 1200}));
        GraphFolder.write(graph, folder.resolve("graph"));
        archive = new ArchiveFolder(Files.createDirectory(folder.resolve("archive")));
        // As release 0.3.0 wrote it.
        Files.writeString(
                archive.path().resolve("archive.json"),
                "{\"format\":1,\"cluster_id\":\"test\",\"graph\":\"%s\",\"window\":%d}"
                        .formatted(GraphFolder.fingerprint(folder.resolve("graph")), WINDOW));
        SplittableRandom random = new SplittableRandom(1);
        for (int tick = 0; tick < 300; tick++) {
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            for (long vehicle = 0; vehicle < 12; vehicle++) {
                if (random.nextLong(vehicle + 2) < 2) {
                    batch.add(vehicle, 3 * random.nextInt(2), random.nextInt(1201));
                }
            }
            ticks.add(batch.build());
        }
    }

    private static ListedQuery query(long rider, long firstTick, Long lastTick) {
        return new ListedQuery(7, rider, 3, "app", List.of(0L), null, null, firstTick, lastTick);
    }

    private void write(int from, int until, ListedQuery... queries) throws IOException {
        try (ArchiveWriter writer = new ArchiveWriter(archive)) {
            writer.note(List.of(queries));
            for (PositionBatch tick : ticks.subList(from, until + 1)) {
                writer.append(tick);
            }
        }
    }

    private Incident incident(long from, long until) throws IOException {
        return new Incident(archive, folder.resolve("graph"), 7, from, until);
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
        try (FileChannel torn = FileChannel.open(archive.files().lastEntry().getValue(), StandardOpenOption.WRITE)) {
            torn.truncate(torn.size() - 3);
        }
        assertThat(archive.lastTick()).hasValue(149);
        write(150, 299, query(5, 100, 260L));

        Incident incident = incident(90, 5000);
        List<Result> results = incident.results();

        Oracle oracle = new Oracle(graph, WINDOW);
        ticks.forEach(oracle::add);
        assertThat(results)
                .map(Result::toString)
                .isEqualTo(LongStream.rangeClosed(100, 260)
                        .mapToObj(tick -> oracle.answer(
                                        query(5, 100, null).standing().query(), tick)
                                .toString())
                        .toList());
        JsonNode features = Json.read(incident.paths(results), JsonNode.class).get("features");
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
    void thePathsSayWhoWasListedAtEachTickAndWhoWasSilent() throws IOException {
        write(0, 299, query(11, 0, null));
        Incident incident = incident(20, 299);
        List<Result> results = incident.results();

        List<JsonNode> vehicles =
                Json.read(incident.paths(results), JsonNode.class).findValues("properties");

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
    void expiredFilesGoBeforeAnythingIsWritten() throws IOException {
        write(0, 299, query(5, 10, null));
        Files.setLastModifiedTime(archive.fileFrom(0), FileTime.from(Instant.EPOCH));
        Archiver.Connector full = () -> {
            throw new IOException("No space left on device");
        };

        assertThatThrownBy(new Archiver(full, archive, Duration.ofHours(1), _ -> {})::run)
                .hasMessageContaining("No space");

        assertThat(archive.files()).containsOnlyKeys(120L, 240L);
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

        byte[] bytes = Files.readAllBytes(archive.fileFrom(53));
        bytes[bytes.length - 1] ^= 1;
        Files.write(archive.fileFrom(53), bytes);
        assertThatThrownBy(() -> incident(100, 200)).hasMessageContaining("missing tick 172,");
    }

    @Test
    void anIncidentNeverPassesToAnotherRiderNorGuessesAnEnd() throws IOException {
        write(0, 99, query(5, 10, 20L), query(6, 30, null));
        write(100, 199);

        assertThat(incident(0, 29).rider()).isEqualTo(5);
        assertThatThrownBy(() -> incident(0, 30)).hasMessageContainingAll("rider 5 from tick 10 until 20", "rider 6");
        assertThatThrownBy(() -> incident(90, 110)).hasMessageContaining("missed when");
        assertThatThrownBy(() -> incident(150, 160)).hasMessageContaining("no query 7");
    }

    @Test
    void eachTickIsAnsweredFromTheHistoryThatServedIt() throws IOException {
        write(0, 99, query(5, 10, null));
        Histories histories = new Histories(archive);
        ArchiveFolder before = archive;
        var restored = new ArchiveFolder.Origin(2, "test", archive.origin().graph(), WINDOW, "restored", 150, false);
        archive = histories.claim(restored);
        write(50, 299, query(6, 10, null));

        assertThat(histories.claim(
                        new ArchiveFolder.Origin(2, "test", restored.graph(), WINDOW, "restored", 300, false)))
                .isEqualTo(archive)
                .isNotEqualTo(before);
        assertThat(histories.serving(60, 99)).isEqualTo(before);
        assertThat(histories.serving(150, 160)).isEqualTo(archive);
        assertThatThrownBy(() -> histories.serving(110, 120)).hasMessageContaining("only from tick 150");
        assertThatThrownBy(() -> histories.serving(140, 160)).hasMessageContaining("history 2 served ticks 150 to 160");
        assertThatThrownBy(() -> histories.serving(90, 160)).hasMessageContaining("history 1 served ticks 90 to 99");
    }

    @Test
    void anArchiveOfFormat2IsRead() throws IOException {
        Path origin = archive.path().resolve("archive.json");
        Files.writeString(
                origin,
                Files.readString(origin).replace("\"format\":1", "\"format\":2,\"history\":\"h\",\"served_from\":3"));
        write(0, 20, query(5, 10, null));

        assertThat(new Histories(archive).serving(10, 20)).isEqualTo(archive);
        assertThat(incident(10, 20).results()).hasSize(11);
    }

    @Test
    void refusesAnotherGraphOrCluster() throws IOException {
        write(0, 20, query(5, 10, null));
        Files.writeString(folder.resolve("graph/edges.csv"), "\n", StandardOpenOption.APPEND);

        assertThatThrownBy(() -> incident(10, 20)).hasMessageContaining("is not the graph");
        assertThatThrownBy(() ->
                        new Histories(archive).claim(new ArchiveFolder.Origin(2, "other", "", WINDOW, "h", 0, false)))
                .hasMessageContaining("another cluster");
    }

    @Test
    void oldFilesGoAndTheRestStillKnowTheirQueries() throws IOException {
        write(0, 299, query(5, 10, null));
        Files.setLastModifiedTime(archive.fileFrom(0), FileTime.from(Instant.EPOCH));

        archive.deleteWrittenBefore(Instant.EPOCH.plusSeconds(1), Optional.empty());

        assertThat(archive.files()).containsOnlyKeys(120L, 240L);
        assertThat(incident(200, 299).results()).hasSize(100);
    }
}
