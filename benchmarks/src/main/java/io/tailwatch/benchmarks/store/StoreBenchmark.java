package io.tailwatch.benchmarks.store;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.store.SyntheticArrivals.Part;
import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.LoggedNames;
import io.tailwatch.paths.store.NumberedVehicles;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One replica of every shard, on one thread, until its log is full, with regions that discard their paths. Then a server
 * is lost. The arguments are a graph folder, a folder for scratch files, a scenario, and the numbers of vehicles, regions
 * and shards. With {@code -DbyId=true} the log has no numbers, and every replica looks up every id. That gains
 * nothing, and is only for repeating the comparison in journal/store.md.
 */
public final class StoreBenchmark {
    static final Window WINDOW = new Window(60);
    static final int KEPT_TICKS = 225;
    private static final boolean BY_ID = Boolean.getBoolean("byId");
    private static final int TIMED_TICKS = 40;

    private final RoadIndex roads;
    private final PositionTable[] tables;
    private final PathServer[] servers;
    private final Map<String, Long> nanos = new LinkedHashMap<>();
    private PathRoster[] rosters;
    private long replyBytes;

    private StoreBenchmark(RoadIndex roads, Path scratch, int regions, int shards) {
        this.roads = roads;
        tables = new PositionTable[shards];
        Arrays.setAll(
                tables,
                shard -> new PositionTable(WINDOW, new ScratchFiles(scratch.resolve("scratch-" + shard), _ -> {})));
        servers = new PathServer[shards];
        forgetCaches();
        rosters = new PathRoster[regions];
        Arrays.setAll(rosters, server -> new PathRoster(WINDOW, shards, server));
    }

    public static void main(String[] args) {
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        int vehicles = Integer.parseInt(args[3]);
        int shards = Integer.parseInt(args[5]);
        Traffic traffic = new Traffic(roads.graph(), Scenario.valueOf(args[2]), vehicles, 0, System.nanoTime());
        new StoreBenchmark(roads, Path.of(args[1]), Integer.parseInt(args[4]), shards)
                .run(new SyntheticArrivals(roads.graph(), traffic, shards), vehicles);
    }

    private void run(SyntheticArrivals arrivals, int vehicles) {
        List<Part> first = arrivals.during(0);
        store(first);
        RegionMap map = equalCounts(first);
        long tick = 0;
        for (; tick < KEPT_TICKS + 15 + TIMED_TICKS; tick++) {
            if (tick == KEPT_TICKS + 15) {
                nanos.clear();
                replyBytes = 0;
            }
            store(arrivals.during(tick + 1));
            seal(tick);
            load("tick", new RegionView(tick, WINDOW.epochOf(tick), map));
            if (WINDOW.epochOf(tick + 1) > tick) {
                load("epoch", new RegionView(tick, tick + 1, map));
            }
        }
        System.out.printf("replies: %.2f bytes a vehicle and tick%n", (double) replyBytes / vehicles / TIMED_TICKS);
        report("vehicle and tick", (double) vehicles * TIMED_TICKS);
        long leaders = liveHeap();
        forgetCaches();
        long followers = liveHeap();
        loseAServer(new RegionView(tick - 1, tick, map), vehicles);
        forgetCaches();
        long withTables = liveHeap();
        Arrays.setAll(tables, _ -> new PositionTable(WINDOW));
        forgetCaches();
        System.out.printf(
                "bytes a vehicle: %d of heap, %d more on a leader%n",
                (withTables - liveHeap()) / vehicles, (leaders - followers) / vehicles);
    }

    /** Every shard gets a new leader, which is far more than one server's loss brings. */
    private void loseAServer(RegionView held, int vehicles) {
        load("new leaders", held);
        report("vehicle", vehicles);
        int[] survivors = IntStream.range(0, rosters.length - 1).toArray();
        TreeMap<Cut, Integer> owners = new TreeMap<>();
        RegionMap map = held.map();
        IntStream.range(0, survivors.length).forEach(range -> owners.put(map.start(range), map.owners()[range]));
        RegionMap recovery = RegionMap.of(map.number() + 1, survivors, owners);
        int lost = rosters[survivors.length].pathCount();
        rosters = Arrays.copyOf(rosters, survivors.length);
        load("lost region", new RegionView(held.tick(), held.epoch(), recovery));
        report("window", lost);
    }

    private void store(List<Part> parts) {
        byte[] outcomes = new byte
                [parts.stream().mapToInt(part -> part.points().length).max().orElse(0)];
        long[] numbers = new long[outcomes.length];
        for (Part part : parts) {
            PositionTable table = tables[part.shard()];
            int count = part.points().length;
            if (BY_ID) {
                time("store", () -> table.store(part.tick(), part.vehicles(), part.points(), count, outcomes));
            } else {
                NumberedVehicles[] numbered = new NumberedVehicles[1];
                time(
                        "number (leader)",
                        () -> numbered[0] =
                                Objects.requireNonNull(table.number(part.tick(), part.vehicles(), count, numbers)));
                time(
                        "store",
                        () -> table.store(
                                part.tick(), numbered[0], part.points(), LoggedNames.NONE, Stamp.NO_STAMPS, outcomes));
            }
        }
        time("offload", () -> Stream.of(tables).forEach(PositionTable::offload));
    }

    private void seal(long tick) {
        time(
                "seal",
                () -> Stream.of(tables).forEach(table -> {
                    table.seal(tick);
                    table.dropBefore(tick - KEPT_TICKS);
                }));
    }

    private void load(String what, RegionView want) {
        byte[][][] replies = new byte[rosters.length][tables.length][];
        time("serve " + what, () -> {
            for (int shard = 0; shard < tables.length; shard++) {
                for (int region = 0; region < rosters.length; region++) {
                    replies[region][shard] = servers[shard].answer(rosters[region].request(shard, want));
                    replyBytes += replies[region][shard].length;
                }
            }
        });
        time("apply " + what, () -> {
            for (int region = 0; region < rosters.length; region++) {
                rosters[region].apply(want, replies[region], PathSink.DISCARD, Workers.INLINE);
            }
        });
    }

    private void time(String what, Runnable work) {
        nanos.merge(what, Cpu.nanos(work), Long::sum);
    }

    private void report(String unit, double units) {
        nanos.forEach((what, total) -> System.out.printf("%-18s %7.1f ns a %s%n", what, total / units, unit));
        nanos.clear();
    }

    private void forgetCaches() {
        Arrays.setAll(servers, shard -> new PathServer(tables[shard], WINDOW, roads.plane()));
    }

    static long liveHeap() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private RegionMap equalCounts(List<Part> parts) {
        PathKeys keys = new PathKeys(WINDOW, roads.plane());
        long[] sorted = parts.stream()
                .flatMapToLong(part -> LongStream.of(part.points()))
                .map(point -> keys.key(roads.plane().locate(point)))
                .sorted()
                .toArray();
        return RegionMap.sharing(1, IntStream.range(0, rosters.length).toArray(), sorted);
    }
}
