package io.tailwatch.paths.handoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.paths.NaiveLog;
import io.tailwatch.paths.Samples;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.Curve;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Regions pull from replicas while maps and epochs change at random, and must hold what the path rule says. */
class HandoffTest {
    private static final int SHARDS = 2;
    private static final int[] SERVERS = {0, 3, 70};

    @Test
    void regionsHoldExactlyTheirPaths() {
        int[] sizes = {1, 2, 3, 5, 11, 12, 14, 17, 30, 60};
        for (int seed = 0; seed < 60; seed++) {
            World world = new World(new Window(sizes[seed % sizes.length]), seed);
            List<Region> regions = IntStream.of(SERVERS)
                    .mapToObj(server -> new Region(world, server))
                    .toList();
            Region behind = new Region(world, SERVERS[0]);
            Region skipping = new Region(world, SERVERS[1]);
            int skipsTo = 0;
            RegionMap map = RegionMap.even(0, SERVERS);
            for (int step = 0; step < 6 * world.window.size() + 30; step++) {
                long tick = world.step();
                world.passKeys(tick);
                int loads = world.random.nextInt(1, 4);
                for (int load = 0; load < loads; load++) {
                    map = world.random.nextInt(5) == 0 ? world.newMap(map, tick) : map;
                    RegionView want = new RegionView(tick, world.window.epochOf(tick + world.random.nextInt(2)), map);
                    for (int shard = 0; shard < SHARDS && load == 0; shard++) {
                        int asked = shard;
                        List<byte[]> requests = regions.stream()
                                .map(region -> region.roster.request(asked, want))
                                .toList();
                        assertThat(requests.parallelStream()
                                        .map(world.servers[shard][0].expect(requests))
                                        .toList())
                                .containsExactlyElementsOf(requests.stream()
                                        .map(world.servers[shard][1]::answer)
                                        .toList());
                    }
                    regions.forEach(region -> region.loadAndCheck(want));
                }
                if (world.random.nextInt(3) > 0) {
                    long later = tick + world.random.nextInt(1, world.window.fetchTicks() + 1);
                    RegionMap coming = world.random.nextBoolean() ? map : world.newMap(map, tick);
                    regions.forEach(
                            region -> region.fetchAndCheck(new RegionView(later, world.window.epochOf(later), coming)));
                    map = world.random.nextBoolean() ? map : coming;
                }
                for (int shard = 0; shard < SHARDS; shard++) {
                    if (world.random.nextInt(4) > 0) {
                        world.servers[shard][0].workAhead(tick);
                        world.servers[shard][0].rest(step == 0 ? tick : tick - world.random.nextInt(2));
                    }
                }
                if (step >= skipsTo) {
                    skipping.loadAndCheck(
                            new RegionView(tick, world.window.epochOf(tick + world.random.nextInt(2)), map));
                    skipsTo = step + world.random.nextInt(1, World.LAG + 1);
                }
                if (step > 2 * world.window.size() + World.LAG) {
                    behind.loadAndCheck(new RegionView(tick - World.LAG, world.window.epochOf(tick - World.LAG), map));
                }
            }
        }
    }

    @Test
    void aLargeReplyIsTheSameWhicheverOfItsTasksEndsLast() {
        Window window = new Window(3);
        PositionTable table = new PositionTable(window);
        SplittableRandom random = new SplittableRandom(1);
        long[] vehicles =
                random.longs(2 * Steps.PATHS_A_TASK + 77, 0, Long.MAX_VALUE).toArray();
        for (int tick = 0; tick < 2; tick++) {
            long[] points = LongStream.of(vehicles)
                    .map(_ -> Point.of(random.nextInt(1 << 23), random.nextInt(1 << 15)))
                    .toArray();
            table.store(tick, vehicles, points, vehicles.length, new byte[vehicles.length]);
        }
        table.seal(1);
        Workers backwards = (count, task) -> IntStream.range(0, count).forEach(i -> task.accept(count - 1 - i));
        PathServer server = new PathServer(table, window, new Samples.Grid(1 << 10), backwards);
        PathRoster roster = new PathRoster(window, 1, 0);
        ListSink sink = new ListSink();
        for (int tick = 0; tick < 2; tick++) {
            RegionView view = new RegionView(tick, tick, RegionMap.even(0, new int[] {0}));
            var _ = sink.load(() ->
                    roster.apply(view, new byte[][] {server.answer(roster.request(0, view))}, sink, backwards));
        }
        assertThat(sink.paths().values())
                .hasSize(vehicles.length)
                .allSatisfy(path -> assertThat(path.points()[2])
                        .isEqualTo(table.positions(path.vehicle(), 1).get(1L)));
    }

