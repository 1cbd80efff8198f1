package io.tailwatch.log.assembly;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.CONFLICT;
import static io.tailwatch.model.Outcome.INVALID;
import static io.tailwatch.model.Outcome.LATE;
import static io.tailwatch.model.Outcome.UNAVAILABLE;
import static io.tailwatch.model.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SavingFaultsTest {
    private static final int UNLIMITED = Integer.MAX_VALUE;

    /** More bytes than a shard lets wait meet a failure, so a leak would refuse the later requests. */
    @ParameterizedTest
    @EnumSource(names = {"CALLING", "READING_THE_REPLY"})
    void anUnexpectedFailureCostsNoPositionAndNoBudget(SimulatedLog.Place place) {
        var cluster = new SimulatedLog(1, 2, 1, Schedule.MANUAL);
        long[] vehicles = cluster.random.longs(60_000, 0, Long.MAX_VALUE).toArray();
        for (int tick = 0; tick < 45; tick++) {
            cluster.planted.add(place);
            byte[] outcomes = cluster.await(cluster.log(tick % 2).save(tick, vehicles, new long[vehicles.length]));
            assertThat(Outcomes.decided(outcomes, vehicles.length).codes()).containsExactly(ACCEPTED.code());
            assertThat(cluster.planted).isEmpty();
            cluster.advance(1000);
        }
    }

    @Test
    void whileItsDiskHangsAServersLeadersTogetherHoldASmallPartOfItsHeap() {
        long heap = 128 << 20;
        var cluster = new SimulatedLog(1, 1, 12, Schedule.MANUAL, heap);
        Duration usual = cluster.commitTime;
        cluster.commitTime = Duration.ofSeconds(30);
        long[] vehicles = cluster.random.longs(60_000, 0, Long.MAX_VALUE).toArray();

        for (int repeat = 0; repeat < 30; repeat++) {
            var _ = cluster.log(0).save(0, vehicles, new long[vehicles.length]);
            cluster.advance(500);
        }

        assertThat(cluster.entryBytes).isBetween(heap / 64, heap / 16);
        cluster.commitTime = usual;
        cluster.advance(31_000);
        assertThat(cluster.await(cluster.log(0).save(1, vehicles, new long[vehicles.length])))
                .containsOnly(ACCEPTED.code());
    }

    /** The leader has by then noted what it proposed, so it cannot go on. */
    @ParameterizedTest
    @EnumSource(names = {"PROPOSING", "READING_THE_VERDICTS"})
    void aLeadersOwnBugStopsItAndAcknowledgesNothing(SimulatedLog.Place place) {
        var cluster = new SimulatedLog(1, 2, 1, Schedule.MANUAL);
        cluster.advance(1000);
        List<Throwable> uncaught = new ArrayList<>();
        cluster.planted.add(place);
        var outcomes = cluster.log(0).save(0, new long[] {1}, new long[1]);
        Thread.currentThread().setUncaughtExceptionHandler((_, bug) -> uncaught.add(bug));
        try {
            cluster.advance(100);
        } catch (RuntimeException fromTheLoop) {
            uncaught.add(fromTheLoop);
        } finally {
            Thread.currentThread().setUncaughtExceptionHandler(null);
        }
        assertThat(cluster.planted).isEmpty();
        assertThat(uncaught).isNotEmpty();
        assertThat(outcomes).isNotDone();
    }

    /** Wherever in the tick the leader is lost, what reaches a gateway before the close is saved, and nothing later. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 12, 40})
    void aLostServerCostsNoOutcomeItsTruthAndNoPositionThatCameInTime(int servers) {
        for (int cutAt = 2000; cutAt < 3000; cutAt += 83) {
            var cluster = new SimulatedLog(cutAt, servers, servers, Schedule.WALL);
            int lost = cutAt % servers;
            var others = new Sender(cluster, UNLIMITED);
            others.gateway = () -> (lost + 1 + cluster.random.nextInt(servers - 1)) % servers;
            others.plan(0, 300, 3, () -> 0).plan(200_000, 300, 3, () -> 490);
            var late = new Sender(cluster, UNLIMITED);
            late.gateway = others.gateway;
            late.plan(300_000, 1, 3, () -> 1502);
            var mobile = new Sender(cluster, UNLIMITED).plan(100_000, 300, 3, () -> cluster.random.nextInt(700));
            cluster.advance(cutAt);
            cluster.cutOff(lost);
            cluster.advance(5000);

            assertThat(others.outcomes()).containsExactly(ACCEPTED);
            assertThat(late.outcomes()).containsExactly(LATE);
            assertThat(others.slowestMillis).isLessThan(600);
            assertThat(mobile.slowestMillis).isLessThan(2000);
            assertStillTrue(cluster, (lost + 1) % servers, others.sent);
            assertStillTrue(cluster, (lost + 1) % servers, mobile.sent);
        }
    }

    @Test
    void aLeaderThatStallsOverACloseStillSavesWhatWasSentToItInTime() {
        var cluster = new SimulatedLog(9, 3, 1, Schedule.WALL);
        var sender = new Sender(cluster, UNLIMITED);
        sender.gateway = () -> 1 + cluster.random.nextInt(2);
        sender.plan(0, 300, 3, () -> 490);
        cluster.advance(2400);
        cluster.stall(0, 160);
        cluster.advance(3000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    @Test
    void aSealWaitsForWhatAGatewayThatLagsForAMomentTookInTime() {
        var cluster = new SimulatedLog(10, 3, 1, Schedule.WALL);
        var sender = new Sender(cluster, UNLIMITED).plan(0, 300, 3, () -> 470);
        var late = new Sender(cluster, UNLIMITED).plan(300_000, 1, 3, () -> 1502);
        cluster.advance(3400);
        cluster.servers.get(2).lagMillis = 90;
        cluster.advance(3000);

        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
        assertThat(late.outcomes()).containsExactly(LATE);
    }

    @Test
    void whatReachesADistantGatewayJustBeforeTheCloseIsSavedAlsoIfItsPacketIsLost() {
        var cluster = new SimulatedLog(11, 3, 1, Schedule.WALL);
        cluster.servers.get(2).distanceToLeaderMillis = 70;
        cluster.servers.get(2).lagMillis = 35;
        var sender = new Sender(cluster, UNLIMITED);
        sender.gateway = () -> 2;
        sender.plan(0, 300, 5, () -> 470).plan(300_000, 1, 5, () -> 1490);
        cluster.advance(3400);
        cluster.servers.get(2).lagMillis = 35 + 2 * 70;
        cluster.advance(6000);

        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    @Test
    void aGatewayThatLagsTooMuchPutsOffOneSealOnly() {
        var cluster = new SimulatedLog(11, 3, 1, Schedule.WALL);
        new Sender(cluster, UNLIMITED).plan(0, 300, 8, () -> 470);
        cluster.advance(3400);
        cluster.servers.get(2).lagMillis = 300;
        cluster.advance(130);
        assertThat(cluster.log(0).sealedThrough(0)).isEqualTo(cluster.tick() - 2);
        cluster.advance(100);
        assertThat(cluster.log(0).sealedThrough(0)).isEqualTo(cluster.tick() - 1);

        for (int wait : new int[] {885, 1000, 1000}) {
            cluster.advance(wait);
            assertThat(cluster.log(0).sealedThrough(0)).isEqualTo(cluster.tick() - 1);
        }
    }

    @Test
    void aServerWithoutAMajoritySavesAndSealsNothing() {
        var cluster = new SimulatedLog(2, 3, 3, Schedule.WALL);
        cluster.cutOff(0);
        cluster.advance(SimulatedLog.NOTICED_AFTER.toMillis());
        cluster.servers.getFirst().ownCalls = 0;
        var sender = new Sender(cluster, UNLIMITED);
        sender.gateway = () -> 0;
        sender.plan(0, 10, 2, () -> 0);
        cluster.advance(5000);
        assertThat(sender.outcomes()).containsExactly(UNAVAILABLE);
        assertThat(sender.slowestMillis)
                .as("nothing is held, so a flood takes no memory")
                .isZero();
        assertThat(cluster.servers.getFirst().ownCalls).isZero();
    }

    /** Without a quorum nothing waits at all. An election that does not end holds up only the first requests. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatIsDownDelaysNoReplyAndCostsOnlyItsOwnPositions(boolean quorum) {
        var cluster = new SimulatedLog(7, 10, 10, Schedule.WALL);
        (quorum ? cluster.withoutLeader : cluster.withoutQuorum).add(3);
        if (quorum) {
            new Sender(cluster, UNLIMITED).plan(100_000, 200, 2, () -> 0);
            cluster.advance(2000);
        }
        var pool = new Sender(cluster, 150).plan(0, 1000, 4, () -> 0);
        cluster.advance(6000);

        assertThat(pool.slowestMillis).isLessThan(150);

        for (Sender.Sent sent : pool.sent) {
            assertThat(Town.outcomes(sent.outcomes().resultNow()))
                    .isEqualTo(LongStream.of(sent.vehicles())
                            .mapToObj(vehicle -> ShardHash.shardOf(vehicle, 10) == 3 ? UNAVAILABLE : ACCEPTED)
                            .toList());
        }
    }

    /** The copy is saved, and the call itself then finds that the server no longer leads. */
    @Test
    void aDetoursCopyMakesARefusalUnknown() {
        var cluster = new SimulatedLog(8, 3, 1, Schedule.MANUAL);
        cluster.detours = true;
        long[] vehicle = {7};

        assertThat(Town.outcomes(cluster.await(cluster.log(2).save(0, vehicle, new long[] {1}))))
                .containsExactly(UNKNOWN);

        cluster.withoutLeader.clear();
        assertThat(Town.outcomes(cluster.await(cluster.log(0).save(0, vehicle, new long[] {2}))))
                .containsExactly(CONFLICT);
    }

    @Test
    void slowDisksDelayPositionsButRefuseNone() {
        var cluster = new SimulatedLog(3, 5, 5, Schedule.WALL);
        cluster.commitTime = Duration.ofSeconds(2);
        var sender = new Sender(cluster, UNLIMITED).plan(0, 1000, 4, () -> 400);
        cluster.advance(9000);
        assertThat(sender.outcomes()).containsExactly(ACCEPTED);
    }

    /** The seals of these ticks are still on their way, and an entry for each resend would delay them further. */
    @Test
    void positionsForClosedTicksNeverBecomeEntries() {
        var cluster = new SimulatedLog(6, 3, 3, Schedule.WALL);
        cluster.commitTime = Duration.ofMillis(900);
        var late = new Sender(cluster, UNLIMITED);
        late.size = 1000;
        late.plan(0, 100, 4, () -> 1500);
        cluster.advance(9000);
        assertThat(late.outcomes()).containsExactly(LATE);
        assertThat(cluster.entryBytes).isLessThan(20L * cluster.entries);
    }

    @Test
    void aShardThatCannotCommitEndsInDoubtAndThenInRefusals() {
        var cluster = new SimulatedLog(4, 1, 1, Schedule.MANUAL);
        cluster.commitTime = Duration.ofHours(1);
        long[] vehicles = cluster.random.longs(65_536, 0, Long.MAX_VALUE).toArray();
        var saves = new ArrayList<CompletableFuture<byte[]>>();
        for (int tick = 0; tick < 40; tick++) {
            saves.add(cluster.log(0).save(tick, vehicles, new long[vehicles.length]));
            cluster.advance(10);
        }
        assertThat(cluster.await(saves.getFirst())[0]).isEqualTo(UNKNOWN.code());
        assertThatThrownBy(() -> cluster.await(saves.getLast()))
                .hasCauseInstanceOf(PositionLog.OverloadedException.class);
        assertThat(cluster.entryBytes).isLessThan(18 << 20);
    }

    /** Requests of many sizes and ticks share a round, and some shards need several batches for one tick. */
    @Test
    void mergedRequestsEachGetTheirOwnOutcomes() {
        var cluster = new SimulatedLog(5, 3, 2, Schedule.MANUAL);
        var expected = new ArrayList<List<Outcome>>();
        var saves = new ArrayList<CompletableFuture<byte[]>>();
        for (int request = 0; request < 40; request++) {
            int count = request % 8 == 0 ? 65_536 : cluster.random.nextInt(1 << cluster.random.nextInt(12));
            long first = request * 100_000L;
            long[] vehicles =
                    cluster.random.longs(count, first, first + count + 1).toArray();
            long[] points = LongStream.generate(
                            () -> cluster.random.nextInt(50) == 0 ? Point.NONE : cluster.random.nextInt(2))
                    .limit(count)
                    .toArray();
            var stored = new HashMap<Long, Long>();
            var outcomes = new ArrayList<Outcome>();
            for (int i = 0; i < count; i++) {
                long point = points[i];
                outcomes.add(
                        point == Point.NONE
                                ? INVALID
                                : stored.computeIfAbsent(vehicles[i], _ -> point) == point ? ACCEPTED : CONFLICT);
            }
            expected.add(outcomes);
            saves.add(cluster.log(request % 2).save(request % 4, vehicles, points));
        }
        for (int request = 0; request < saves.size(); request++) {
            assertThat(Town.outcomes(cluster.await(saves.get(request)))).isEqualTo(expected.get(request));
        }
    }

    /** Their ticks are closed, so a repeat shows what is stored and stores nothing. */
    private static void assertStillTrue(SimulatedLog cluster, int gateway, List<Sender.Sent> sent) {
        var repeats = sent.stream()
                .map(request -> cluster.log(gateway).save(request.tick(), request.vehicles(), request.points()))
                .toList();
        for (int request = 0; request < sent.size(); request++) {
            List<Outcome> first = Town.outcomes(sent.get(request).outcomes().resultNow());
            List<Outcome> again = Town.outcomes(cluster.await(repeats.get(request)));
            for (int i = 0; i < first.size(); i++) {
                boolean asPromised = switch (first.get(i)) {
                    case ACCEPTED -> again.get(i) == ACCEPTED;
                    case LATE, UNAVAILABLE -> again.get(i) == LATE;
                    case UNKNOWN -> again.get(i) == ACCEPTED || again.get(i) == LATE;
                    default -> false;
                };
                if (!asPromised) {
                    throw new AssertionError("First " + first.get(i) + ", then " + again.get(i));
                }
            }
        }
    }
}
