package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Membership;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.transport.DiskRoom;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongOperationsTest {
    /** A letter for each server's zone, or a dash for none. Server 0 has the replicas. */
    private static final class Cluster {
        final SetLiveness liveness;
        final SoleVoter groups = new SoleVoter(0, 2);
        final LongOperations operations;
        Set<Integer> retiring = Set.of();
        Generations generations = Generations.FIRST;

        Cluster(String zones) {
            liveness = new SetLiveness(IntStream.range(0, zones.length())
                    .mapToObj(id ->
                            new Member(id, "", 0, 0, zones.substring(id, id + 1).replace("-", "")))
                    .toList());
            operations = new LongOperations(1, liveness, groups);
        }

        ClusterState state() {
            var membership = new Membership(0, liveness.members(), retiring, Set.of());
            return new ClusterState(100, 0, 0, -1, List.of(), null, membership, generations, Tenure.FOUNDER);
        }

        String objectionToFive() {
            return operations
                    .objectionToMoreReplicas(state(), 5, _ -> Optional.empty())
                    .or(() -> operations.absenceAgainstMoreReplicas(state(), 5))
                    .orElse("");
        }

        String obstacleTo(int server) {
            retiring = Set.of(server);
            return operations.obstacleToRetiring(state(), server, 100).orElse("");
        }
    }

    @ParameterizedTest
    @CsvSource({"-----, false", "aabbc, false", "aaabbc, false", "aaabb, false", "aaabc, true", "aaaabc, true"})
    void fiveReplicasAreRefusedWhereOnlyThreeSurviveAZone(String zones, boolean refused) {
        assertThat(new Cluster(zones).objectionToFive().contains("one zone")).isEqualTo(refused);
    }

    @Test
    void fiveReplicasNeedFiveServersThatAreUpAndHaveRoom() {
        var cluster = new Cluster("------");
        cluster.liveness.down.add(4);
        assertThat(cluster.objectionToFive()).isEmpty();
        cluster.liveness.down.add(5);
        assertThat(cluster.objectionToFive()).contains("[4, 5] are down");

        cluster.liveness.down.clear();
        DiskRoom.TIGHT.announce(cluster.liveness);
        assertThat(cluster.objectionToFive()).contains("[0] have too little free disk");
    }

    @Test
    void fiveReplicasWaitForAResharding() {
        var cluster = new Cluster("-------");
        List<Run> founders = List.of(new Run(0, 1));
        cluster.generations = Generations.FIRST.beginningToReshard(1, 1, List.of(founders, founders), 100);

        assertThat(cluster.objectionToFive()).contains("reshards");
    }

    @Test
    void aReshardingWaitsForARetirementAndForReplicasToBeInPlace() {
        var cluster = new Cluster("-------");
        assertThat(cluster.operations.allowResharding(cluster.state(), 7, _ -> true))
                .isTrue();
        assertThat(cluster.operations.allowResharding(cluster.state(), 7, _ -> false))
                .isFalse();
        cluster.groups.moving.add(Groups.of(0, 0));
        assertThat(cluster.operations.allowResharding(cluster.state(), 7, _ -> true))
                .isFalse();
        cluster.groups.moving.clear();
        cluster.retiring = Set.of(3);
        assertThat(cluster.operations.allowResharding(cluster.state(), 7, _ -> true))
                .isFalse();
    }

    @Test
    void aRetirementSaysWhatItWaitsFor() {
        var cluster = new Cluster("----");
        assertThat(cluster.obstacleTo(1)).isEmpty();
        assertThat(cluster.obstacleTo(0)).contains("2 replicas", "one at a time");
        cluster.liveness.speaker = 2;
        DiskRoom.TIGHT.announce(cluster.liveness);
        assertThat(cluster.obstacleTo(0)).contains("[2] have too little free disk");
        cluster.liveness.down.addAll(List.of(2, 3));
        assertThat(cluster.obstacleTo(0)).contains("[2, 3] are down");
        assertThat(cluster.obstacleTo(1)).contains("no majority", "[2, 3]");
        cluster.groups.leaderless.add(Groups.of(0, 0));
        assertThat(cluster.obstacleTo(0)).contains("shard 0 has no leader");
    }
}
