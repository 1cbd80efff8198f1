package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.Clashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Vehicles and queries keep their names, from the cluster's stream to an incident's files. */
class NamesTest extends ArchiverFixture {
    private static final String ONE = Clashes.ONE.first();
    private static final String OTHER = Clashes.ONE.second();

    /** The town's odd vehicles have names. */
    private static String idOf(long vehicle) {
        return vehicle % 2 == 0 ? Long.toString(vehicle) : "<b>\"Taxi\"\n\u00e9\uD83D\uDE95 " + vehicle;
    }

    private static PositionBatch namedTraffic(long tick) {
        PositionBatch numbered = Town.traffic(tick);
        var named = new PositionBatch.Builder(tick);
        for (int i = 0; i < numbered.size(); i++) {
            named.add(idOf(numbered.vehicles()[i]), numbered.edgeIds()[i], numbered.offsetsDm()[i]);
        }
        return named.build();
    }

    /** The two names have one number, and the second has it from tick 50. */
    private static PositionBatch clashingTraffic(long tick) {
        var batch = new PositionBatch.Builder(tick);
        batch.add("rider", 0, 100);
        if (tick < 20 || tick >= 50) {
            batch.add(tick < 20 ? ONE : OTHER, 0, tick < 20 ? 110 : 900);
        }
        return batch.build();
    }

    private static WireQuery standing(Query query, long firstTick, long lastTick) {
        return WireQuery.archived(new StandingQuery(query, firstTick, lastTick, StandingQuery.NO_VERSION));
    }

    private Incident ride(String id, long from, long until) throws IOException {
        return new Incident(archive, OptionalInt.empty(), List.of(town.folder()), id, from, until, false);
    }

    private Incident supposing(Query query, long from, long until) throws IOException {
        return new Incident(archive, OptionalInt.empty(), List.of(town.folder()), query, from, until, false);
    }

    private static JsonNode pathsOf(Incident incident) throws IOException {
        return Json.read(incident.findings(incident.results()).geoJson(), JsonNode.class);
    }

    private void archiveThrough(long tick) throws Exception {
        start();
        closeAndAwait(first, 1, tick);
        stop();
    }

    @Test
    void anyNamesComeBackWithTheirPositions() throws IOException {
        var random = new SplittableRandom(1);
        var encoder = new TickCodec();
        var decoder = new TickCodec();
        for (long tick = 0; tick < 50; tick++) {
            var batch = new PositionBatch.Builder(tick);
            Map<Long, String> expected = new HashMap<>();
            for (long vehicle = 0; vehicle < 5 * tick; vehicle += 1 + random.nextInt(3)) {
                String name = tick < 3 || tick % 7 == 0 || random.nextInt(9) == 0 ? null : idOf(vehicle + tick / 20);
                batch.add(vehicle, name, 0, 0);
                expected.put(vehicle, name);
            }

            PositionBatch back = decoder.decode(tick, encoder.encode(batch.build()));

            assertThat(back.size()).isEqualTo(expected.size());
            for (int i = 0; i < back.size(); i++) {
                assertThat(back.name(i)).isEqualTo(expected.get(back.vehicles()[i]));
            }
        }
    }

    @Test
    void aNameIsWrittenOnceInAFile() {
        var named = new TickCodec();
        var numbered = new TickCodec();
        PositionBatch tick = clashingTraffic(0);
        var withoutNames = new PositionBatch(0, tick.vehicles(), tick.edgeIds(), tick.offsetsDm());

        assertThat(named.encode(tick)).hasSizeGreaterThan(numbered.encode(withoutNames).length);
        assertThat(named.encode(tick)).isEqualTo(numbered.encode(withoutNames));
    }

