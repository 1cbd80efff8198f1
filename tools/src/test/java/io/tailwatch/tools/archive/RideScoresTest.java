package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RideScoresTest {
    private static final int WINDOW = 6;
    private static final int TICKS = 150;
    private static final int SHARDS = 2;

    @TempDir
    Path folder;

    /** From fleets that the first radius settles, to one that is smaller than k. */
    @ParameterizedTest
    @CsvSource({
        "EVERYDAY,3000",
        "TELEPORTS,2000",
        "WILD_POINTS,600",
        "SPARSE_REPORTS,1000",
        "FLEET_CHURN,100",
        "DIRTY,12"
    })
    void everyResultIsThatOfBruteForce(Scenario scenario, int vehicles) throws IOException {
        Path roads = folder.resolve("graph");
        GraphFolder.write(CityGenerator.generate(4000, 1), roads);
        RoadGraph graph = GraphFolder.read(roads);
        Traffic traffic = new Traffic(graph, scenario, vehicles, 4, 1);
        Oracle oracle = new Oracle(graph, WINDOW);
        List<PositionBatch> ticks = LongStream.range(0, TICKS)
                .mapToObj(tick -> saved(traffic.next(tick), graph))
                .toList();
        ticks.forEach(oracle::add);
        Archive archive = archived(ticks, roads);

        for (Measure measure : Measure.values()) {
            for (int ride = 0; ride < 4; ride++) {
                Query query = Query.of(1, traffic.riders()[ride], 1 + 5 * ride).by(measure);
                var incident = new Incident(archive, OptionalInt.empty(), List.of(roads), query, 20, TICKS - 1, false);

                assertThat(incident.results())
                        .map(Result::toString)
                        .isEqualTo(LongStream.range(20, TICKS)
                                .mapToObj(tick -> oracle.answer(query, tick).toString())
                                .toList());
            }
        }
    }

    private static PositionBatch saved(PositionBatch sent, RoadGraph graph) {
        var seen = new HashSet<Long>();
        return sent.select(IntStream.range(0, sent.size())
                .filter(i -> graph.point(sent.edgeIds()[i], sent.offsetsDm()[i]) >= 0 && seen.add(sent.vehicles()[i]))
                .toArray());
    }

    private Archive archived(List<PositionBatch> ticks, Path roads) throws IOException {
        var files = new ArchiveFolder(folder.resolve("archive"));
        String graph = GraphFolder.fingerprint(roads);
        files.write(new ArchiveOrigin(
                ArchiveOrigin.FORMAT,
                "a",
                graph,
                WINDOW,
                "h",
                0,
                false,
                "a",
                null,
                SHARDS,
                1000,
                false,
                0,
                0,
                null,
                0,
                List.of(),
                null));
        var queries = new QueryWriter(files);
        queries.append(0, TICKS - 1);
        queries.files.close();
        for (int shard = 0; shard < SHARDS; shard++) {
            int own = shard;
            var writer = new PositionWriter(files, shard);
            for (PositionBatch tick : ticks) {
                writer.append(
                        ArchiveFrame.POSITIONS,
                        tick.select(IntStream.range(0, tick.size())
                                .filter(i -> tick.vehicles()[i] % SHARDS == own)
                                .toArray()));
            }
            writer.files.close();
        }
        return new Archive(files.path());
    }

    @Test
    void aSelectionHasJustItsPositionsAndTheirNames() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        TickCodec encoder = new TickCodec();
        TickCodec whole = new TickCodec();
        TickCodec some = new TickCodec(new Selection(vehicle -> vehicle % 7 == 6, tick -> edge -> edge != tick));
        for (int tick = 0; tick < 100; tick++) {
            var sent = new PositionBatch.Builder(tick);
            for (int vehicle = 0; vehicle < 2 * tick; vehicle++) {
                if (random.nextInt(4) > 0) {
                    sent.add(vehicle, "car " + random.nextInt(2), 64 * random.nextInt(3), random.nextInt(400));
                }
            }
            byte[] bytes = encoder.encode(sent.build());
            PositionBatch all = whole.decode(tick, bytes);
            int now = tick;

            assertThat(some.decode(tick, bytes))
                    .usingRecursiveComparison()
                    .isEqualTo(rebuilt(
                            all,
                            IntStream.range(0, all.size())
                                    .filter(i -> all.vehicles()[i] % 7 == 6 && all.edgeIds()[i] != now)));
        }
    }

    private static PositionBatch rebuilt(PositionBatch all, IntStream indexes) {
        var batch = new PositionBatch.Builder(all.tick());
        indexes.forEach(i -> batch.add(all.vehicles()[i], all.name(i), all.edgeIds()[i], all.offsetsDm()[i]));
        return batch.build();
    }
}
