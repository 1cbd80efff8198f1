package io.tailwatch.server.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tailwatch.control.QueriesTooLargeError;
import io.tailwatch.control.QueryLimit;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.engine.trail.Trails;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.replica.ReplicaRoom;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.WindowCodec;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.region.QueryRoom;
import io.tailwatch.roads.Point;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

class MemoryAccountTest {
    private static final int SHARDS = 12;
    private static final int CITY_EDGES = 767_096;
    private static final long SMALL_MACHINE = (8L << 30) * 60 / 100;
    private static final QueryLoad CITY_QUERIES = new QueryLoad(50_000, 50_000, 500_000);

    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final SteppedNetwork network = new SteppedNetwork(time, 5);
    private final ClusterConfig foundedByThree = new ClusterConfig(
            ClusterConfig.FORMAT, "c", network.members.subList(0, 3), SHARDS, 60, Schedule.WALL, "cost");

    private MemoryAccount account(int server, long heap, long vehicles, QueryLoad queries) {
        MemoryAccount account = new MemoryAccount(network.ends.get(server), foundedByThree, CITY_EDGES, heap);
        account.update(vehicles / SHARDS, vehicles / SHARDS, 0, queries, Set.of());
        return account;
    }

    @Test
    void theCityFitsThreeSmallMachinesWithItsTurnoverButThreeCitiesDoNot() {
        MemoryAccount account = account(0, SMALL_MACHINE, 2_000_000, CITY_QUERIES);
        assertThat(account.headroom().roomForVehicles()).isBetween(400_000L, 4_000_000L);

        account.update(2_600_000 / SHARDS, 2_200_000 / SHARDS, 0, CITY_QUERIES, Set.of());
        Headroom headroom = account.headroom();

        assertThat(headroom.roomForVehicles()).isBetween(1L, 3_400_000L);
        assertThat(headroom.roomForQueries()).isPositive();
    }

    @Test
    void fiveReplicasLeaveRoomForTheLossOfTwoServers() {
        List<Member> nine = IntStream.range(0, 9)
                .mapToObj(id -> new Member(id, "server-" + id, 1, 2))
                .toList();
        var three = new ClusterConfig(ClusterConfig.FORMAT, "c", nine, 56, 60, Schedule.WALL, "cost");
        Footprint usual = Footprint.of(nine, three, 0);
        Footprint safer = Footprint.of(nine, three.withReplicas(5), 0);

        assertThat(usual.regionShare()).isEqualTo(1.25 / 8);
        assertThat(safer.regionShare()).isEqualTo(1.25 / 7);
        assertThat(safer.logBytesPerVehicle()).isGreaterThan(usual.logBytesPerVehicle() * 5 / 3);
    }

    @Test
    void aLoadThatFitsOnlyThreeReplicasAllowsNoChangeToFive() {
        for (int server = 1; server < 5; server++) {
            account(server, SMALL_MACHINE, 0, CITY_QUERIES);
        }
        time.advance(Duration.ofSeconds(2));
        MemoryAccount empty = account(0, SMALL_MACHINE, 0, CITY_QUERIES);
        assertThat(empty.objectionToReplicas(5)).isEmpty();

        long all = empty.headroom().roomForVehicles();
        MemoryAccount full = account(0, SMALL_MACHINE, all * 9 / 10, CITY_QUERIES);
        assertThat(full.objectionToReplicas(5).orElse("")).contains("add servers");
        assertThat(full.objectionToReplicas(3)).isEmpty();
    }

    @Test
    void namesTakeRoomFromVehiclesAndQueriesOnEveryServerButAreNotCountedAsVehicles() {
        MemoryAccount holder = account(0, SMALL_MACHINE, 2_000_000, CITY_QUERIES);
        Headroom numeric = holder.headroom();

        holder.update(2_000_000 / SHARDS, 2_000_000 / SHARDS, 360_000 / SHARDS, CITY_QUERIES, Set.of());
        time.advance(Duration.ofSeconds(2));

        for (Headroom named : List.of(
                holder.headroom(), account(1, SMALL_MACHINE, 0, CITY_QUERIES).headroom())) {
            assertThat(named.vehicles()).isCloseTo(numeric.vehicles(), Percentage.withPercentage(2));
            assertThat(named.roomForVehicles()).isBetween(1L, numeric.roomForVehicles() - 360_000);
            assertThat(named.roomForQueries()).isLessThan(numeric.roomForQueries() * 9 / 10);
        }
    }