    @Test
    void aRideIsFoundByNameAndItsResultsHaveNamesThoughEarlierFilesHaveExpired() throws Exception {
        Query query = Query.of("trip/7 \u00e9", idOf(1), 5);
        first.positions = NamesTest::namedTraffic;
        first.queries = List.of(standing(query, 10, Query.FOREVER));
        archiveThrough(200);
        for (int shard = 0; shard < first.shards; shard++) {
            Files.delete(archive.first().file(Series.ofShard(shard), 0));
        }
        var oracle = new Oracle(town.graph(), WINDOW);
        LongStream.rangeClosed(0, 200).mapToObj(NamesTest::namedTraffic).forEach(oracle::add);
        Map<Long, String> names = new HashMap<>();
        LongStream.range(0, 12).forEach(vehicle -> names.put(Names.number(idOf(vehicle)), Names.nameOf(idOf(vehicle))));

        for (String id : List.of("trip/7 \u00e9", Long.toString(query.id()))) {
            Incident incident = ride(id, 140, 200);

            for (Result result : incident.results()) {
                assertThat(result.sameAnswer(oracle.answer(query, result.tick())))
                        .isTrue();
                assertThat(result.names().query()).isEqualTo("trip/7 \u00e9");
                assertThat(result.names().rider()).isEqualTo(idOf(1));
                for (int i = 0; i < result.vehicles().length; i++) {
                    assertThat(result.names().vehicle(i)).isEqualTo(names.get(result.vehicles()[i]));
                }
            }
            JsonNode paths = pathsOf(incident);
            assertThat(paths.path("query_name").textValue()).isEqualTo("trip/7 \u00e9");
            assertThat(paths.findValues("properties"))
                    .hasSizeGreaterThan(6)
                    .allSatisfy(
                            vehicle -> assertThat(vehicle.path("vehicle_name").textValue())
                                    .isEqualTo(names.get(vehicle.path("vehicle").asLong())));
        }
    }

    @Test
    void twoNamesWithOneNumberNeverPassAsOneVehicle() throws Exception {
        first.positions = NamesTest::clashingTraffic;
        archiveThrough(70);

        List<JsonNode> vehicles =
                pathsOf(supposing(Query.of("0", "rider", 3), 0, 70)).findValues("properties");
        assertThat(vehicles)
                .extracting(vehicle -> vehicle.path("vehicle_name").asText() + " "
                        + vehicle.path("ticks").size())
                .containsExactly("rider 71", ONE + " 20", OTHER + " 21");

        assertThat(supposing(Query.of("0", ONE, 3), 0, 70).results())
                .allMatch(result -> result.status() == (result.tick() < 19 + WINDOW ? Status.EXACT : Status.NO_PATH));
        assertThat(pathsOf(supposing(Query.of("0", OTHER, 3), 0, 70)).at("/features/0/properties/ticks"))
                .hasSize(21);

        var excluding = new Query(0, Names.number("rider"), 3, "app", List.of(Names.number(ONE)), 0, Query.FOREVER)
                .named(new QueryNames(null, "rider", List.of(ONE)));
        assertThat(supposing(excluding, 0, 70).results())
                .allMatch(result -> result.status() == (result.tick() < 50 ? Status.EXACT : Status.INCOMPLETE));
    }

    @Test
    void norInOneExactPathIfTheNumberPassesOnAtOnce() throws Exception {
        first.positions = tick -> {
            var batch = new PositionBatch.Builder(tick);
            batch.add("rider", 0, 100);
            batch.add(tick < 20 ? ONE : OTHER, 0, tick < 20 ? 110 : 900);
            return batch.build();
        };
        archiveThrough(40);

        assertThat(supposing(Query.of("0", "rider", 3), 0, 40).results())
                .filteredOn(result -> result.status() != Status.EXACT)
                .extracting(Result::tick)
                .containsExactlyElementsOf(
                        LongStream.range(20, 20 + WINDOW).boxed().toList());
    }

    @Test
    void norAsOneQuery() throws Exception {
        first.queries = List.of(standing(Query.of(ONE, "5", 3), 10, 19), standing(Query.of(OTHER, "2", 3), 50, 60));
        archiveThrough(70);

        assertThat(ride(ONE, 0, 70).query().rider()).isEqualTo(5);
        assertThat(ride(OTHER, 0, 70).query().rider()).isEqualTo(2);
        assertThatThrownBy(() -> ride(ONE, 50, 70)).hasMessageContaining("has no query \"" + ONE);
        assertThatThrownBy(() -> ride(Long.toString(Names.number(ONE)), 0, 70)).hasMessageContaining("2 queries");
    }

    @Test
    void anArchiveOfFormat5GoesOnWithNames() throws Exception {
        first.givesNames = false;
        first.positions = NamesTest::clashingTraffic;
        archiveThrough(9);
        Path origin = archive.path().resolve("archive.json");
        CheckedJson.write(origin, 5, archive.first().origin());

        first.givesNames = true;
        archiveThrough(19);

        assertThat(archive.first().origin().format()).isEqualTo(ArchiveOrigin.FORMAT);
        List<String> names = new ArrayList<>();
        supposing(Query.of("0", "rider", 3), 9, 10)
                .results()
                .forEach(result -> names.add(result.names().vehicle(0)));
        assertThat(names).containsExactly(null, ONE);
    }
}
