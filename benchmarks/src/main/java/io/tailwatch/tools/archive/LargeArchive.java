package io.tailwatch.tools.archive;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.WrongPlace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Writes the archive of a large fleet with UUIDs, for timing {@code incident --rider}, and prints some riders. Its arguments are a graph's
 * folder, a new folder, the vehicles and the ticks.
 */
public final class LargeArchive {
    private static final int SHARDS = 10;
    private static final int WINDOW = 60;

    private record Named(long number, String name) {}

    private LargeArchive() {}

    public static void main(String[] arguments) throws IOException {
        Path graphFolder = Path.of(arguments[0]);
        var folder = new ArchiveFolder(Path.of(arguments[1]));
        int vehicles = Integer.parseInt(arguments[2]);
        int ticks = Integer.parseInt(arguments[3]);
        RoadGraph graph = GraphFolder.read(graphFolder);
        String roads = GraphFolder.fingerprint(graphFolder);
        folder.write(new ArchiveOrigin(
                ArchiveOrigin.FORMAT,
                "a",
                roads,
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
        var queries = new QueryWriter(folder);
        queries.append(0, ticks - 1L);
        queries.files.close();
        Parallel.map(SHARDS, shard -> write(folder, graph, shard, vehicles / SHARDS, ticks))
                .forEach(System.out::println);
    }

    /** Gives a rider's name. */
    private static String write(ArchiveFolder folder, RoadGraph graph, int shard, int vehicles, int ticks)
            throws IOException {
        Scenario scenario = Scenario.EVERYDAY;
        var traffic = new Traffic(graph, scenario, vehicles, 1, 1, Followers.of(scenario), shard, WrongPlace.of(1));
        var writer = new PositionWriter(folder, shard);
        Long2ObjectMap<Named> known = new Long2ObjectOpenHashMap<>();
        for (int tick = 0; tick < ticks; tick++) {
            PositionBatch made = traffic.next(tick);
            var batch = new PositionBatch.Builder(tick);
            for (int i = 0; i < made.size(); i++) {
                Named named = known.computeIfAbsent(made.vehicles()[i], (long id) -> named(shard, id));
                batch.add(named.number, named.name, made.edgeIds()[i], made.offsetsDm()[i]);
            }
            writer.append(ArchiveFrame.POSITIONS, batch.build());
        }
        writer.files.close();
        return named(shard, traffic.rides(ticks).getFirst().rider()).name;
    }

    private static Named named(int shard, long id) {
        String name = new UUID(Traffic.sparse(id), Traffic.sparse(Traffic.sparse(id) + shard)).toString();
        return new Named(Names.number(name), name);
    }
}