    @Test
    void theCacheOfNamesTakesRoomOnlyAsFarAsThereAreNames() {
        MemoryAccount account = account(0, SMALL_MACHINE, 1_000_000, CITY_QUERIES);
        long numeric = account.shardVehicles();

        account.update(1_000_000 / SHARDS, 1_000_000 / SHARDS, 1, CITY_QUERIES, Set.of());
        assertThat(account.shardVehicles()).isBetween(numeric * 98 / 100, numeric - 1);

        account.update(1_000_000 / SHARDS, 1_000_000 / SHARDS, 180_000 / SHARDS, CITY_QUERIES, Set.of());
        assertThat(account.shardVehicles()).isBetween(numeric * 90 / 100, numeric * 96 / 100);
    }

    /** Five machines of 16 GiB, of which the kernel keeps a little. */
    private MemoryAccount country(long inTheLog, long live, long queries) {
        var config = new ClusterConfig(ClusterConfig.FORMAT, "c", network.members, 5, 60, Schedule.WALL, "cost");
        var account = new MemoryAccount(network.ends.getFirst(), config, 2_300_000, (16_000L << 20) * 60 / 100);
        account.update(inTheLog / 5, live / 5, 0, new QueryLoad(queries * 5 / 4, queries, 10 * queries), Set.of());
        return account;
    }

    @Test
    void bothCountriesFitFiveMachinesWithTheirTurnover() {
        for (MemoryAccount account :
                List.of(country(7_900_000, 6_600_000, 180_000), country(2_000_000, 1_650_000, 550_000))) {
            assertThat(account.headroom().roomForVehicles()).isGreaterThan(300_000);
            assertThat(account.headroom().roomForQueries()).isGreaterThan(100_000);
        }
    }

    /** With an hour's rows of a thousand rides a second, those of the last minutes still in the table, and a UUID for every id. */
    @Test
    void thePeakFitsFiveMachinesWithNames() {
        long held = 1_150_000;
        QueryLoad rides = new QueryLoad(held, 1_000_000, 10_000_000, 360 * held + 90 * 3_600_000L, 0, 0);
        MemoryAccount account = ofMachines(5);
        account.update(3_900_000 / 5, 3_300_000 / 5, 3_900_000 / 5 * 18 / 100, rides, Set.of());

        assertThat(account.headroom().roomForQueries()).isGreaterThan(100_000);
        assertThat(account.headroom().roomForVehicles()).isPositive();
        assertThat(account.mostRegionPaths()).isGreaterThan(3_300_000 / 3);
        assertThat(account.queryRoom().mostOwnBytes()).isGreaterThan(1_000_000 / 3 * QueryRoom.ownBytes(60, 10));
    }

    /** Of 16 GiB each, on a map of 3M intersections. */
    private MemoryAccount ofMachines(int count) {
        var many = new SteppedNetwork(time, count);
        var config = new ClusterConfig(ClusterConfig.FORMAT, "c", many.members, count, 60, Schedule.WALL, "cost");
        return new MemoryAccount(many.ends.getFirst(), config, 4_600_000, (16_000L << 20) * 60 / 100);
    }

    @ParameterizedTest
    @CsvSource({"3, 950000", "5, 1800000", "10, 3000000", "20, 4000000", "40, 5000000"})
    void theRoomForQueriesGrowsWithTheServers(int servers, long least) {
        assertThat(ofMachines(servers).headroom().roomForQueries()).isBetween(least, least * 5 / 4);
    }

    @Test
    void oneRegionMayHaveAllTheQueriesOfAClusterThatIsNotFull() {
        MemoryAccount account = ofMachines(40);
        long each = QueryRoom.ownBytes(60, 10);
        assertThat(account.queryRoom().mostOwnBytes())
                .as("before it hears of them")
                .isGreaterThan(500_000 * each);

        account.update(0, 0, 0, new QueryLoad(200_000, 200_000, 2_000_000), Set.of());
        assertThat(account.queryRoom().bytes())
                .isGreaterThan(200_000 * (each + PredictingEngine.usualBytesPerWatch(10)));
    }

