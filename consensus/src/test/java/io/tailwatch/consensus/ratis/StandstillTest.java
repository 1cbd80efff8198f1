package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Whatever Ratis leaves half done ends, or is reported, and no caller waits for it. */
class StandstillTest {
    private static final Duration LONG = Duration.ofSeconds(30);

    /** Far shorter than any that could end a lead. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    @TempDir
    Path folder;

    @Test
    @Execution(CONCURRENT)
    void aHandoverThatNeverEndsIsEnded() throws IOException {
        try (var cluster = started(1)) {
            int leader = cluster.leader(SHARD);
            Replica replica = replica(cluster, leader, SHARD);
            cluster.lose((_, request) -> Messenger.kind(request) == Messenger.Kind.CAMPAIGN);
            var _ = replica.server()
                    .transferLeadershipAsync(new TransferLeadershipRequest(
                            ClientId.randomId(),
                            RatisNames.peerId(leader),
                            RatisNames.groupId(cluster.config.clusterId(), SHARD),
                            1,
                            RatisNames.peerId((leader + 1) % 3),
                            Duration.ofHours(1).toMillis()));

            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aCandidateWithoutAnElectionIsOpenedAgain() throws ReflectiveOperationException, IOException {
        try (var cluster = started(1)) {
            int follower = (cluster.leader(SHARD) + 1) % 3;
            Replica replica = replica(cluster, follower, SHARD);
            cluster.mute(follower);
            var role = replica.division().getClass().getDeclaredField("role");
            role.setAccessible(true);
            Object roles = role.get(replica.division());
            var pause = roles.getClass().getDeclaredMethod("setLeaderElectionPause", boolean.class);
            pause.setAccessible(true);

            // An append that was already on its way makes it a follower again.
            while (replica.failure().isEmpty()) {
                synchronized (replica.division()) {
                    pause.invoke(roles, true);
                    replica.campaign(replica.info().getCurrentTerm());
                }
                await(
                        "its end",
                        () -> replica.failure().isPresent() || replica.info().isFollower());
            }
            assertThat(replica.failure().orElseThrow()).hasMessageContaining("election");
            cluster.unmute(follower);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void everyServerNamesAGroupThatTakesNoEntry() {
        try (var cluster = started(1)) {
            var lookedAt = new AtomicLong(stallTheLeader(cluster));
            var paused = new AtomicBoolean();
            await("the report", () -> {
                boolean hasLeader = cluster.findLeader(SHARD).isPresent();
                long now = System.nanoTime();
                paused.compareAndSet(false, now - lookedAt.getAndSet(now) > PAUSE.toNanos());
                // A pause may end the lead, and a successor leads only once it has committed an entry.
                if (!hasLeader) {
                    assertThat(paused.getAndSet(false))
                            .as("a pause that ended the lead")
                            .isTrue();
                    lookedAt.set(stallTheLeader(cluster));
                }
                return IntStream.range(0, 3).allMatch(server -> cluster.reports(server, "shard 0 takes no entry"));
            });

            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** Gives the time at which it last saw that server lead. */
    private static long stallTheLeader(TestCluster cluster) {
        cluster.lose((_, _) -> false);
        cluster.commit(SHARD, 1, 8);
        long nanos = System.nanoTime();
        RatisGroups leader = cluster.get(cluster.leader(SHARD));
        cluster.lose((_, request) -> !entriesIn(request).isEmpty());
        var _ = leader.propose(SHARD, Tally.entry(cluster.acknowledged(SHARD) + 1, 8));
        return nanos;
    }