    @Test
    void pathsAreKeyedOnceAnEpochWhateverTicksAndMapsAreAskedFor() {
        Window window = new Window(60);
        PositionTable table = new PositionTable(window);
        long[] vehicles = LongStream.range(0, 500).toArray();
        for (int tick = 0; tick < 100; tick++) {
            table.store(
                    tick,
                    vehicles,
                    LongStream.of(vehicles).map(v -> Point.of((int) v, 7)).toArray(),
                    500,
                    new byte[500]);
        }
        table.seal(99);
        AtomicLong keyings = new AtomicLong();
        Plane grid = new Samples.Grid(1 << 10);
        PathServer server = new PathServer(table, window, new Plane() {
            @Override
            public long locate(long point) {
                keyings.incrementAndGet();
                return grid.locate(point);
            }

            @Override
            public int side() {
                return grid.side();
            }
        });
        PathRoster roster = new PathRoster(window, 1, 0);
        // Every map gives this server the same paths, by other bounds.
        LongFunction<RegionView> view = tick -> new RegionView(
                tick,
                88,
                new RegionMap(tick, new int[] {0, 1}, new long[] {0, Curve.END - tick}, new long[2], new int[] {0, 1}));
        assertThat(loadUnlessExpired(server, roster, view.apply(88), new ListSink()))
                .isTrue();
        assertThat(keyings.getAndSet(0)).isPositive();
        for (long tick : new long[] {89, 92, 95}) {
            roster.apply(
                    view.apply(tick),
                    new byte[][] {server.answer(roster.request(0, view.apply(tick)))},
                    PathSink.DISCARD,
                    Workers.INLINE);
        }
        assertThat(roster.pathCount()).isEqualTo(500);
        assertThat(keyings).hasValue(0);
    }

    @Test
    void aReplicaThatLearnsForAWindowKeysCheaplyAndAlike() {
        for (int seed = 0; seed < 10; seed++) {
            World world = new World(new Window(60), seed);
            PathServer learner = new PathServer(world.tables[0][1], world.window, world.plane);
            int adopted = 0;
            for (int step = 0; step < 200; step++) {
                long tick = world.step();
                long epoch = world.window.newestKeyedEpoch(tick);
                if (step < 70 || tick != world.window.lastKeyTick(epoch)) {
                    continue;
                }
                byte[] keys = world.servers[0][0].keys(epoch);
                if (!learner.keysCheaply(epoch)) {
                    learner.adoptKeys(epoch, keys);
                    learner.learnToKey(epoch);
                    adopted++;
                }
                assertThat(learner.keys(epoch)).isEqualTo(keys);
            }
            assertThat(adopted).isEqualTo(5);
        }
    }

    @Test
    void keysOfOtherVehiclesAreNotAdopted() {
        Window window = new Window(60);
        List<PathServer> replicas = LongStream.of(1, 2)
                .mapToObj(vehicle -> {
                    PositionTable table = new PositionTable(window);
                    table.store(0, new long[] {vehicle}, new long[] {Point.of(1, 7)}, 1, new byte[1]);
                    table.seal(3);
                    return new PathServer(table, window, new Samples.Grid(1 << 10));
                })
                .toList();
        replicas.get(1).adoptKeys(8, replicas.get(0).keys(8));
        assertThat(replicas.get(1).hasKeys(8)).isFalse();
    }

