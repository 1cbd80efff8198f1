package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.Groups.CONTROL;
import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead voter loses its slot, so that others can restart without it, and gets it back at once. */
class DeadVoterTest {
    private static final Tuning QUICK = TestCluster.tuning(Duration.ofHours(1), Duration.ofSeconds(4));

    @TempDir
    Path folder;

    private TestCluster started(TestCluster cluster) {
        cluster.startAll();
        for (int group : List.of(CONTROL, SHARD)) {
            cluster.commit(group, 3, 10);
            cluster.awaitWhole(
                    group,
                    cluster.get(cluster.leader(group)).voters(group).stream()
                            .mapToInt(voter -> voter)
                            .toArray());
        }
        return cluster;
    }

    private static void awaitVoters(TestCluster cluster, int asked, int group, Integer... voters) {
        await(
                Groups.name(group) + " has the voters " + List.of(voters),
                () -> cluster.get(asked).voters(group).equals(List.of(voters)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachSurvivorOfThreeRestartsWithoutTheDeadOne(boolean silent) {
        var three = new TestCluster(folder, 3, 1, QUICK);
        try (var cluster = started(silent ? three.behindRelays() : three)) {
            cluster.stop(2);
            awaitVoters(cluster, 0, CONTROL, 0, 1);
            awaitVoters(cluster, 0, SHARD, 0, 1);

            for (int[] restarted : new int[][] {{0}, {1}, {0, 1}}) {
                cluster.stop(restarted);
                cluster.start(restarted);
                for (int group : List.of(CONTROL, SHARD)) {
                    cluster.commit(group, 2, 10);
                    cluster.awaitWhole(group, 0, 1);
                }
            }
        }
    }

    @Test
    void aVoterWhoseDiskFailsHoldsUpNoRestartAndIsReadmittedWhenItWorksAgain() throws IOException {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK))) {
            Path probe = cluster.disk(2).resolve("probe-group-" + SHARD + ".draft");
            Files.createDirectories(probe.resolve("in-the-way"));
            cluster.get(2).replica(SHARD).machine().fail(new IOException("planted"));
            awaitVoters(cluster, 0, SHARD, 0, 1);

            cluster.stop(1);
            cluster.start(1);
            cluster.commit(SHARD, 2, 10);

            DurableFiles.deleteTree(probe);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** As when a candidate that nobody else has heard answers its survey, and then dies. */
    @Test
    void aVoterWhoseFenceHasALaterTermThanItsLeaderRejoins() {
        try (var cluster = started(new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG))) {
            int leader = cluster.leader(CONTROL);
            int follower = (leader + 1) % 3;
            LogPlace last = cluster.get(leader).applied(CONTROL);
            cluster.get(follower).keeper(CONTROL).gate().setFence(new Fence(last.term() + 5, last));

            cluster.commit(CONTROL, 2, 10);
            cluster.awaitWhole(CONTROL, follower);
        }
    }

    @Test
    void aRolledBackDiskLosesNothingInAGroupOfTwo() throws IOException {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK))) {
            Path before = cluster.snapshot(1);
            cluster.stop(2);
            awaitVoters(cluster, 0, SHARD, 0, 1);
            cluster.commit(SHARD, 5, 10);
            cluster.stop(0, 1);
            cluster.rollBack(1, before);

            // These two were a majority once, and neither disk shows that they no longer are.
            cluster.start(1, 2);
            await("it waits", () -> cluster.waits(1));
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            cluster.start(0);
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    void oneThatReturnsKeepsItsLogAndCountsBeforeItHasCaughtUp() {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK))) {
            cluster.stop(2);
            awaitVoters(cluster, 0, SHARD, 0, 1);
            cluster.commit(SHARD, 100, 10);
            cluster.lose((to, request) -> to == 2 && Messenger.kind(request) == Messenger.Kind.APPEND);
            cluster.start(2);
            awaitVoters(cluster, 2, SHARD, 0, 1, 2);
            ReplicaKeeper keeper = cluster.get(2).keeper(SHARD);
            await(
                    "it has proof, and both others know of its seat",
                    () -> keeper.gate().hasFence()
                            && IntStream.of(0, 1)
                                    .allMatch(server -> cluster.get(server)
                                            .keeper(SHARD)
                                            .status()
                                            .filter(status -> status.voterSets().equals(List.of(List.of(0, 1, 2))))
                                            .isPresent()));
            await("it has read its own log", () -> cluster.tally(2, SHARD).count() == 3);
            Tally own = cluster.tally(2, SHARD);
            assertThat(cluster.get(2).ready()).isFalse();

            int leader = cluster.leader(SHARD);
            cluster.stop(leader);
            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 2, 10);
            cluster.awaitWhole(SHARD, 1 - leader, 2);
            assertThat(cluster.tally(2, SHARD)).as("it was not rebuilt").isSameAs(own);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatReturnsEmptyCatchesUpFirstSoThatAnotherDiskMayBeLostMeanwhile(boolean keepsItsLedger)
            throws IOException {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK))) {
            cluster.stop(2);
            awaitVoters(cluster, 0, SHARD, 0, 1);
            DurableFiles.deleteTree(keepsItsLedger ? cluster.disk(2).resolve("group-" + SHARD) : cluster.disk(2));
            var sent = new AtomicInteger();
            cluster.lose((to, request) -> {
                boolean isCatchUp = to == 2
                        && Messenger.group(request) == SHARD
                        && Messenger.kind(request) == Messenger.Kind.APPEND;
                sent.addAndGet(isCatchUp ? 1 : 0);
                return isCatchUp;
            });
            cluster.start(2);
            await("it is sent entries again and again", () -> sent.get() >= 3);

            int leader = cluster.leader(SHARD);
            assertThat(cluster.get(leader).replica(SHARD).voters()).doesNotContain(2);
            cluster.stop(leader);
            DurableFiles.deleteTree(cluster.disk(leader));
            cluster.lose((_, _) -> false);
            cluster.start(leader);
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    void oneThatWasCutOffGoesOnWithTheReplicaThatItHad() {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK).behindRelays())) {
            Tally own = cluster.tally(2, SHARD);
            cluster.cutOff(2);
            awaitVoters(cluster, 0, SHARD, 0, 1);
            cluster.commit(SHARD, 2, 10);

            cluster.heal();
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.tally(2, SHARD)).isSameAs(own);
        }
    }

    @Test
    void noEntryIsEverCommittedOnOneDisk() throws InterruptedException {
        var tuning = TestCluster.tuning(Duration.ofHours(1), Duration.ofSeconds(1));
        try (var cluster = started(new TestCluster(folder, 5, 1, tuning))) {
            int leader = cluster.leader(SHARD);
            List<Integer> voters = cluster.get(leader).voters(SHARD);
            List<Integer> followers =
                    voters.stream().filter(voter -> voter != leader).toList();
            cluster.lose((to, request) -> !voters.contains(to) && Messenger.group(request) == SHARD);
            cluster.stop(followers.getFirst());
            await("it loses its seat", () -> !cluster.get(leader).voters(SHARD).contains(followers.getFirst()));
            cluster.stop(followers.getLast());

            var reply = cluster.get(leader).propose(SHARD, Tally.entry(cluster.acknowledged(SHARD) + 1, 10));
            Thread.sleep(3_000);

            assertThat(reply.isDone() && !reply.isCompletedExceptionally()).isFalse();
            assertThat(cluster.get(leader).voters(SHARD)).hasSizeGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void aControlVoterOfFiveRestartsWhileTwoAreDead() {
        try (var cluster = started(new TestCluster(folder, 5, 1, QUICK))) {
            cluster.stop(3, 4);
            await("one loses its seat", () -> cluster.get(0).voters(CONTROL).size() == 4);

            cluster.stop(1);
            cluster.start(1);
            cluster.commit(CONTROL, 2, 10);
            await("it has caught up", () -> cluster.tally(1, CONTROL).count() == cluster.acknowledged(CONTROL));
            assertThat(cluster.get(0).voters(CONTROL)).hasSize(4);
        }
    }

    /** That it does so before any shard moves is in {@code TargetPlacementTest}, on a clock that no pause disturbs. */
    @Test
    void aSpareServerTakesADeadControlVotersPlace() {
        try (var cluster = started(new TestCluster(folder, 6, 1, QUICK))) {
            cluster.stop(0);
            awaitVoters(cluster, 1, CONTROL, 1, 2, 3, 4, 5);
            cluster.commit(CONTROL, 1, 10);
            cluster.awaitWhole(CONTROL, 1, 2, 3, 4, 5);
        }
    }

    /** A leader that has restarted never saw it dead, and so catches it up as it would a new replica. */
    @Test
    void oneThatReturnsInALaterTermThanTheLeadersIsTakenBack() throws IOException {
        var tuning = TestCluster.tuning(Duration.ofHours(1), Duration.ofSeconds(24));
        try (var cluster = started(new TestCluster(folder, 4, 1, tuning))) {
            List<Integer> voters = cluster.get(0).voters(SHARD);
            int dropped = voters.getFirst();
            cluster.stop(dropped);
            awaitVoters(cluster, voters.getLast(), SHARD, voters.get(1), voters.get(2));
            cluster.commit(SHARD, 1, 10);
            cluster.stop(IntStream.range(0, 4).filter(id -> id != dropped).toArray());

            cluster.lose((to, request) -> to == dropped
                    && Messenger.group(request) == SHARD
                    && Messenger.kind(request) == Messenger.Kind.APPEND);
            cluster.startAll();
            cluster.commit(SHARD, 1, 10);
            await(
                    "it has proof",
                    () -> cluster.get(dropped).keeper(SHARD).gate().hasFence());
            long term = cluster.get(cluster.leader(SHARD)).replica(SHARD).info().getCurrentTerm();
            cluster.get(dropped).replica(SHARD).raiseTerm(term + 100);

            cluster.lose((_, _) -> false);
            cluster.awaitWhole(SHARD, dropped);
            awaitVoters(cluster, dropped, SHARD, voters.toArray(Integer[]::new));
        }
    }

    @Test
    void aVoterSlotGoesBackToItsServerThoughAnotherIsCatchingUpForIt() {
        try (var cluster = started(new TestCluster(folder, 4, 1, QUICK))) {
            List<Integer> voters = cluster.get(0).voters(SHARD);
            int spare = IntStream.range(0, 4)
                    .filter(server -> !voters.contains(server))
                    .findAny()
                    .orElseThrow();
            var catchingUp = new AtomicBoolean();
            cluster.lose((to, request) -> {
                boolean isCatchUp = to == spare
                        && Messenger.group(request) == SHARD
                        && Messenger.kind(request) == Messenger.Kind.APPEND;
                catchingUp.compareAndSet(false, isCatchUp);
                return isCatchUp;
            });
            cluster.stop(voters.getFirst());
            await("the spare is being fed", catchingUp::get);

            cluster.start(voters.getFirst());
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, voters.getFirst());
        }
    }

    @Test
    void aLeaderThatWasElectedDuringTheDropGivesTheVoterSlotBack() throws IOException {
        try (var cluster = started(new TestCluster(folder, 3, 1, QUICK))) {
            int leader = cluster.leader(SHARD);
            int stays = (leader + 1) % 3;
            int dropped = (leader + 2) % 3;
            Replica replica = cluster.get(leader).replica(SHARD);
            cluster.lose((_, request) ->
                    Messenger.group(request) == SHARD && Messenger.kind(request) == Messenger.Kind.APPEND);
            long term = replica.info().getCurrentTerm();
            var _ = replica.setVoters(List.of(leader, stays));
            cluster.stop(dropped);
            await("its election", () -> replica.last().getTerm() > term);
            assertThat(replica.voters())
                    .as("while no other replica knows of the drop")
                    .contains(dropped);

            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 1, 10);
            await("the end of the drop", () -> !replica.voters().contains(dropped));
            cluster.start(dropped);
            awaitVoters(cluster, leader, SHARD, 0, 1, 2);
            cluster.awaitWhole(SHARD, dropped);
        }
    }
}