    @Test
    void queriesThatAllEndTogetherKeepTheirRoomForTheirLastTicks() {
        MemoryAccount account = ofMachines(5);
        account.update(3_900_000 / 5, 3_300_000 / 5, 0, new QueryLoad(1_200_000, 0, 0), Set.of());

        assertThat(account.queryRoom().bytes())
                .isGreaterThan(1_000_000 / 4 * (QueryRoom.ownBytes(60, 10) + PredictingEngine.usualBytesPerWatch(10)));
    }

    @ParameterizedTest
    @CsvSource({"1", "10", "100"})
    void ridersThatPassAFullLogTakeTheirRoomFromWhatSearchesKeep(int k) {
        MemoryAccount account = ofMachines(5);
        long riders = account.queryLimit().roomFor(k, QueryLoad.NONE);
        QueryLoad full = new QueryLoad(riders, riders, k * riders);
        account.update(0, 0, 0, full, Set.of());
        long others = (long) ((1 + VehicleRoom.RESERVE) * (double) account.shardVehicles());
        account.update(others, others, 0, full, Set.of());
        long before = account.queryRoom().bytes();

        long each = others + riders / 5;
        account.update(each, each, 0, full, Set.of());

        assertThat(account.mostRegionPaths()).isGreaterThan(5 * each / 3 * 99 / 100);
        assertThat(before - account.queryRoom().bytes()).isGreaterThan(riders * 400);
        assertThat(account.queryRoom().bytes()).isGreaterThan(riders / 3 * QueryRoom.ownBytes(60, k));
    }

    @Test
    void allThatHaveLeftMayReturnWhileAServerIsDown() {
        long admitted = 0;
        for (int flood = 0; flood < 20; flood++) {
            admitted = (long) (5
                    * (1 + VehicleRoom.RESERVE)
                    * (double) country(admitted, 0, 180_000).shardVehicles());
        }
        assertThat(admitted).isGreaterThan(country(0, 0, 180_000).shardVehicles() * 7);
        assertThat(country(admitted, admitted, 180_000).mostRegionPaths()).isGreaterThan(admitted / 4);
    }

    @Test
    void thereIsRoomForLosingTheLargestZone() {
        List<Member> zoned = IntStream.range(0, 30)
                .mapToObj(id -> new Member(id, "host", 1, 2, "zone-" + id % 3))
                .toList();
        List<Member> survivorsAndOne =
                zoned.stream().limit(21).map(member -> member.inZone("")).toList();
        assertThat(Footprint.of(zoned, foundedByThree, CITY_EDGES).bytesPerVehicle())
                .isEqualTo(Footprint.of(survivorsAndOne, foundedByThree, CITY_EDGES)
                        .bytesPerVehicle());
    }

    @Test
    void aLeapingRidersProbeIsChargedToItsRegion() {
        int window = 3600;
        var random = new SplittableRandom(1);
        long[] leaps = random.ints(window, 0, CITY_EDGES)
                .mapToLong(edge -> Point.of(edge, random.nextInt(4000)))
                .toArray();
        var probe = new ByteWriter(window);
        WindowCodec.write(leaps, 0, window, 0, probe);

        assertThat(QueryRoom.ownBytes(window, 1) - QueryRoom.ownBytes(0, 1)).isGreaterThan(probe.size());
    }

    @ParameterizedTest
    @CsvSource({"2", "60", "600"})
    void theOutlinesOfAFullRegionFitBeforeAnyTrailQueryComes(int window) {
        var config =
                new ClusterConfig(ClusterConfig.FORMAT, "c", network.members, SHARDS, window, Schedule.WALL, "cost");
        var account = new MemoryAccount(network.ends.getFirst(), config, CITY_EDGES, SMALL_MACHINE);
        long each = (long) PredictingEngine.mostBytesPerPath(window) + Trails.MOST_BYTES_PER_PATH;

        assertThat(account.mostRegionPaths() * each
                        + Footprint.of(network.members, config, CITY_EDGES).fixedBytes())
                .isBetween(SMALL_MACHINE / 2, SMALL_MACHINE * 3 / 4);
    }