    @Test
    void aReplyThatDoesNotFitChangesNothing() {
        World world = new World(new Window(12), 1);
        Region region = new Region(world, 0);
        RegionMap map = RegionMap.even(0, new int[] {0});
        long first = world.step();
        region.loadAndCheck(new RegionView(first, world.window.epochOf(first), map));
        long tick = world.step();
        RegionView want = new RegionView(tick, world.window.epochOf(tick), map);

        byte[][] replies = region.ask(want);
        byte[][] swapped = {replies[1], replies[0]};
        assertThatThrownBy(() -> region.apply(want, swapped)).hasMessageContaining("do not fit");
        RegionView otherMap = new RegionView(tick, want.epoch(), RegionMap.even(1, new int[] {0}));
        assertThatThrownBy(() -> region.apply(otherMap, replies)).hasMessageContaining("do not fit");
        region.loadAndCheck(want);
        assertThatThrownBy(() -> region.apply(want, replies)).hasMessageContaining("do not fit");
        assertThatThrownBy(() -> region.ask(new RegionView(first, world.window.epochOf(first), map)))
                .hasMessageContaining("cannot load tick");
    }

    @Test
    void readersOnOtherThreadsAreUndisturbedByTheWriter() throws Exception {
        Window window = new Window(6);
        PositionTable table = new PositionTable(window, new Samples.ReusedScratch());
        PathServer server = new PathServer(table, window, new Samples.Grid(1 << 16));
        AtomicLong readThrough = new AtomicLong();
        AtomicBoolean done = new AtomicBoolean();
        Runnable writer = () -> {
            for (long tick = 0; !done.get(); tick++) {
                long now = tick;
                long[] vehicles = LongStream.range(20 * tick, 20 * tick + 300).toArray();
                table.store(
                        tick,
                        vehicles,
                        LongStream.of(vehicles)
                                .map(v -> Point.of((int) v, (int) now))
                                .toArray(),
                        300,
                        new byte[300]);
                table.seal(tick);
                table.offload();
                table.dropBefore(tick - 2L * window.size() - 4);
                while (tick > readThrough.get() + 20 && !done.get()) {
                    Thread.onSpinWait();
                }
            }
        };
        CompletableFuture<Void> writing = CompletableFuture.runAsync(writer, task -> new Thread(task).start());
        try {
            for (int checked = 0; checked < 200; ) {
                long tick = Math.max(0, table.sealed());
                readThrough.set(tick);
                RegionView want = new RegionView(tick, window.epochOf(tick), RegionMap.even(0, new int[] {0}));
                PathRoster roster = new PathRoster(window, 1, 0);
                ListSink sink = new ListSink();
                if (tick > 0 && loadUnlessExpired(server, roster, want, sink)) {
                    assertThat(sink.paths()).hasSize(300 + 20 * (int) Math.min(tick, window.size() - 1));
                    sink.paths()
                            .forEach((vehicle, path) -> assertThat(path.points()[window.size() - 1])
                                    .isEqualTo(Point.of(vehicle.intValue(), (int) (tick - path.silentTicks()))));
                    checked++;
                }
            }
        } finally {
            done.set(true);
        }
        writing.get();
    }

    private static boolean loadUnlessExpired(PathServer server, PathRoster roster, RegionView want, ListSink sink) {
        try {
            roster.apply(want, new byte[][] {server.answer(roster.request(0, want))}, sink, Workers.INLINE);
            return true;
        } catch (PositionTable.ExpiredException e) {
            return false;
        }
    }

    /** Traffic with gaps of every length around W, stored on two replicas of each shard in opposite orders. */
    private static final class World {
        static final int LAG = 7;

        final Window window;
        final SplittableRandom random;
        final Plane plane;
        final NaiveLog naive;
        final PathKeys keys;
        final PositionTable[][] tables = new PositionTable[SHARDS][2];
        final PathServer[][] servers = new PathServer[SHARDS][2];
        private final long[] ids;
        private final long[] points;
        private final long[] nextReport;
        private final Map<Long, Map<Long, VehiclePath>> pathsByTick = new HashMap<>();
        private long tick;

