package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.NotSentException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

/** One shard, which server 0 leads in both generations. Server 2 is a gateway. */
class RenewedShardTest {
    private static final long FIRST = SimulatedLog.FIRST_TICK;
    private static final long LEASE_END = FIRST + 3;
    private static final long RENEWED = LEASE_END + 1;
    private static final long VEHICLE = 7;
    private static final int OLD = Groups.of(0, 0);
    private static final ShardLine SUSPENDED = ShardLine.FIRST.suspending(0, LEASE_END - Lease.TICKS);
    private static final ShardLine SUCCEEDED = SUSPENDED.renewing(0, List.of(), FIRST);

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
    private final PositionLog gateway = cluster.log(2);

    @Test
    void aGroupSealsNothingUntilItsClusterHasFixedATick() {
        var young = new SimulatedLog(1, 3, 1, Schedule.WALL);
        young.servers.forEach(server -> server.clock.grant(new Lease(-1, Generations.FIRST, Tenure.FOUNDER)));
        var read = young.log(0).readTick(0, 0);

        young.advance(3000);

        assertThat(read).isNotDone();
    }

    @Test
    void aLeaderWhoseViewStandsStillAcceptsAndSealsNothingPastItsLease() {
        cluster.servers.getFirst().clock.grant(new Lease(LEASE_END - Lease.TICKS, Generations.FIRST, Tenure.FOUNDER));
        goTo(LEASE_END);
        assertThat(save(LEASE_END, 5)).isEqualTo(Outcome.ACCEPTED);
        assertThat(save(RENEWED, 5)).isEqualTo(Outcome.UNAVAILABLE);
        goTo(RENEWED + 10);
        assertThat(cluster.log(0).sealedThrough(0)).isEqualTo(LEASE_END);
        assertThat(cluster.log(0).problems()).singleElement().asString().contains("leases have run out");
        assertThat(save(RENEWED, 5)).isEqualTo(Outcome.UNAVAILABLE);

        cluster.servers.getFirst().clock.grant(SimulatedLog.ENDLESS);
        assertThat(cluster.await(gateway.readTick(0, RENEWED)).leapt()).isTrue();
        assertThat(cluster.await(gateway.readTick(0, LEASE_END)).leapt()).isFalse();
        assertThat(save(RENEWED, 5)).isEqualTo(Outcome.LATE);
    }

    @Test
    void eachTickIsSavedRepeatedAndReadInItsOwnGeneration() {
        renew();
        goTo(LEASE_END);
        var both = List.of(send(LEASE_END, 5), send(RENEWED, 6));
        assertThat(both).map(cluster::await).containsOnly(Outcome.ACCEPTED);
        goTo(RENEWED + 3);

        assertThat(List.of(save(LEASE_END, 5), save(LEASE_END, 6), save(RENEWED, 6), save(RENEWED, 5)))
                .containsExactly(Outcome.ACCEPTED, Outcome.CONFLICT, Outcome.ACCEPTED, Outcome.CONFLICT);
        assertThat(cluster.await(gateway.readTick(0, LEASE_END)).points()).containsExactly(5);
        assertThat(cluster.await(gateway.readTick(0, RENEWED)).points()).containsExactly(6);
        assertThat(cluster.await(gateway.recent(VEHICLE)))
                .containsExactly(new PositionLog.Saved(LEASE_END, 5), new PositionLog.Saved(RENEWED, 6));
    }

    @Test
    void aGatewayWithAnOldViewIsToldNothingFalseAndItsReadFollowsTheNews() {
        renew();
        show(2, SUSPENDED);
        goTo(RENEWED);
        assertThat(cluster.await(cluster.log(1).save(RENEWED, new long[] {VEHICLE}, new long[] {5})))
                .containsExactly(Outcome.ACCEPTED.code());
        CompletableFuture<PositionLog.TickPositions> read = gateway.readTick(0, RENEWED);
        goTo(RENEWED + 5);

        assertThat(save(RENEWED, 5)).isEqualTo(Outcome.UNAVAILABLE);
        assertThatThrownBy(() -> cluster.await(gateway.recent(VEHICLE))).hasCauseInstanceOf(NotSentException.class);
        assertThat(read).isNotDone();
        show(2, SUCCEEDED);
        assertThat(cluster.await(read).points()).containsExactly(5);
    }

    @Test
    void theTicksOfALostGenerationAreAwayUntilItIsForgottenAndThenGone() {
        assertThat(save(FIRST, 5)).isEqualTo(Outcome.ACCEPTED);
        goTo(FIRST + 2);
        cluster.withoutLeader.add(OLD - 1);
        cluster.advance(500);
        assertThat(gateway.isAbsent(0, LEASE_END)).as("during an election").isFalse();
        CompletableFuture<PositionLog.TickPositions> waiting = gateway.readTick(0, LEASE_END);
        goTo(RENEWED + 1);
        cluster.advance(500);
        assertThat(waiting).as("while the shard may return").isNotDone();
        renew();
        goTo(RENEWED + 2);

        assertThat(gateway.isAbsent(0, LEASE_END)).isTrue();
        assertThat(gateway.isAbsent(0, RENEWED)).isFalse();
        assertThat(save(FIRST, 5)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(cluster.await(gateway.readTickUnlessAway(0, FIRST)).points())
                .as("from a replica that has sealed it")
                .containsExactly(5);
        assertThatThrownBy(() -> cluster.await(gateway.readTickUnlessAway(0, LEASE_END)))
                .hasCauseInstanceOf(PositionLog.AwayException.class);
        assertThat(waiting)
                .failsWithin(Duration.ZERO)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(PositionLog.AwayException.class)
                .withMessageContaining("ticks %d to %d", LEASE_END, LEASE_END);

        show(2, SUCCEEDED.forgettingBefore(RENEWED + 1));
        assertThatThrownBy(() -> cluster.await(gateway.readTick(0, LEASE_END)))
                .hasCauseInstanceOf(PositionLog.ExpiredException.class);
        assertThat(save(FIRST, 5)).isEqualTo(Outcome.EXPIRED);
    }

    @Test
    void theProblemsSayWhenResultsAreExactAgain() {
        cluster.withoutLeader.add(OLD - 1);
        show(2, SUSPENDED);
        assertThat(cluster.log(2).problems()).singleElement().asString().contains("has no leader", "before tick 1014");
        renew();
        goTo(RENEWED + 10);
        assertThat(cluster.log(2).problems())
                .containsExactly(
                        "shard 0 was lost, and generation 1 has it from tick 1004. Results are exact again from"
                                + " tick 1014, at 1970-01-01T00:16:56Z");
        goTo(RENEWED + 12);
        assertThat(cluster.log(2).problems()).isEmpty();
    }

    private void renew() {
        cluster.renew(SUCCEEDED);
    }

    private void show(int server, ShardLine line) {
        cluster.show(server, line);
    }

    private void goTo(long tick) {
        cluster.advance(tick * Schedule.WALL.tickMillis() - cluster.time.wall().millis());
    }

    private Outcome save(long tick, long point) {
        return cluster.await(send(tick, point));
    }

    private CompletableFuture<Outcome> send(long tick, long point) {
        return gateway.save(tick, new long[] {VEHICLE}, new long[] {point})
                .thenApply(codes -> Overload.outcomeOf(codes[0]));
    }
}
