package io.tailwatch.log.assembly;

import static io.tailwatch.log.PositionLog.TRUSTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.Slice;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.testkit.Clashes;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shards 0 and 1 give way to 2, 3 and 4. Every vehicle has a name, and its point is its tick. Server 2 is the gateway. */
class ReshardedLogTest {
    private static final long FIRST = SimulatedLog.FIRST_TICK;
    private static final long CUT_AT = FIRST + 6;
    private static final byte ACCEPTED = Outcome.ACCEPTED.code();
    private static final Generations BEGUN =
            Generations.FIRST.beginningToReshard(2, 2, Collections.nCopies(3, List.<Run>of()), FIRST - 1);
    private static final Generations CUT = BEGUN.cuttingOver(2, CUT_AT - 1 - Lease.TICKS, 0);
    private static final Generations WHOLE = CUT.settling(2, true, CUT_AT);
    private static final Layout NEW = CUT.layouts(2).newest();
    private static final List<String> FLEET =
            IntStream.range(0, 60).mapToObj(i -> "van-" + i).toList();

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 2, Schedule.WALL);
    private final PositionLog gateway = cluster.log(2);

    @BeforeEach
    void begin() {
        cluster.found(NEW);
        show(CUT);
    }

    @Test
    void theNewShardsHaveEveryTickWithItsNamesThoughTheirLeadersChange() {
        driveThrough(FIRST + 2);
        NEW.shards().forEach(shard -> cluster.elect(shard, (shard + 1) % 3));
        driveThrough(CUT_AT + 1);

        for (int shard : NEW.shards().toArray()) {
            int group = CUT.newestGroup(shard);
            var table = cluster.replica(shard % 3, group).table();
            long[] own = vehicles(vehicle -> NEW.shardOf(vehicle) == shard);
            assertThat(table.vehicleCount()).isEqualTo(own.length).isPositive();
            assertThat(List.of(table.pointsOf(own, FIRST, CUT_AT)))
                    .containsOnly(LongStream.rangeClosed(FIRST, CUT_AT).toArray());
            VehicleNames names = table.holders(CUT_AT - 1, own).names();
            assertThat(IntStream.range(0, own.length)).allMatch(i -> isNameOf(names, i, own[i]));
        }
    }

    @Test
    void aTickOfTheLongestNamesIsCopiedToo() {
        List<String> crowd = IntStream.range(0, 15_000)
                .mapToObj(i -> "🚕".repeat(250) + i)
                .filter(name -> NEW.shardOf(Names.number(name)) == 2)
                .toList();
        for (List<String> some :
                crowd.stream().gather(Gatherers.windowFixed(500)).toList()) {
            assertThat(cluster.await(save(FIRST + 2, 1, some))).containsOnly(ACCEPTED);
        }
        driveThrough(CUT_AT + 1);

        assertThat(sealed(2)).isEqualTo(CUT_AT);
        assertThat(cluster.replica(2, CUT.newestGroup(2)).table().vehicleCount())
                .isGreaterThan(crowd.size());
    }

    @Test
    void anOldShardsTicksExpireWithThoseOfTheNewOnes() {
        driveThrough(CUT_AT + 2);
        show(WHOLE);

        for (int tick = 0; tick < 260; tick++) {
            cluster.advance(1000);
            long ofTheNew = cluster.replica(0, CUT.newestGroup(3)).table().retainedFrom();
            assertThat(cluster.replica(0, Groups.of(0, 0)).table().retainedFrom())
                    .isEqualTo(ofTheNew);
        }
        assertThat(cluster.replica(0, Groups.of(0, 0)).table().retainedFrom()).isGreaterThan(CUT_AT);
    }

    @Test
    void andNoneExpiresWhileTheControlGroupFixesNoTick() {
        driveThrough(CUT_AT + 2);
        cluster.servers.forEach(server -> server.clock.grant(new Lease(CUT_AT + 2, WHOLE, Tenure.FOUNDER)));
        cluster.advance(300_000);

        assertThat(cluster.await(save(CUT_AT - 1, CUT_AT - 1, FLEET))).containsOnly(ACCEPTED);
    }

    @Test
    void aRepeatAndAVehiclesPathGoByTheLayoutOfEachTick() {
        driveThrough(CUT_AT + 2);
        show(WHOLE);

        for (long tick : List.of(CUT_AT - 1, CUT_AT)) {
            assertThat(cluster.await(save(tick, tick, FLEET))).containsOnly(ACCEPTED);
            assertThat(cluster.await(save(tick, 7, FLEET.subList(0, 3)))).containsOnly(Outcome.CONFLICT.code());
            assertThat(cluster.await(save(tick, tick, List.of("new")))).containsOnly(Outcome.LATE.code());
        }
        assertThat(cluster.await(gateway.recent(Names.number("van-1"), "van-1")))
                .map(PositionLog.Saved::tick)
                .containsExactly(CUT_AT - 4, CUT_AT - 3, CUT_AT - 2, CUT_AT - 1, CUT_AT, CUT_AT + 1, CUT_AT + 2);
    }

    @Test
    void aNameThatWasCopiedHoldsItsNumberAndNeedNotBeAskedForAgain() {
        assertThat(cluster.await(save(FIRST, 1, List.of(Clashes.ONE.first())))).containsOnly(ACCEPTED);
        driveThrough(CUT_AT);
        int shard = NEW.shardOf(Clashes.ONE.number());

        assertThat(cluster.await(save(CUT_AT + 1, 1, List.of(Clashes.ONE.second()))))
                .containsOnly(PositionLog.NAME_TAKEN);
        assertThat(gateway.generationStart(shard, CUT_AT)).isEqualTo(CUT_AT);
        show(WHOLE);
        assertThat(gateway.generationStart(shard, CUT_AT)).isZero();
        assertThat(cluster.await(gateway.names(shard, CUT_AT, new long[] {Clashes.ONE.number()}))
                        .fromTick())
                .isEqualTo(CUT_AT);
    }

    @Test
    void theNewShardsJudgeAFixByTheOldOnesLastTickThoughItComesBeforeThat() {
        driveThrough(CUT_AT - 1);
        long made = cluster.time.wall().millis();
        var newest = FixOrderTest.send(gateway, CUT_AT - 1, made, 1, Stamp.Kind.FOR_ITS_TICK);
        var overtaken = FixOrderTest.send(gateway, CUT_AT, made - 1, 2, Stamp.Kind.FOR_ITS_TICK);

        assertThat(cluster.await(newest)).containsExactly(ACCEPTED);
        assertThat(cluster.await(overtaken)).containsExactly(PositionLog.OLDER_THAN_EARLIER);
        assertThat(cluster.await(FixOrderTest.send(gateway, CUT_AT, made + 1, 3, Stamp.Kind.FOR_ITS_TICK)))
                .containsExactly(ACCEPTED);
        assertThat(cluster.await(FixOrderTest.send(gateway, CUT_AT + 1, made, 1, Stamp.Kind.FOR_ANY_TICK)))
                .containsExactly(ACCEPTED);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/inputs/late-fix-is-a-conflict-at-a-successor.md",
            withExceptions = AssertionError.class)
    void aFixThatWasLateStaysSoAtTheNewShards() {
        driveThrough(CUT_AT - 3);
        long made = cluster.time.wall().millis();
        cluster.await(FixOrderTest.send(gateway, CUT_AT - 2, made, 1, Stamp.Kind.FOR_ITS_TICK));
        byte[] first = cluster.await(FixOrderTest.send(gateway, CUT_AT - 1, made - 1, 2, Stamp.Kind.FOR_ITS_TICK));
        cluster.await(FixOrderTest.send(gateway, CUT_AT - 1, made + 1, 3, Stamp.Kind.FOR_ITS_TICK));
        driveThrough(CUT_AT + 1);

        byte[] again = new byte[1];
        int shard = NEW.shardOf(FixOrderTest.VEHICLE);
        long[] stamps = {Stamp.of(made - 1, Stamp.Kind.FOR_ITS_TICK)};
        cluster.replica(shard % 3, CUT.newestGroup(shard))
                .table()
                .store(
                        CUT_AT - 1,
                        new long[] {FixOrderTest.VEHICLE},
                        new long[] {2},
                        1,
                        VehicleNames.NONE,
                        stamps,
                        again);
        assertThat(again).isEqualTo(first);
    }

    @Test
    void aRepeatWithNoTickFindsAFixFromBeforeTheCopies() {
        long made = FIRST * 1000 - 900;
        assertThat(cluster.await(FixOrderTest.send(gateway, FIRST - 1, made, 1, Stamp.Kind.FOR_ANY_TICK)))
                .containsExactly(ACCEPTED);
        driveThrough(CUT_AT + 1);
        show(WHOLE);

        assertThat(cluster.await(FixOrderTest.send(gateway, CUT_AT + 2, made, 1, Stamp.Kind.TOO_OLD)))
                .containsExactly(ACCEPTED);
        show(WHOLE.forgettingBefore(CUT_AT + 2));
        assertThat(cluster.await(FixOrderTest.send(gateway, CUT_AT + 2, made, 1, Stamp.Kind.TOO_OLD)))
                .containsExactly(Outcome.LATE.code());
    }

    @Test
    void anExportKeepsTheFoundingDivisionAndFollowsTheNews() {
        cluster.servers.get(2).clock.grant(new Lease(CUT_AT - 1 - Lease.TICKS, BEGUN, Tenure.FOUNDER));
        CompletableFuture<TickPositions> askedOfTheOld = gateway.readTick(0, CUT_AT, FIRST);
        driveThrough(CUT_AT - 2);
        assertThat(askedOfTheOld).isNotDone();
        show(CUT);
        driveThrough(CUT_AT + 1);

        assertHas(cluster.await(askedOfTheOld), new Slice(0, 2)::holds);
        for (long tick : List.of(CUT_AT - 1, CUT_AT, CUT_AT + 1)) {
            assertHas(cluster.await(gateway.readTickUnlessAway(1, tick, tick)), new Slice(1, 2)::holds);
        }
    }

    @Test
    void aNewShardSealsNothingOfItsOwnUntilItHasTheLastCopyOrIsToldToGoOn() {
        driveThrough(CUT_AT - 2);
        cluster.withoutLeader.add(Groups.of(0, 0) - 1);
        cluster.advance(2000);
        driveThrough(CUT_AT + 4);

        assertThat(NEW.shards().mapToLong(this::sealed)).containsExactly(CUT_AT - 3, CUT_AT - 3, CUT_AT + 3);
        assertThat(NEW.shards().mapToObj(shard -> gateway.isAbsent(shard, CUT_AT)))
                .containsExactly(true, true, false);

        show(CUT.settling(2, false, CUT_AT + 4));
        assertHas(cluster.await(gateway.readTick(0, CUT_AT + 1, CUT_AT + 1)), new Slice(0, 2)::holds);
        assertThat(gateway.isAbsent(2, CUT_AT + 4)).isFalse();
        assertThat(cluster.log(2).problems()).singleElement().asString().contains("resharded at tick " + CUT_AT);
        CompletableFuture<TickPositions> ofTheOld = gateway.readTick(0, CUT_AT - 1);
        cluster.advance(10_000);
        assertThat(ofTheOld).as("while the old shard may only be restarting").isNotDone();
        cluster.advance(20_000);
        assertThatThrownBy(() -> cluster.await(ofTheOld))
                .hasCauseInstanceOf(PositionLog.AwayException.class)
                .hasMessageContaining("ticks %d to %d", CUT_AT - 1, CUT_AT - 1);
    }

    @Test
    void aSliceIsAwayWithAnyOfItsShardsAndItsPartHasAllOfTheOthers() {
        driveThrough(CUT_AT);
        show(WHOLE);
        cluster.withoutLeader.add(CUT.newestGroup(2) - 1);
        var _ = save(CUT_AT + 1, 1, FLEET);
        cluster.advance(3000);

        assertThatThrownBy(() -> cluster.await(gateway.readTickUnlessAway(0, CUT_AT + 1)))
                .hasCauseInstanceOf(PositionLog.AwayException.class);
        assertThatThrownBy(() -> cluster.await(gateway.readPart(0, CUT_AT + 1)))
                .as("while it may return")
                .hasCauseInstanceOf(PositionLog.AwayException.class);
        show(WHOLE.changing(2, line -> line.suspending(1, CUT_AT).renewing(1, List.of(), CUT_AT)));

        assertHas(
                cluster.await(gateway.readPart(0, CUT_AT + 1)),
                vehicle -> new Slice(0, 2).holds(vehicle) && NEW.shardOf(vehicle) == 3);
    }

    private long sealed(int shard) {
        return cluster.log(shard % 3).sealedThrough(shard);
    }

    private static void assertHas(TickPositions read, LongPredicate wanted) {
        assertThat(read.vehicles()).isNotEmpty().containsExactlyInAnyOrder(vehicles(wanted));
        assertThat(IntStream.range(0, read.vehicles().length))
                .allMatch(i -> isNameOf(read.names(), i, read.vehicles()[i]));
    }

    private static boolean isNameOf(VehicleNames names, int index, long vehicle) {
        return Stream.ofNullable(names.name(index)).anyMatch(name -> Names.number(name) == vehicle);
    }

    private static long[] vehicles(LongPredicate wanted) {
        return FLEET.stream().mapToLong(Names::number).filter(wanted).toArray();
    }

    private void show(Generations view) {
        cluster.servers.forEach(server -> server.clock.grant(new Lease(2 * FIRST, view, Tenure.FOUNDER)));
    }

    /** Saves each tick from the current one on, and ends just after the tick before the last has been sealed and copied. */
    private void driveThrough(long last) {
        for (long tick = cluster.tick() + (cluster.time.wall().millis() % 1000 > 500 ? 1 : 0); tick <= last; tick++) {
            assertThat(cluster.await(save(tick, tick, FLEET))).containsOnly(ACCEPTED);
            cluster.advance(tick * 1000 + 800 - cluster.time.wall().millis());
        }
    }

    private CompletableFuture<byte[]> save(long tick, long point, List<String> names) {
        long[] points = new long[names.size()];
        Arrays.fill(points, point);
        return gateway.save(
                TRUSTED,
                tick,
                names.stream().mapToLong(Names::number).toArray(),
                points,
                VehicleNames.of(names.toArray(String[]::new)));
    }
}
