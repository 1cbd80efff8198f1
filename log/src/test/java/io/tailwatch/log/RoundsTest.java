package io.tailwatch.log;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.time.Duration;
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
        "5, 12, 1000",
        "12, 12, 1000",
        "40, 40, 1000",
        "100, 100, 400",
        "40, 40, 100",
        "40, 12, 1000",
        "5, 12, 10000"
    })
    void aShardsEntriesAndAServersCallsDoNotGrowWithTheClusterOrTheLoad(int servers, int shards, int requests) {
        var cluster = new SimulatedLog(1, servers, shards, Schedule.WALL);
        cluster.servers.forEach(server -> server.clockError = cluster.random.nextInt(-2, 3));
        var sender = new Sender(cluster, UNLIMITED);
        sender.size = 20_000 / requests;
        // Until every server has been the relay once.
        int warmUp = 3 + servers * 2 / 5;
        sender.plan(0, requests, warmUp + TICKS, () -> 0);
        cluster.advance(1000 + warmUp * 1000L);
        cluster.entries = 0;
        cluster.calls = 0;
        cluster.advance(TICKS * 1000);

        assertThat(cluster.entries).isLessThan(15 * shards * TICKS);
        assertThat(cluster.calls).isLessThan((15 * servers + Math.min(requests, 200 * servers)) * TICKS);
        cluster.advance(1000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
        assertThat(sender.slowestMillis).isLessThan(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void positionsThatComeRightUpToTheCloseCostFewMoreEntries(int servers) {
        var cluster = new SimulatedLog(8, servers, servers, Schedule.WALL);
        int warmUp = 3 + servers * 2 / 5;
        new Sender(cluster, UNLIMITED).plan(0, 1000, warmUp + TICKS, () ->
                (int) (200 * Math.exp(0.69 * cluster.random.nextGaussian())));
        cluster.advance(1000 + warmUp * 1000L);
        cluster.entries = 0;
        cluster.advance(TICKS * 1000);
        assertThat(cluster.entries).isLessThan(16 * servers * TICKS);
    }

    /** Each tick's positions take 1,000 requests, and a round of 100 ms would let these pools send 320 or 640. */
    @ParameterizedTest
    @CsvSource({"5, 32, 100", "5, 64, 100", "5, 64, 400", "40, 32, 100", "40, 64, 100", "40, 64, 400"})
    void aSmallPoolOfConnectionsKeepsUp(int servers, int connections, int microsARequest) {
        var cluster = new SimulatedLog(2, servers, servers, Schedule.WALL);
        var sender = new Sender(cluster, connections);
        sender.turnaround = Duration.ofNanos(1000L * microsARequest);
        sender.plan(0, 1000, TICKS, () -> 0);
        cluster.advance(1000 + TICKS * 1000 + 250);

        assertThat(sender.sent.size()).isEqualTo(1000 * TICKS);
        cluster.advance(1000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    /** The second sender is so slow that it seems never to wait for a reply. */
    @ParameterizedTest
    @CsvSource({"5, 28, 100", "40, 28, 100", "5, 64, 700", "40, 64, 700"})
    void aPoolThatRoundsHoldBackIsHurriedBeforeItIsLate(int servers, int connections, int microsARequest) {
        var cluster = new SimulatedLog(9, servers, servers, Schedule.WALL);
        var sender = new Sender(cluster, connections);
        sender.turnaround = Duration.ofNanos(1000L * microsARequest);
        sender.plan(0, 1000, 2 * TICKS, () -> 0);
        cluster.advance(3000 + 2 * TICKS * 1000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    @Test
    void aSmallPoolKeepsUpBesideASenderThatNeverWaits() {
        var cluster = new SimulatedLog(3, 12, 12, Schedule.WALL);
        var pooled = new Sender(cluster, 48).plan(0, 1000, TICKS, () -> 0);
        new Sender(cluster, UNLIMITED).plan(1_000_000, 500, TICKS, () -> 0);
        cluster.advance(1000 + TICKS * 1000 + 250);
        assertThat(pooled.sent.size()).isEqualTo(1000 * TICKS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneRequestWaitsForNothingEvenJustAfterALoad(boolean manual) {
        var cluster = new SimulatedLog(4, 12, 12, manual ? Schedule.MANUAL : Schedule.WALL);
        new Sender(cluster, UNLIMITED).plan(0, 1000, 2, () -> 0);
        cluster.advance(4000);
        var lone = new Sender(cluster, 1).plan(0, 3, TICKS, () -> 0);
        cluster.advance(2000 + TICKS * 1000);
        assertThat(lone.outcomes()).containsExactly(ACCEPTED);
        assertThat(lone.slowestMillis).isLessThan(30);
    }

    /** A request and its reply take 9 ms on the simulated network and disks. */
    @Test
    void aClientThatWaitsForEachReplyIsHardlyHeld() {
        var cluster = new SimulatedLog(5, 5, 12, Schedule.WALL);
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

    @ParameterizedTest
    @ValueSource(ints = {80, UNLIMITED})
    void aHeavyLoadIsSharedAmongSeveralRelaysThatLeadNoShard(int connections) {
        var cluster = new SimulatedLog(10, 24, 8, Schedule.WALL);
        var sender = new Sender(cluster, connections);
        sender.size = 700;
        sender.plan(0, 1000, 5, () -> 0);
        cluster.advance(4000);
        cluster.entries = 0;
        cluster.servers.forEach(server -> server.relayed = 0);
        cluster.advance(100);
        assertThat(cluster.servers)
                .allSatisfy(server -> assertThat(server.relayed).isLessThan(50));
        cluster.advance(2900);
        assertThat(cluster.servers.getFirst().relayed).isZero();
        assertThat(sender.sent)
                .allMatch(sent -> Outcomes.decided(sent.outcomes().resultNow(), sender.size)
                        .isAllAccepted());
    }

    @Test
    void serversShareTheRelayingAndABusyGatewayNeedsNone() {
        var cluster = new SimulatedLog(7, 10, 10, Schedule.WALL);
        new Sender(cluster, UNLIMITED).plan(0, 1000, TICKS, () -> 0);
        cluster.advance(2000 + TICKS * 1000);
        assertThat(cluster.servers)
                .allSatisfy(server -> assertThat(server.relayed).isBetween(450, 800));

        var busy = new Sender(cluster, UNLIMITED);
        busy.size = 2000;
        busy.gateway = () -> 3;
        busy.plan(0, 100, 2, () -> 0);
        cluster.advance(2000);
        cluster.servers.forEach(server -> server.relayed = 0);
        cluster.advance(2000);
        assertThat(cluster.servers)
                .allSatisfy(server -> assertThat(server.relayed).isZero());
        assertThat(busy.outcomes()).containsExactly(ACCEPTED);
    }
}