        World(Window window, long seed) {
            this.window = window;
            random = new SplittableRandom(seed);
            plane = new Samples.Grid(1 << random.nextInt(31));
            naive = new NaiveLog(window);
            keys = new PathKeys(window, plane);
            tick = random.nextBoolean() ? -1 : 1_800_000_000L + random.nextInt(60);
            ids = LongStream.concat(LongStream.of(0, Long.MAX_VALUE), random.longs(70, 1, Long.MAX_VALUE))
                    .toArray();
            points = new long[ids.length];
            nextReport = new long[ids.length];
            for (int shard = 0; shard < SHARDS; shard++) {
                for (int replica = 0; replica < 2; replica++) {
                    tables[shard][replica] = new PositionTable(window, new Samples.ReusedScratch());
                    servers[shard][replica] = new PathServer(tables[shard][replica], window, plane);
                }
            }
        }

        /** Stores and seals one more tick. */
        long step() {
            int[] reporting = advance();
            for (int n = 0; n < reporting.length; n++) {
                store(reporting[n], 0);
                store(reporting[reporting.length - 1 - n], 1);
            }
            return seal();
        }

        private int[] advance() {
            tick++;
            int[] reporting = IntStream.range(0, ids.length)
                    .filter(i -> nextReport[i] <= tick)
                    .toArray();
            for (int i : reporting) {
                move(i);
                naive.store(tick, ids[i], points[i]);
            }
            return reporting;
        }

        private long seal() {
            for (int shard = 0; shard < SHARDS; shard++) {
                for (int replica = 0; replica < 2; replica++) {
                    tables[shard][replica].seal(tick);
                    tables[shard][replica].dropBefore(tick - LAG - 2L * window.size() + 1);
                }
                tables[shard][0].offload();
                if (random.nextInt(10) == 0) {
                    servers[shard][1] = new PathServer(tables[shard][1], window, plane);
                }
            }
            return tick;
        }

        /** At random, so that a replica's own centres are whole, in part or broken off when it next keys. */
        void passKeys(long at) {
            long epoch = window.newestKeyedEpoch(at);
            for (int shard = 0; shard < SHARDS && window.lag() > 0 && at == window.lastKeyTick(epoch); shard++) {
                int from = random.nextInt(4) == 0 ? 1 : 0;
                PathServer taker = servers[shard][1 - from];
                if (random.nextInt(5) > 0) {
                    taker.adoptKeys(epoch, servers[shard][from].keys(epoch));
                    assertThat(taker.hasKeys(epoch)).isTrue();
                    if (random.nextInt(8) > 0) {
                        taker.learnToKey(epoch);
                    }
                }
            }
        }

        int shardOf(long vehicle) {
            return IntStream.range(0, ids.length)
                            .filter(i -> ids[i] == vehicle)
                            .findFirst()
                            .orElseThrow()
                    % SHARDS;
        }

        Map<Long, VehiclePath> paths(long at) {
            return pathsByTick.computeIfAbsent(at, naive::paths);
        }

        Cut place(VehiclePath path, long at, long epoch) {
            return new Cut(keys.key(keys.centre(path.points(), at, epoch)), path.vehicle());
        }

        RegionMap newMap(RegionMap old, long at) {
            List<Cut> places = paths(at).values().stream()
                    .map(path -> place(path, at, window.epochOf(at)))
                    .toList();
            return Samples.mapAround(old.number() + random.nextInt(2), SERVERS, places, random);
        }

        private void move(int i) {
            int size = window.size();
            int[] gaps = {2, size - 1, size, size + 1, size + 2, 3 * size + LAG, random.nextInt(1, size + 1)};
            boolean steady = random.nextInt(i % 3 == 0 ? 2 : 40) > 0;
            nextReport[i] = tick + (steady ? 1 : gaps[random.nextInt(gaps.length)]);
            if (i % 7 > 0) {
                int offset = Math.clamp(
                        Point.offset(points[i]) + (long) (random.nextInt() >> random.nextInt(15, 32)),
                        0,
                        Integer.MAX_VALUE);
                points[i] = random.nextInt(6) == 0 ? Samples.anyPoint(random) : Point.of(Point.edge(points[i]), offset);
            }
        }

