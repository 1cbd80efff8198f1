package io.tailwatch.benchmarks.regions;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.partition.Balancer;
import io.tailwatch.paths.Cover;
import io.tailwatch.paths.Cut;
import io.tailwatch.paths.Holding;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.PathRoster;
import io.tailwatch.paths.PathServer;
import io.tailwatch.paths.PathSink;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times storing positions and moving them to regions that discard them. The arguments are a graph folder, a scenario,
 * and the numbers of vehicles, servers and shards.
 */
public final class HandoffBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final int WARM_TICKS = 130;
    private static final int TIMED_TICKS = 40;

    private static final PathSink DISCARD = new PathSink() {
        @Override
        public void remove(int slot) {}

        @Override
        public int add(VehiclePath path) {
            return 0;
        }

        @Override
        public void append(int[] slots, long[] points, int count) {}

        @Override
        public void amend(int[] slots, long[] points, int count) {}
    };

    private record Bill(long serveNanos, long applyNanos, long bytes, long migrated) {
        static final Bill NOTHING = new Bill(0, 0, 0, 0);

        Bill plus(Bill other) {
            return new Bill(
                    serveNanos + other.serveNanos,
                    applyNanos + other.applyNanos,
                    bytes + other.bytes,
                    migrated + other.migrated);
        }

        void print(String name, String unit, double units) {
            System.out.printf(
                    "%-24s serve %7.1f ns, apply %6.1f ns, %6.2f bytes a %s; %d migrated%n",
                    name, serveNanos / units, applyNanos / units, bytes / units, unit, migrated);
        }
    }

    private final RoadIndex roads;
    private final ShardSet shards;
    private PathRoster[] rosters;

    private HandoffBenchmark(RoadIndex roads, int servers, int shardCount) {
        this.roads = roads;
        shards = new ShardSet(roads, WINDOW, shardCount);
        rosters = new PathRoster[servers];
        Arrays.setAll(rosters, server -> new PathRoster(WINDOW, shardCount, server, server));
    }

    public static void main(String[] args) {
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        int vehicles = Integer.parseInt(args[2]);
        Traffic traffic = new Traffic(roads.graph(), Scenario.valueOf(args[1]), vehicles, 0, 1);
        new HandoffBenchmark(roads, Integer.parseInt(args[3]), Integer.parseInt(args[4])).run(traffic, vehicles);
    }

    private void run(Traffic traffic, int vehicles) {
        PositionBatch first = traffic.next(0);
        long[] places = IntStream.range(0, first.size())
                .mapToLong(i -> roads.plane().locate(roads.graph().point(first.edgeIds()[i], first.offsetsDm()[i])))
                .toArray();
        RegionMap map = equalCounts(places);
        Bill steady = Bill.NOTHING;
        Bill epochs = Bill.NOTHING;
        long tick = 0;
        for (; tick < WARM_TICKS + TIMED_TICKS; tick++) {
            if (tick == WARM_TICKS) {
                steady = Bill.NOTHING;
                epochs = Bill.NOTHING;
                shards.storeNanos.reset();
            }
            shards.close(tick == 0 ? first : traffic.next(tick));
            steady = steady.plus(load(new Holding(tick, WINDOW.epochOf(tick), map)));
            if (WINDOW.epochOf(tick + 1) > tick) {
                epochs = epochs.plus(load(new Holding(tick, tick + 1, map)));
            }
        }
        double pathTicks = (double) vehicles * TIMED_TICKS;
        System.out.printf(
                "store %.1f ns, %.2f bytes a vehicle and tick%n",
                shards.storeNanos.sum() / pathTicks, shards.storedBytes() / (vehicles * (2.0 * WINDOW.size() + 1)));
        steady.print("next tick", "path and tick", pathTicks);
        epochs.print("next epoch", "path and tick", pathTicks);
        recover(new Holding(tick - 1, tick, map));
        timeCover(new Cover(WINDOW, roads.plane(), map), places);
    }

    /** Loses the last server; then starts all readers afresh, on replicas that remember nothing. */
    private void recover(Holding held) {
        int[] survivors = IntStream.range(0, rosters.length - 1).toArray();
        RegionMap recovery =
                new Balancer().next(held.map(), Map.of(), survivors).orElseThrow();
        Holding want = new Holding(held.tick(), held.epoch(), recovery);
        rosters = Arrays.copyOf(rosters, survivors.length);
        timeTakeover(want);
        Bill bill = load(want);
        bill.print("a server lost", "window", (double) bill.migrated);
        shards.forgetCaches();
        load(want).print("cold replicas", "path", pathCount());
        Arrays.setAll(rosters, server -> new PathRoster(WINDOW, shards.count(), server, -1));
        load(want).print("new readers", "window", pathCount());
    }

    /** The wall time for one shard's new replica to answer all survivors at once. */
    private void timeTakeover(Holding want) {
        PathServer cold = shards.coldReplica(0);
        long start = System.nanoTime();
        long bytes = Stream.of(rosters)
                .parallel()
                .mapToLong(roster -> cold.answer(roster.request(0, want)).length)
                .sum();
        System.out.printf("a cold replica sends %d bytes in %.0f ms%n", bytes, (System.nanoTime() - start) / 1e6);
    }

    private double pathCount() {
        return Stream.of(rosters).mapToInt(PathRoster::pathCount).sum();
    }

    private Bill load(Holding want) {
        long migrated = Stream.of(rosters).mapToLong(PathRoster::migrated).sum();
        byte[][][] replies = shards.answerAll(rosters.length, (server, shard) -> rosters[server].request(shard, want));
        long[] applyNanos = new long[rosters.length];
        Cpu.charge(applyNanos, server -> rosters[server].apply(want, replies[server], DISCARD, Workers.INLINE));
        return new Bill(
                shards.serveNanos.sumThenReset(),
                LongStream.of(applyNanos).sum(),
                shards.bytes.sumThenReset(),
                Stream.of(rosters).mapToLong(PathRoster::migrated).sum() - migrated);
    }

    private static void timeCover(Cover cover, long[] centres) {
        long limitDm = 60 * 1000;
        long[] spanning = new long[1];
        long nanos = Cpu.nanos(() -> spanning[0] = LongStream.of(centres)
                .filter(centre -> cover.reached(centre, limitDm).length > 1)
                .count());
        System.out.printf(
                "cover %.0f ns; at 100 m a slot, %.1f%% span regions%n",
                (double) nanos / centres.length, 100.0 * spanning[0] / centres.length);
    }

    private RegionMap equalCounts(long[] places) {
        long[] keys = LongStream.of(places)
                .map(new PathKeys(WINDOW, roads.plane())::key)
                .sorted()
                .toArray();
        TreeMap<Cut, Integer> owners = new TreeMap<>(Map.of(Cut.FIRST, 0));
        for (int server = 1; server < rosters.length; server++) {
            owners.put(new Cut(keys[(int) ((long) keys.length * server / rosters.length)], 0), server);
        }
        return RegionMap.of(1, IntStream.range(0, rosters.length).toArray(), owners);
    }
}
