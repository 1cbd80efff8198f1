package io.tailwatch.log.assembly;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 0 leads the one shard, server 1 follows, and the others are only gateways. */
class QuickElectionTest {
    private static final int CLOSE_MILLIS = 2500;

    private final SimulatedLog cluster = new SimulatedLog(1, 4, 1, Schedule.WALL);

    @Test
    void aReplicaHurriesItsGroupOnlyWhileASealIsOverdue() {
        cluster.advance(CLOSE_MILLIS + 900);
        assertThat(cluster.servers.get(1).hurries).isZero();

        cluster.stall(0, 300);
        cluster.advance(200);
        assertThat(cluster.servers.get(1).hurries).isGreaterThan(5);

        cluster.advance(200);
        cluster.servers.get(1).hurries = 0;
        cluster.advance(3000);
        assertThat(cluster.servers.get(1).hurries).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 60, 300, 800})
    void aNewLeaderSealsAtOnceWithAllThatCameInTimeThoughNoGatewayHasHeardOfIt(int stalledBefore) {
        var timely = new Sender(cluster, Integer.MAX_VALUE).plan(0, 300, 3, () -> 490);
        timely.gateway = () -> 1 + cluster.random.nextInt(3);
        var late = new Sender(cluster, Integer.MAX_VALUE).plan(300_000, 1, 1, () -> 1502);
        late.gateway = timely.gateway;
        cluster.advance(CLOSE_MILLIS - stalledBefore);
        cluster.stall(0, 2000);
        cluster.advance(stalledBefore + 110);

        cluster.servers.subList(2, 4).forEach(gateway -> gateway.takesForLeader = 0);
        cluster.elect(0, 1);
        cluster.world.after(
                Duration.ofMillis(200), () -> cluster.servers.forEach(server -> server.takesForLeader = -1));
        cluster.advance(30);

        assertThat(cluster.log(1).sealedThrough(0)).isEqualTo(cluster.tick() - 1);
        cluster.advance(5000);
        assertThat(timely.outcomes()).containsExactly(ACCEPTED);
        assertThat(late.outcomes()).containsExactly(LATE);
    }

    @Test
    void aGatewayThatDoesNotAnswerPutsOffTheSealForAMomentOnly() {
        cluster.advance(CLOSE_MILLIS - 10);
        cluster.stall(0, 2000);
        cluster.servers.get(3).lagMillis = 1000;
        cluster.advance(110);

        cluster.elect(0, 1);

        cluster.advance(100);
        assertThat(cluster.log(1).sealedThrough(0)).isEqualTo(cluster.tick() - 2);
        cluster.advance(100);
        assertThat(cluster.log(1).sealedThrough(0)).isEqualTo(cluster.tick() - 1);
    }
}