    @Test
    void aFleetThatWasAdmittedUnderALargerHeapTakesItsRoomFromTheRegion() {
        MemoryAccount account = account(0, 500 << 20, 2_000_000, QueryLoad.NONE);
        assertThat(account.regionPaths()).isPositive();
        assertThat(account.mostRegionPaths()).isZero();
    }

    @Test
    void noHeapAdmitsQueriesThatWouldStopItsServer() {
        for (long heap = 32 << 20; heap < 1L << 40; heap += heap / 10) {
            var account = new MemoryAccount(network.ends.getFirst(), foundedByThree, 0, heap);
            long most = QueriesTooLargeError.mostTableBytesIn(heap);
            assertThat(List.of(
                            account.queryLimit().maxBytes(),
                            account.copiedQueryLimit().maxBytes()))
                    .allMatch(bytes -> bytes < most);
        }
    }

    @Test
    void aLongWindowIsRefusedOnASmallHeap() {
        MemoryAccount.requireHeapFor(60, 128 << 20);
        MemoryAccount.requireHeapFor(3600, SMALL_MACHINE);
        assertThatExceptionOfType(BadInputException.class)
                .isThrownBy(() -> MemoryAccount.requireHeapFor(3600, 512 << 20))
                .withMessageContaining("3600 ticks needs a heap of at least");
    }

    @Test
    void aRegionsQueriesKeepNoMoreThanWasChargedForThem() {
        long heap = 500 << 20;
        long most = account(0, heap, 0, QueryLoad.NONE).headroom().roomForQueries();
        QueryLoad full = new QueryLoad(most, most, 10 * most);
        long vehicles = (long) (SHARDS
                * (1 + VehicleRoom.RESERVE)
                * (double) account(0, heap, 0, full).shardVehicles());
        MemoryAccount account = account(0, heap, vehicles, full);
        assertThat(account.queryRoom().bytes() - heap / 16)
                .isBetween(
                        account.queryLimit().bytesOf(full) / 2,
                        account.queryLimit().bytesOf(full));
    }

    @CartesianTest
    void aRegionHasRoomForItsShareOfAFullClustersQueriesAndACrowdedRiderBesides(
            @Values(ints = {1, 3, 5, 40}) int servers,
            @Values(ints = {10, 60, 600, 3600}) int window,
            @Values(ints = {1, 100}) int k,
            @CartesianTest.Enum Measure measure,
            @Values(ints = {0, 16}) int excluded) {
        var many = new SteppedNetwork(time, servers);
        var config = new ClusterConfig(ClusterConfig.FORMAT, "c", many.members, SHARDS, window, Schedule.WALL, "cost");
        var account = new MemoryAccount(many.ends.getFirst(), config, CITY_EDGES, SMALL_MACHINE);
        List<Long> exclude = LongStream.range(2, 2 + excluded).boxed().toList();
        Query query = new Query(1, 1, k, "feed", exclude, Query.AT_ONCE, Query.FOREVER, measure);
        QueryLimit limit = account.queryLimit();
        QueryLoad one = QueryLoad.of(query);
        long count = limit.maxBytes() / limit.bytesOf(one);
        var full = new QueryLoad(
                count, count, count * one.sumOfK(), count * one.extraBytes(), count * one.trails(), count * excluded);
        account.update(0, 0, 0, full, Set.of());
        long vehicles = (long) ((1 + VehicleRoom.RESERVE) * (double) account.shardVehicles());
        account.update(vehicles, vehicles, 0, full, Set.of());

        QueryLimit.OfRider ofRider = limit.ofRider();
        long crowd = ofRider == null
                ? 0
                : Math.min(count, ofRider.maxBytes() / ofRider.cost().of(one));
        long inRegion = crowd + (count - crowd) / Math.max(1, servers - 1);
        assertThat(ofRider == null).isEqualTo(servers == 1);
        assertThat(account.queryRoom().mostOwnBytes())
                .isGreaterThanOrEqualTo(inRegion * QueryRoom.ownBytes(window, query) - 1);
    }

