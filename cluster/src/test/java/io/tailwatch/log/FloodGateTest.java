package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Outcome;
import io.tailwatch.paths.PositionTable;
import io.tailwatch.paths.Window;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FloodGateTest {
    private static final int CAPACITY = 60_000;
    private static final int BATCH = 1000;
    private static final int FLEET = 30_000;

    private final PositionTable table = new PositionTable(new Window(60));
    private final FloodGate gate = new FloodGate(CAPACITY, CAPACITY / 16, 2 * CAPACITY);
    private long tick = 1000;
    private Verdict last = Verdict.HIDDEN;

    /** Offers so many vehicles' positions for the open tick, and returns how many were admitted. */
    private int offer(long firstVehicle, int count) {
        table.seal(tick - 1);
        int admitted = 0;
        for (int from = 0; from < count; from += BATCH) {
            int size = Math.min(BATCH, count - from);
            long[] vehicles = LongStream.range(firstVehicle + from, firstVehicle + from + size)
                    .toArray();
            var batch = PackedPositions.pack(
                    tick, vehicles, new long[size], IntStream.range(0, size).toArray());
            var verdict = new CompletableFuture<Verdict>();
            gate.admit(new Proposer.Offer(0, batch, verdict), table)
                    .ifPresent(kept -> kept.verdict().complete(kept.batch().storeIn(table)));
            last = verdict.join();
            admitted += (int) IntStream.range(0, size)
                    .filter(i -> last.kind() == Verdict.Kind.DECIDED && last.outcome(i) == Outcome.ACCEPTED.code())
                    .count();
        }
        return admitted;
    }

    private void establishFleet() {
        for (int i = 0; i < 15; i++, tick++) {
            assertThat(offer(0, FLEET)).isEqualTo(FLEET);
        }
    }

    @Test
    void aColdClusterTakesAWholeFleetAtOnceButNotAnyNumber() {
        assertThat(offer(0, 5 * CAPACITY)).isEqualTo(2 * CAPACITY);
    }

    @Test
    void aFloodOfNewVehiclesFillsOnlyTheSpareRoomAndDoesSoSlowly() {
        establishFleet();
        int flooding = 0;
        for (int i = 0; i < 50; i++, tick++) {
            int before = flooding;
            flooding = offer(1_000_000, 2 * CAPACITY);
            assertThat(flooding - before).isBetween(0, CAPACITY / 10);
            assertThat(offer(0, FLEET)).isEqualTo(FLEET);
            assertThat(offer(5_000_000 + i, 1)).as("a new rider").isEqualTo(1);
        }
        assertThat(flooding).isBetween(CAPACITY - FLEET - BATCH, CAPACITY - FLEET + BATCH);
    }

    @Test
    void aFleetThatTurnsOverIsNotRefusedDuringAFlood() {
        establishFleet();
        offer(1_000_000, 2 * CAPACITY);
        assertThat(last).isEqualTo(Verdict.TOO_MANY_VEHICLES);
        assertThat(offer(FLEET - BATCH + 10, BATCH)).isEqualTo(BATCH);
    }

    @Test
    void aFloodCannotHideBehindKnownVehicles() {
        establishFleet();
        offer(1_000_000, 2 * CAPACITY);
        assertThat(offer(FLEET - 900, BATCH)).isEqualTo(900);
        assertThat(last.outcome(899)).isEqualTo(Outcome.ACCEPTED.code());
        assertThat(last.outcome(900)).isEqualTo(Outcome.UNAVAILABLE.code());
    }

    @Test
    void repeatsAreRationedAndDoNotKeepOutNextPositions() {
        establishFleet();
        assertThat(offer(0, FLEET / 2)).isEqualTo(FLEET / 2);
        int repeated = IntStream.range(0, 20).map(_ -> offer(0, FLEET / 2)).sum();
        assertThat(repeated).isEqualTo(CAPACITY);
        assertThat(offer(FLEET / 2, FLEET / 2)).isEqualTo(FLEET / 2);
        tick++;
        assertThat(offer(0, FLEET) + offer(0, FLEET)).isEqualTo(2 * FLEET);
    }
}
