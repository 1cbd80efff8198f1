package io.tailwatch.log.shards;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.assembly.Sender;
import io.tailwatch.log.assembly.SimulatedLog;
import io.tailwatch.model.Schedule;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What saving costs in messages and entries, and how long it makes senders wait. */
class RoundsTest {
    private static final int TICKS = 8;
    private static final int UNLIMITED = Integer.MAX_VALUE;

    @ParameterizedTest
    @CsvSource({
        "5, 12, 1000, 500",
        "12, 12, 1000, 1400",
        "40, 40, 1000, 10300",
        "100, 100, 400, 15300",
        "40, 40, 100, 3700",
        "40, 12, 1000, 4300",
        "5, 12, 10000, 500"
    })
    void aShardsEntriesAndAGatewaysCallsToItDoNotGrowWithTheClusterOrTheLoad(
            int servers, int shards, int requests, int mostCalls) {
        var cluster = new SimulatedLog(1, servers, shards, Schedule.WALL);
        cluster.servers.forEach(server -> server.clockError = cluster.random.nextInt(-2, 3));
        var sender = new Sender(cluster, UNLIMITED);
        sender.size = 20_000 / requests;
        int warmUp = 1;
        sender.plan(0, requests, warmUp + TICKS, () -> 0);
        cluster.advance(1000 + warmUp * 1000L);
        cluster.entries = 0;
        cluster.calls = 0;
        cluster.advance(TICKS * 1000);

        assertThat(cluster.entries).isLessThan(15 * shards * TICKS);
        assertThat(cluster.calls).isLessThanOrEqualTo(Math.min(10 * servers * shards, mostCalls) * TICKS);
        cluster.advance(1000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
        assertThat(sender.slowestMillis).isLessThan(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void positionsThatComeRightUpToTheCloseCostFewMoreEntries(int servers) {
        var cluster = new SimulatedLog(8, servers, servers, Schedule.WALL);
        int warmUp = 1;
        new Sender(cluster, UNLIMITED).plan(0, 1000, warmUp + TICKS, () ->
                (int) (200 * Math.exp(0.69 * cluster.random.nextGaussian())));
        cluster.advance(1000 + warmUp * 1000L);
        cluster.entries = 0;
        cluster.advance(TICKS * 1000);
        assertThat(cluster.entries).isLessThan(16 * servers * TICKS);
    }

    /** An entry of their own would be one more commit between every close and its results. */
    @Test
    void theLastPositionsOfATickShareItsSealsEntry() {
        var cluster = new SimulatedLog(9, 3, 1, Schedule.WALL);
        var sender = new Sender(cluster, UNLIMITED).plan(0, 1000, 1 + TICKS, () -> 495);
        cluster.advance(2000);
        cluster.entries = 0;
        cluster.advance(TICKS * 1000);
        assertThat(cluster.entries).isLessThanOrEqualTo(11 * TICKS);
        cluster.advance(2000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    @Test
    void readersOfVehiclesShareTheirEntries() {
        var cluster = new SimulatedLog(10, 3, 1, Schedule.WALL);
        long tick = cluster.tick();
        cluster.await(cluster.log(1).save(tick, new long[] {7}, new long[] {5}));
        cluster.entries = 0;
        var reads =
                IntStream.range(0, 1000).mapToObj(_ -> cluster.log(2).recent(7)).toList();
        assertThat(reads)
                .allSatisfy(read -> assertThat(cluster.await(read)).containsExactly(new PositionLog.Saved(tick, 5)));
        assertThat(cluster.entries).isOne();
    }

    /** The documented rule: one connection for each request that is sent in 150 ms. */
    @ParameterizedTest
    @CsvSource({"5, 1000", "40, 1000", "3, 7"})
    void aPoolOfTheDocumentedSizeKeepsUp(int servers, int requests) {
        var cluster = new SimulatedLog(2, servers, servers, Schedule.WALL);
        var sender = new Sender(cluster, requests * 150 / 1000).plan(0, requests, TICKS, () -> 0);
        cluster.advance(1000 + TICKS * 1000 + 250);

        assertThat(sender.sent.size()).isEqualTo(requests * TICKS);
        cluster.advance(1000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    @Test
    void onTheManualClockALoneRequestWaitsForNothingEvenJustAfterALoad() {
        var cluster = new SimulatedLog(4, 12, 12, Schedule.MANUAL);
        new Sender(cluster, UNLIMITED).plan(0, 1000, 2, () -> 0);
        cluster.advance(4000);
        var lone = new Sender(cluster, 1).plan(0, 3, TICKS, () -> 0);
        cluster.advance(2000 + TICKS * 1000);
        assertThat(lone.outcomes()).containsExactly(ACCEPTED);
        assertThat(lone.slowestMillis).isLessThan(30);
    }

    /** A request and its reply take 9 ms on the simulated network and disks. */
    @Test
    void onTheManualClockAClientThatWaitsForEachReplyIsHardlyHeld() {
        var cluster = new SimulatedLog(5, 5, 12, Schedule.MANUAL);
        var serial = new Sender(cluster, 1).plan(0, 75, TICKS, () -> 0);
        cluster.advance(1000 + TICKS * 1000 + 100);

        assertThat(serial.sent.size()).isEqualTo(75 * TICKS);
    }

    @ParameterizedTest
    @CsvSource({"5, 1000, 500", "40, 1000, 500", "12, 200, 100", "12, 730, 35"})
    void holdingMakesNoPositionLate(int servers, long tickMillis, long closeDelayMillis) {
        var cluster = new SimulatedLog(6, servers, servers, new Schedule(false, tickMillis, closeDelayMillis));
        var early = new Sender(cluster, UNLIMITED).plan(0, 500, TICKS, () -> 0);
        // The last of a tick's requests come 5 ms before its close.
        var justInTime = new Sender(cluster, UNLIMITED).plan(100_000, 500, TICKS, () -> (int) closeDelayMillis - 5);
        var late = new Sender(cluster, UNLIMITED).plan(200_000, 50, TICKS, () -> (int) (tickMillis + closeDelayMillis));
        cluster.advance((TICKS + 4) * 1000);
        assertThat(early.outcomes()).containsExactly(ACCEPTED);
        assertThat(justInTime.outcomes()).containsExactly(ACCEPTED);
        assertThat(late.outcomes()).containsExactly(LATE);
    }
}
