package io.tailwatch.paths.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Outcome;
import io.tailwatch.paths.NaiveLog;
import io.tailwatch.paths.Samples;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.testkit.ArrayBytes;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PositionTableTest {
    private static final Window WINDOW = new Window(4);

    @Test
    void outcomesAndSavedPositionsMatchTheContract() {
        for (long seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            PositionTable table = new PositionTable(WINDOW, new Samples.ReusedScratch());
            NaiveLog naive = new NaiveLog(WINDOW);
            long[] somePoints =
                    LongStream.generate(() -> Samples.anyPoint(random)).limit(3).toArray();
            for (long now = 0; now < 150; now++) {
                long tick = Math.max(0, now + random.nextInt(-12, 3));
                // The fleet drifts, so that slots are freed and reused.
                long[] vehicles = random.longs(random.nextInt(1500), 40 * now, 40 * now + 1500)
                        .toArray();
                long[] points = random.ints(vehicles.length, 0, 3)
                        .mapToLong(i -> somePoints[i])
                        .toArray();
                byte[] outcomes = new byte[vehicles.length];
                byte[] expected = new byte[vehicles.length];
                table.store(tick, vehicles, points, vehicles.length, outcomes);
                for (int i = 0; i < vehicles.length; i++) {
                    boolean known = naive.positions(vehicles[i]).containsKey(tick);
                    Outcome outcome = naive.store(tick, vehicles[i], points[i]);
                    expected[i] = known && outcome == Outcome.ACCEPTED ? PositionTable.REPEATED : outcome.code();
                }
                assertThat(outcomes).as("seed %d, tick %d", seed, tick).isEqualTo(expected);

                naive.sealed = now - 5;
                naive.retainedFrom = now - 10;
                table.seal(naive.sealed);
                table.offload();
                table.dropBefore(naive.retainedFrom);
                long vehicle = 40 * now + random.nextInt(1000);
                assertThat(saved(table, vehicle))
                        .isEqualTo(naive.positions(vehicle).tailMap(naive.retainedFrom));
            }
        }
    }

    @Test
    void aRepeatIsComparedWithItsOwnPositionHoweverLongAgoThatCame() {
        var table = new PositionTable(WINDOW);
        var random = new SplittableRandom(1);
        for (long tick = 0; tick < 3; tick++) {
            for (long stored = 3000; stored <= 30_000; stored += 3000) {
                long[] fresh = LongStream.range(stored - 3000, stored).toArray();
                table.store(tick, fresh, pointsOf(fresh), fresh.length, new byte[fresh.length]);
                // Each reaches further back, and the last to the tick's first position.
                long[] repeats = {stored - 1, stored - 1 - random.nextLong(stored), stored - stored * stored / 30_000};
                byte[] outcomes = new byte[repeats.length];
                table.store(tick, repeats, pointsOf(repeats), repeats.length, outcomes);
                assertThat(outcomes).containsOnly(PositionTable.REPEATED);
            }
            table.seal(tick);
        }
    }

    private static long[] pointsOf(long[] vehicles) {
        return LongStream.of(vehicles)
                .map(vehicle -> Point.of((int) vehicle, 7))
                .toArray();
    }

    @Test
    void aVehicleIsCountedAsLiveForItsWindowAndNotMuchLonger() {
        PositionTable table = new PositionTable(new Window(60));
        for (int tick = 0; tick < 400; tick++) {
            table.store(tick, new long[] {tick}, new long[1], 1, new byte[1]);
            table.seal(tick);
            table.dropBefore(tick - 225);
            assertThat(table.liveCount()).isBetween(Math.min(tick + 1, 60), 60 + 2 * TickSpans.TICKS);
        }
        assertThat(table.vehicleCount()).isGreaterThan(225);
    }

    @Test
    void farApartTicksCostAFewBitsASlot() {
        PositionTable table = new PositionTable(WINDOW);
        fill(table, 0, 0, 100_000);
        long before = ArrayBytes.of(table);
        for (long i = 1; i <= 1000; i++) {
            fill(table, i * 1_000_000_000L, 97 * i, 1);
        }
        assertThat(ArrayBytes.of(table) - before).as("open").isLessThan(1000 * (4500 + 100_000 / 8));
        table.seal(1000 * 1_000_000_000L);
        assertThat(ArrayBytes.of(table) - before).as("sealed").isLessThan(1000 * (3 * 100_000 / 8));
        assertThat(saved(table, 97)).containsOnlyKeys(0L, 1_000_000_000L);
    }

    @Test
    void theHeapHoldsUnderAHundredBytesAVehicleAndShrinksWithTheFleet() {
        var scratch = new Samples.ReusedScratch();
        PositionTable table = new PositionTable(WINDOW, scratch);
        for (long tick = 0; tick < 400; tick++) {
            fill(table, tick + 1, 0, tick < 200 ? 10_000 : 100);
            table.seal(tick);
            table.offload();
            table.dropBefore(tick - 100);
            if (tick == 199) {
                assertThat(ArrayBytes.of(table, scratch.copies.toArray()) / 10_000)
                        .isBetween(40L, 100L);
                assertThat(scratch.bytes() / (101 * 10_000.0)).isBetween(4.0, 4.5);
            }
        }
        assertThat(table.vehicleCount()).isEqualTo(100);
        assertThat(ArrayBytes.of(table, scratch.copies.toArray())).isLessThan(30_000);
    }

    @Test
    void aClosedTableVouchesForNothingAndGivesItsScratchBackAfterItsLastReader() {
        var scratch = new Samples.ReusedScratch();
        PositionTable table = new PositionTable(WINDOW, scratch);
        fill(table, 0, 0, 100);
        table.seal(0);
        table.offload();
        try (SealedTicks reading = table.read(0, 0)) {
            table.close();
            assertThat(reading.column(0).point(7)).isEqualTo(pointOf(7));
        }
        assertThat(scratch.copies).isEmpty();
        byte[] outcome = new byte[1];
        table.store(0, new long[] {7}, new long[] {pointOf(7)}, 1, outcome);
        assertThat(outcome).containsExactly(Outcome.UNAVAILABLE.code());
    }

    @Test
    void slotsAreFreedWhenTheirPositionsExpireButNotUnderAReader() {
        PositionTable table = new PositionTable(WINDOW);
        fill(table, 0, 0, 3000);
        table.seal(0);
        try (SealedTicks reading = table.read(0, 0)) {
            table.dropBefore(1);
            fill(table, 1, 5000, 3000);
            assertThat(reading.vehicle(7)).isEqualTo(7);
            assertThat(reading.column(0).point(7)).isEqualTo(pointOf(7));
        }
        table.dropBefore(1);
        assertThat(table.vehicleCount()).isEqualTo(3000);
        table.dropBefore(2);
        assertThat(table.vehicleCount()).isZero();
    }

    @Test
    void aVehicleThatOnlyAnExpiredTickNumberedKeepsItsSlot() {
        PositionTable leader = new PositionTable(WINDOW);
        PositionTable restored = new PositionTable(WINDOW);
        for (long tick : new long[] {4, 6}) {
            restored.dropBefore(Math.max(5, tick));
            // As the first of these ticks expires, unused slots are freed, and the second takes them.
            fill(restored, Math.max(5, tick), 100 * tick, (int) tick);
            var vehicles = Objects.requireNonNull(leader.number(tick, new long[] {7}, 1, new long[1]));
            leader.store(tick, vehicles, new long[] {pointOf(7)}, LoggedNames.NONE, Stamp.NO_STAMPS, new byte[1]);
            restored.store(tick, vehicles, new long[] {pointOf(7)}, LoggedNames.NONE, Stamp.NO_STAMPS, new byte[1]);
        }
        assertThat(saved(restored, 7)).isEqualTo(Map.of(6L, pointOf(7)));
    }

    @Test
    void refusesToReadOpenOrExpiredTicks() {
        PositionTable table = new PositionTable(WINDOW);
        table.seal(20);
        table.dropBefore(10);
        table.read(16, 16).close();
        assertThatThrownBy(() -> table.read(15, 16)).isInstanceOf(PositionTable.ExpiredException.class);
        assertThatThrownBy(() -> table.read(20, 21)).hasMessageContaining("21 is not sealed");
    }

    private static Map<Long, Long> saved(PositionTable table, long vehicle) {
        return table.positions(vehicle, Long.MIN_VALUE);
    }

    private static void fill(PositionTable table, long tick, long firstVehicle, int count) {
        long[] vehicles = LongStream.range(firstVehicle, firstVehicle + count).toArray();
        table.store(
                tick,
                vehicles,
                LongStream.of(vehicles).map(PositionTableTest::pointOf).toArray(),
                count,
                new byte[count]);
    }

    private static long pointOf(long vehicle) {
        return Point.of((int) (vehicle * 7919 % 1_000_000), (int) (vehicle % 3000));
    }
}