    @Test
    void queriesWhoseRidersCameAfterAFullLogCanBeCopiedToTheSameHeap() {
        long most = account(0, SMALL_MACHINE, 0, QueryLoad.NONE).queryLimit().roomFor(1, QueryLoad.NONE);
        QueryLoad full = new QueryLoad(most, most, most);
        long vehicles = SHARDS * account(0, SMALL_MACHINE, 0, full).shardVehicles() + most;
        MemoryAccount standby = account(0, SMALL_MACHINE, vehicles, full);

        assertThat(standby.queryLimit().bytesOf(full))
                .isBetween(
                        standby.queryLimit().maxBytes(),
                        standby.copiedQueryLimit().maxBytes());
    }

    @Test
    void aSecondLayoutNeedsAWideMarginAndIsNamedIfVehiclesAreRefused() {
        MemoryAccount account = account(0, SMALL_MACHINE, 0, QueryLoad.NONE);
        account.holdLayouts(List.of(SHARDS, 2 * SHARDS));
        account.update(0, 0, 0, QueryLoad.NONE, Set.of());
        long most = account.shardVehicles();

        account.update(most / 2, most / 2, 0, QueryLoad.NONE, Set.of());
        assertThat(account.hasRoomForLayout(2 * SHARDS)).isTrue();
        account.update(most * 8 / 10, most * 8 / 10, 0, QueryLoad.NONE, Set.of());
        assertThat(account.hasRoomForLayout(2 * SHARDS)).isFalse();

        account.refusedAVehicle();
        account.update(most, most, 0, QueryLoad.NONE, Set.of());
        assertThat(account.problems()).singleElement().asString().contains("resharding");
    }

    @Test
    void aFloodOfVehiclesOrOfQueriesLeavesRoomForTheOther() {
        long mostVehicles =
                SHARDS * account(0, SMALL_MACHINE, 0, QueryLoad.NONE).shardVehicles();
        Headroom crowded =
                account(0, SMALL_MACHINE, mostVehicles, QueryLoad.NONE).headroom();
        assertThat(crowded.roomForVehicles()).isLessThan(SHARDS);
        assertThat(crowded.roomForQueries()).isGreaterThan(20_000);

        long most = account(0, SMALL_MACHINE, 0, QueryLoad.NONE).headroom().roomForQueries();
        Headroom asked = account(0, SMALL_MACHINE, 0, new QueryLoad(most, most, 10 * most))
                .headroom();
        assertThat(asked.roomForQueries()).isZero();
        assertThat(asked.roomForVehicles()).isGreaterThan(mostVehicles / 4);
    }

    @Test
    void aFullMemoryIsEveryServersProblemWhileOneRefusesVehicles() {
        MemoryAccount leader = account(1, SMALL_MACHINE, 10_000_000, QueryLoad.NONE);
        assertThat(account(0, SMALL_MACHINE, 0, QueryLoad.NONE).problems()).isEmpty();

        leader.refusedAVehicle();
        leader.update(1_000_000, 1_000_000, 0, QueryLoad.NONE, Set.of());
        assertThat(account(0, SMALL_MACHINE, 0, QueryLoad.NONE).problems())
                .isEqualTo(leader.problems())
                .singleElement()
                .asString()
                .contains("new vehicles get in only slowly");

        time.advance(Duration.ofSeconds(21));
        leader.update(1_000_000, 1_000_000, 0, QueryLoad.NONE, Set.of());
        assertThat(account(0, SMALL_MACHINE, 0, QueryLoad.NONE).problems()).isEmpty();
        assertThat(leader.headroom().roomForVehicles()).isZero();
    }

    @Test
    void theSmallestHeapAndTheFullestShardCountWhereverTheyAre() {
        Headroom own = account(1, 700 << 20, 120_000, QueryLoad.NONE).headroom();
        Headroom other = account(0, SMALL_MACHINE, 0, QueryLoad.NONE).headroom();
        assertThat(other.smallestHeapBytes()).isEqualTo(700 << 20);
        assertThat(other.vehicles()).isBetween(120_000L, 123_000L);
        assertThat(other.vehicles() + other.roomForVehicles()).isEqualTo(own.vehicles() + own.roomForVehicles());
    }