    @Test
    @Execution(CONCURRENT)
    void aBusyLeaderThatOutlivesItsFollowersGivesUpItsLead() {
        var tuning = TestCluster.tuning(Duration.ofHours(1), Duration.ofSeconds(1));
        try (var cluster = new TestCluster(folder, 5, 1, tuning)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            List<Integer> voters = TargetPlacement.founding(cluster.config).get(SHARD);
            cluster.awaitWhole(SHARD, voters.stream().mapToInt(id -> id).toArray());
            int leader = cluster.leader(SHARD);
            int[] followers = voters.stream()
                    .filter(id -> id != leader)
                    .mapToInt(id -> id)
                    .toArray();
            cluster.stop(followers);
            cluster.start(followers[0]);

            await("the end of its lead", () -> {
                var _ = cluster.get(leader).propose(SHARD, Tally.entry(5, 8));
                // Any faster would fill Ratis's queue, which makes it idle.
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                return !cluster.get(leader).leads(SHARD);
            });
            await("the wait", () -> cluster.waits(followers[0]));
            cluster.start(followers[1]);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(6);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aBusyGroupGivesUpAServerThatDiesWhileItCatchesUp() {
        try (var cluster = started(4)) {
            var catchingUp = new AtomicInteger(-1);
            cluster.lose((server, request) -> {
                boolean snapshot = server == 3 && Messenger.kind(request) == Messenger.Kind.GIVE_SNAPSHOT;
                if (snapshot) {
                    catchingUp.compareAndSet(-1, Messenger.group(request));
                }
                return snapshot;
            });
            cluster.add();
            await(
                    "it is being fed",
                    () -> catchingUp.get() >= 0
                            && cluster.get(cluster.leader(catchingUp.get())).holdsReplicas(3));
            cluster.stop(3);

            await("it is given up", () -> {
                IntStream.rangeClosed(0, 4).forEach(group -> cluster.commit(group, 1, 8));
                return cluster.all().stream().noneMatch(server -> server.holdsReplicas(3));
            });
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDroppedVoterIsNamedUntilItsDroppingIsCommitted() throws IOException {
        try (var cluster = started(1)) {
            int leader = cluster.leader(SHARD);
            int kept = (leader + 1) % 3;
            int dropped = (leader + 2) % 3;
            var sent = new AtomicBoolean();
            cluster.lose((_, request) -> {
                boolean last = entriesIn(request).stream()
                        .anyMatch(entry -> entry.getConfigurationEntry().getPeersCount() == 2
                                && entry.getConfigurationEntry().getOldPeersCount() == 0);
                sent.compareAndSet(false, last);
                return last;
            });
            Replica replica = replica(cluster, leader, SHARD);
            var _ = replica.setVoters(List.of(leader, kept));
            await("the change's last entry", sent::get);

            assertThat(replica.voters()).doesNotContain(dropped);
            assertThat(ReplicaMover.announcedVoters(replica)).contains(dropped);
        }
    }

    /** Two voters stay in the middle of a change, while the other two finish it and commit on their own. */
    @Test
    @Execution(CONCURRENT)
    void votersThatMissedTheEndOfAChangeDoNotVouchForAnEmptyDisk() throws IOException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            List<Integer> voters = TargetPlacement.founding(cluster.config).get(SHARD);
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, voters.stream().mapToInt(id -> id).toArray());
            int leader = cluster.leader(SHARD);
            List<Integer> followers = voters.stream().filter(id -> id != leader).toList();
            int emptied = followers.getFirst();
            int dropped = followers.getLast();
            long before = replica(cluster, leader, SHARD).last().getIndex();
            var ended = new AtomicBoolean();
            cluster.lose((server, request) -> {
                if (Messenger.group(request) != SHARD) {
                    return false;
                }
                var changes = entriesIn(request).stream()
                        .map(LogEntryProto::getConfigurationEntry)
                        .toList();
                if (entriesIn(request).stream()
                        .anyMatch(entry -> entry.getIndex() > before
                                && entry.getConfigurationEntry().getPeersCount() == 3
                                && entry.getConfigurationEntry().getOldPeersCount() == 0)) {
                    ended.set(true);
                }
                if (server == emptied && !ended.get()) {
                    // So both the others are needed to commit the joint entry.
                    return changes.stream().anyMatch(change -> change.getOldPeersCount() == 4);
                }
                boolean append = Messenger.kind(request) == Messenger.Kind.APPEND;
                return ended.get() && (!append || (server != emptied && !changes.isEmpty()));
            });
            cluster.all().forEach(server -> server.place(Set.of(dropped), Set.of()));
            await("the end of the change", ended::get);
            cluster.commit(SHARD, 20, 8);
            cluster.stop(leader, emptied);
            DurableFiles.deleteTree(cluster.disk(emptied));
            cluster.lose((_, _) -> false);

            cluster.start(emptied);
            await(
                    "a complaint though both have answered, or a new replica",
                    () -> cluster.reports(
                                    emptied,
                                    "shard 0: %s. It waits for servers [%d]".formatted(Doubt.LOST.reason(), leader))
                            || cluster.get(emptied).replica(SHARD) != null);
            assertThat(cluster.get(emptied).replica(SHARD)).isNull();
            cluster.start(leader);
            cluster.awaitWhole(SHARD, leader, emptied);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSwapSurvivesTheLossOfBothItsServersAndOfTheLead() {
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG)) {
            List<Integer> voters = TargetPlacement.founding(cluster.config).get(SHARD);
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, voters.stream().mapToInt(id -> id).toArray());
            int leader = cluster.leader(SHARD);
            int leaver = voters.stream().filter(id -> id != leader).findFirst().orElseThrow();
            var joint = new CompletableFuture<List<List<Integer>>>();
            cluster.lose((_, request) -> Messenger.group(request) == SHARD
                    && entriesIn(request).stream()
                            .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0));
            cluster.all().forEach(server -> server.place(Set.of(leaver), Set.of()));
            await(
                    "a joint change",
                    () -> voters.stream()
                            .map(id -> replica(cluster, id, SHARD).voterSets())
                            .anyMatch(sets -> sets.size() == 2 && joint.complete(sets)));
            List<Integer> after = joint.join().getFirst();
            assertThat(after).hasSameSizeAs(voters);

            cluster.stop(IntStream.range(0, 5)
                    .filter(id -> voters.contains(id) != after.contains(id))
                    .toArray());
            after.stream()
                    .filter(voters::contains)
                    .forEach(id -> replica(cluster, id, SHARD).machine().fail(new IOException("planted")));
            cluster.lose((_, _) -> false);

            cluster.commit(SHARD, 1, 8);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplicaVotesForAVoterThatItHasNotHeardOf() throws IOException {
        try (var cluster = started(1)) {
            int leader = cluster.leader(SHARD);
            int stale = (leader + 1) % 3;
            Replica leading = replica(cluster, leader, SHARD);
            cluster.mute(stale);
            cluster.add();
            cluster.all().forEach(server -> server.place(Set.of((leader + 2) % 3), Set.of()));
            await("the new voter", () -> leading.voters().contains(3) && leading.votersSettled());
            var _ = leading.setVoters(List.of(leader, stale, 3));
            await("three again", () -> leading.voters().size() == 3 && leading.votersSettled());
            cluster.commit(SHARD, 5, 8);
            cluster.stop(leader);
            cluster.unmute(stale);

            cluster.commit(SHARD, 1, 8);
            await("every entry", () -> cluster.tally(stale, SHARD).count() == 11);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFounderRefilledFromBeforeTheSecondServerVotesForIt() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.add();
            cluster.awaitWhole(SHARD, 0, 1);
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            DurableFiles.deleteTree(cluster.disk(0));

            cluster.start(0);
            cluster.commit(SHARD, 1, 8);
            await("every entry", () -> cluster.tally(0, SHARD).count() == 11);
        }
    }

    /** A vote holds Ratis's lock for as long as the disk hangs. */
    @Test
    @Execution(CONCURRENT)
    void aProposalNeverWaitsForRatissLock() {
        try (var cluster = started(1)) {
            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            Replica replica = Objects.requireNonNull(leader.replica(SHARD));
            synchronized (replica.division()) {
                var queued = CompletableFuture.supplyAsync(
                        () -> List.of(
                                leader.propose(SHARD, Tally.entry(900, 8)), leader.propose(SHARD, Tally.entry(901, 8))),
                        Thread::startVirtualThread);
                assertThat(queued).succeedsWithin(LONG);

                replica.machine().fail(new IOException("planted"));
                for (var reply : queued.join()) {
                    assertThat(reply)
                            .failsWithin(LONG)
                            .withThrowableThat()
                            .withCauseInstanceOf(Groups.NotProposedException.class);
                }
            }
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    private TestCluster started(int shards) {
        var cluster = new TestCluster(folder, 3, shards, TestCluster.WHOLE_LOG);
        cluster.startAll();
        cluster.commit(SHARD, 5, 8);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        return cluster;
    }

    private static Replica replica(TestCluster cluster, int server, int group) {
        return Objects.requireNonNull(cluster.get(server).replica(group));
    }

    private static List<LogEntryProto> entriesIn(byte[] request) {
        try {
            return Messenger.kind(request) == Messenger.Kind.APPEND
                    ? Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER)
                            .getEntriesList()
                    : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
