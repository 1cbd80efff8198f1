package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandingAsideTest {
    @Test
    void aPairThatStandsAsidePassesOnWhatOnlyItHoldsAndGoesOnVoting(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 7, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            List<Integer> voters = cluster.get(cluster.leader(SHARD)).voters(SHARD);
            cluster.awaitWhole(SHARD, voters.stream().mapToInt(id -> id).toArray());
            int leader = cluster.leader(SHARD);
            List<Integer> followers = voters.stream().filter(id -> id != leader).toList();
            int third = followers.getLast();
            List<Integer> pair = List.of(leader, followers.getFirst());

            cluster.mute(third);
            cluster.commit(SHARD, 3, 10);
            IntStream.concat(
                            IntStream.of(third),
                            IntStream.range(0, 7)
                                    .filter(id -> !voters.contains(id))
                                    .limit(2))
                    .forEach(stays -> pair.forEach(goes -> cluster.cut(stays, goes)));
            await(
                    "the pair aside",
                    () -> pair.stream()
                            .allMatch(id -> cluster.networks.get(id).liveness().standsAside(id)));
            assertThat(cluster.tally(third, SHARD).count()).isLessThan(cluster.acknowledged(SHARD));
            cluster.unmute(third);

            await("the third leads", () -> cluster.get(third).leads(SHARD));
            cluster.commit(SHARD, 3, 10);
            await("every entry", () -> cluster.tally(third, SHARD).count() == cluster.acknowledged(SHARD));
            await("a quorum", () -> cluster.get(third).hasQuorum(SHARD));
        }
    }

    @Test
    void aShardWhoseReplicasAllStandAsideGetsALeaderThatServes(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 7, 3, TestCluster.WHOLE_LOG).behindRelays()) {
            cluster.startAll();
            // Of two ends that are as large, the one with server 0 stays.
            int shard = IntStream.rangeClosed(1, 3)
                    .filter(group -> !cluster.get(0).voters(group).contains(0))
                    .findFirst()
                    .orElseThrow();
            cluster.commit(shard, 3, 10);
            List<Integer> voters = cluster.get(cluster.leader(shard)).voters(shard);
            cluster.awaitWhole(shard, voters.stream().mapToInt(id -> id).toArray());
            List<Integer> others = IntStream.range(0, 7)
                    .filter(id -> !voters.contains(id))
                    .boxed()
                    .toList();

            others.subList(0, 3).forEach(stays -> voters.forEach(goes -> cluster.cut(stays, goes)));
            await(
                    "all voters aside",
                    () -> voters.stream()
                            .allMatch(id -> cluster.networks.get(id).liveness().standsAside(id)));

            await("a leader that serves", () -> others.contains(cluster.leader(shard)));
            cluster.commit(shard, 3, 10);
            await(
                    "every entry",
                    () -> cluster.tally(cluster.leader(shard), shard).count() == cluster.acknowledged(shard));
        }
    }
}