        private void store(int i, int replica) {
            tables[i % SHARDS][replica].store(tick, new long[] {ids[i]}, new long[] {points[i]}, 1, new byte[1]);
        }
    }

    private static final class Region {
        private final World world;
        private final int server;
        private final PathRoster roster;
        private final ListSink sink = new ListSink();
        private @Nullable RegionView held;

        /** By shard, the view whose paths it holds beside its own. */
        private final Map<Integer, RegionView> fetched = new HashMap<>();

        Region(World world, int server) {
            this.world = world;
            this.server = server;
            roster = new PathRoster(world.window, SHARDS, server);
        }

        byte[][] ask(RegionView want) {
            byte[][] replies = new byte[SHARDS][];
            for (int shard = 0; shard < SHARDS; shard++) {
                byte[] request = roster.request(shard, want);
                replies[shard] = world.servers[shard][world.random.nextInt(2)].answer(request);
                if (world.random.nextInt(4) == 0) {
                    assertThat(world.servers[shard][world.random.nextInt(2)].answer(request))
                            .isEqualTo(replies[shard]);
                }
            }
            return replies;
        }

        int apply(RegionView want, byte[][] replies) {
            int[] added = {0};
            roster.apply(want, replies, sink, (_, changes) -> added[0] += sink.load(changes), Workers.INLINE);
            return added[0];
        }

        void loadAndCheck(RegionView want) {
            if (world.random.nextInt(8) == 0) {
                ask(new RegionView(want.tick(), want.epoch(), world.newMap(want.map(), want.tick())));
            }
            Set<Long> before = new HashSet<>(sink.paths().keySet());
            long migratedBefore = roster.migrated();
            int added = apply(want, ask(want));
            // A vehicle on a new trip comes as a new path.
            for (long tick = held == null ? want.tick() : held.tick(); tick < want.tick(); tick++) {
                before.retainAll(world.paths(tick).keySet());
            }

            fetched.values().removeIf(view -> view.tick() <= want.tick());
            List<Long> expected = check(want);
            expected.removeAll(before);
            assertThat(added).as("windows sent").isEqualTo(expected.size());
            expected.retainAll(
                    held == null ? Set.of() : world.paths(held.tick()).keySet());
            assertThat(roster.migrated() - migratedBefore).isEqualTo(expected.size());
            held = want;
        }

        /** Some replies are lost. */
        void fetchAndCheck(RegionView later) {
            Map<Integer, byte[]> replies = roster.fetchRequests(later);
            replies.keySet().removeIf(_ -> world.random.nextInt(6) == 0);
            replies.replaceAll((shard, request) -> world.servers[shard][world.random.nextInt(2)].answer(request));
            roster.applyFetched(later, replies, sink, (_, changes) -> sink.load(changes), Workers.INLINE);
            replies.keySet().forEach(shard -> fetched.put(shard, later));
            check(Objects.requireNonNull(held));
        }

        private boolean owns(RegionView view, VehiclePath path, long tick) {
            return view.map().owner(world.place(path, tick, view.epoch()).key(), path.vehicle()) == server;
        }

        /** Gives the vehicles that it must hold, and does. */
        private List<Long> check(RegionView want) {
            Map<Long, VehiclePath> actual = sink.paths();
            List<Long> expected = new ArrayList<>();
            for (VehiclePath path : world.paths(want.tick()).values()) {
                RegionView later = fetched.get(world.shardOf(path.vehicle()));
                if (owns(want, path, want.tick()) || (later != null && owns(later, path, want.tick()))) {
                    expected.add(path.vehicle());
                    VehiclePath got = Objects.requireNonNull(actual.get(path.vehicle()), () -> "missing in " + want);
                    assertThat(got.points()).isEqualTo(path.points());
                    assertThat(got.silentTicks()).isEqualTo(path.silentTicks());
                }
            }
            assertThat(actual).hasSameSizeAs(expected);
            return expected;
        }
    }
}
