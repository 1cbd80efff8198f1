package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness.Verdict;
import io.tailwatch.transport.MemberList;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With five replicas the cluster has room for the work of two lost servers. All times are simulated. */
class TwoLossesTest {
    private static final long FOR_GOOD = 600_000;

    @ParameterizedTest
    @CsvSource({"5, 0", "5, 100", "5, 400", "5, 3000", "9, 0", "9, 3000", "40, 0", "40, 200"})
    void theSecondIsLostAsSoonAsTheFirst(int servers, int apartMillis) {
        SteppedDetectors cluster = withFiveReplicas(servers);

        cluster.pause(0, FOR_GOOD);
        cluster.time.advance(Duration.ofMillis(apartMillis));
        cluster.pause(1, FOR_GOOD);

        assertThat(millisUntilLost(cluster, 2)).isBetween(250L, 500L);
    }

    @Test
    void aThirdIsTakenForOverload() {
        SteppedDetectors cluster = withFiveReplicas(9);

        cluster.pause(0, FOR_GOOD);
        cluster.pause(1, FOR_GOOD);
        cluster.time.advance(Duration.ofSeconds(3));
        cluster.pause(2, FOR_GOOD);

        assertThat(millisUntilLost(cluster, 3)).isBetween(1_500L, 2_100L);
    }

    @Test
    void andSoAreThreeThatFallSilentTogether() {
        SteppedDetectors cluster = withFiveReplicas(9);

        IntStream.range(0, 3).forEach(server -> cluster.pause(server, 1_000));
        cluster.time.advance(Duration.ofSeconds(5));

        assertThat(cluster.lost).isEmpty();
    }

    private static SteppedDetectors withFiveReplicas(int servers) {
        var cluster = new SteppedDetectors(servers, servers);
        cluster.all.forEach(
                server -> server.setMembers(new MemberList(1, server.members(), ClusterConfig.MOST_REPLICAS)));
        cluster.time.advance(Duration.ofSeconds(1));
        return cluster;
    }

    /** Until all the rest say so of the first so many. */
    private static long millisUntilLost(SteppedDetectors cluster, int count) {
        return cluster.millisUntil(() -> cluster.all.stream()
                .skip(count)
                .allMatch(judge -> IntStream.range(0, count).allMatch(lost -> judge.verdict(lost) == Verdict.LOST)));
    }
}