    @Test
    void roomGrowsOnceAddedServersAreHeardAndShrinksAsTheyRetire() {
        MemoryAccount account = account(0, SMALL_MACHINE, 0, QueryLoad.NONE);
        long ofThree = account.shardVehicles();
        var _ = account(3, SMALL_MACHINE, 0, QueryLoad.NONE);
        var _ = account(4, SMALL_MACHINE, 0, QueryLoad.NONE);
        account.update(0, 0, 0, QueryLoad.NONE, Set.of());
        assertThat(account.shardVehicles()).isGreaterThan(ofThree * 3 / 2);
        account.update(0, 0, 0, QueryLoad.NONE, Set.of(3, 4));
        assertThat(account.shardVehicles()).isEqualTo(ofThree);
    }

    private MemoryAccount withLongWindow(int shards, long heap) {
        var config = new ClusterConfig(
                ClusterConfig.FORMAT, "c", network.members.subList(0, 3), shards, 3600, Schedule.WALL, "cost");
        return new MemoryAccount(network.ends.getFirst(), config, CITY_EDGES, heap);
    }

    @Test
    void theRidersOfAllAdmittedQueriesFitBesideAFullLog() {
        MemoryAccount account = withLongWindow(SHARDS, SMALL_MACHINE);
        long most = account.queryLimit().roomFor(1, QueryLoad.NONE);
        // Two servers are left after a loss, so each has half of the riders' paths, and may be sent every probe.
        long each = PredictingEngine.mostBytesPerPath(3600) / 2 + 4L * 3600;
        assertThat(most * each).isPositive().isLessThan(account.queryLimit().maxBytes());
    }

    @Test
    void noRegionNeedsMoreFromAShardThanOneMessageHolds() {
        assertThat(withLongWindow(1, 64L << 30).mostRegionPaths() * 9 * 3600).isLessThan(Peers.MAX_BODY_BYTES);
    }

    @Test
    void theTicksThatALongCloseDelayKeepsOpenFitTheHeap() {
        var config = new ClusterConfig(
                ClusterConfig.FORMAT,
                "c",
                network.members.subList(0, 3),
                SHARDS,
                60,
                new Schedule(false, 1000, 180_000),
                "cost");
        long vehicles =
                SHARDS * new MemoryAccount(network.ends.getFirst(), config, CITY_EDGES, SMALL_MACHINE).shardVehicles();
        assertThat(vehicles * 183 * (Integer.BYTES + Long.BYTES)).isLessThan(SMALL_MACHINE / 2);
    }

    /** Every position is sent twice, which makes an open tick as large as it gets. */
    @ParameterizedTest
    @CsvSource({
        "384, 40, 100, 60000, false",
        "400, 12, 100, 60000, false",
        "500, 40, 1000, 180000, false",
        "384, 40, 1000, 500, false",
        "384, 40, 100, 60000, true",
        "400, 12, 500, 60000, true",
        "500, 40, 1000, 180000, true",
        "384, 40, 1000, 500, true"
    })
    void theOpenTicksOfAnAdmittedFleetFitTheReplicasRoom(
            long heapMegabytes, int shards, int tick, int closeDelay, boolean timed) {
        var config = new ClusterConfig(
                ClusterConfig.FORMAT,
                "c",
                network.members.subList(0, 1),
                shards,
                10,
                new Schedule(false, tick, closeDelay),
                "cost");
        long heap = heapMegabytes << 20;
        long limit = new MemoryAccount(network.ends.getFirst(), config, 1000, heap).shardVehicles();
        int fleet = (int) (limit * (1 + VehicleRoom.RESERVE));
        long[] vehicles = LongStream.range(0, fleet).toArray();
        var table = new PositionTable(new Window(config.window()));

        for (int sent = 0; sent < 2 * (closeDelay / tick + 4); sent++) {
            long[] stamps = new long[timed ? fleet : 0];
            Arrays.fill(stamps, Stamp.of(1 + sent / 2, Stamp.Kind.FOR_ITS_TICK));
            table.store(sent / 2, vehicles, new long[fleet], fleet, VehicleNames.NONE, stamps, new byte[fleet]);
        }

        assertThat(fleet).isPositive();
        assertThat(shards * table.heapBytes()).isLessThan(ReplicaRoom.bytesIn(heap));
    }
}
