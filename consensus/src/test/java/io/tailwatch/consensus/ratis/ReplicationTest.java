package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.placement.Placement;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Zones;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path folder;

    @Test
    @Execution(CONCURRENT)
    void commitsInOrderAndEveryServerKnowsTheLeaders() {
        try (var cluster = new TestCluster(folder, 4, 4, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            List<List<Integer>> placement = TargetPlacement.founding(cluster.config);
            for (int group = 1; group <= 4; group++) {
                int shard = group;
                List<Integer> holders = placement.get(group);
                await(
                        "all know of group " + group,
                        () -> cluster.all().stream()
                                .allMatch(server -> server.leader(shard).equals(OptionalInt.of(cluster.leader(shard)))
                                        && server.replicas(shard).containsAll(holders)));
            }
            // Two servers that won each other's shards keep them, since neither has more than its share.
            await("one lead each", () -> IntStream.range(0, 4).allMatch(server -> shardsLedBy(cluster, server) == 1));
            commitWithoutWaiting(cluster, 500);

            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            cluster.commit(Groups.CONTROL, 2, Groups.MAX_ENTRY_BYTES);
            cluster.awaitWhole(Groups.CONTROL, 0, 1, 2);
            assertThatThrownBy(leader.propose(SHARD, new byte[Groups.MAX_ENTRY_BYTES + 1])::join)
                    .hasCauseInstanceOf(Groups.NotProposedException.class);
            assertThatThrownBy(cluster.get(placement.get(SHARD).stream()
                                    .filter(server -> server != cluster.leader(SHARD))
                                    .findFirst()
                                    .orElseThrow())
                            .propose(SHARD, new byte[8])::join)
                    .hasCauseInstanceOf(Groups.NotProposedException.class);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void oneServerPurgesItsLogAndRestartsFromItsCheckpoint() {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.PURGING)) {
            cluster.startAll();
            cluster.commit(SHARD, 100, 4_000);
            await("a purge", () -> firstIndex(cluster, 0) > 90);
            cluster.stop(0);
            cluster.start(0);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0);
            assertThat(cluster.tally(0, SHARD).restored()).isTrue();
            assertThat(cluster.placeAtRestore(0, SHARD).index()).isGreaterThanOrEqualTo(90);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anIdleGroupLetsGoOfItsTinyEntries() {
        var tuning = new Tuning(2 << 20, Duration.ofMillis(150), Duration.ofHours(1), Duration.ZERO, Duration.ZERO);
        try (var cluster = new TestCluster(folder, 3, 1, tuning)) {
            cluster.startAll();
            for (int round = 1; round <= 2; round++) {
                long first = firstIndex(cluster, 0);
                await("a purge", () -> {
                    cluster.commit(SHARD, 1, 8);
                    assertThat(cluster.acknowledged(SHARD))
                            .as("far less than a segment")
                            .isLessThan(20_000);
                    return IntStream.range(0, 3).allMatch(server -> firstIndex(cluster, server) > first + 100);
                });
            }
            cluster.commit(SHARD, 1, 8);
            cluster.stop(0, 1, 2);
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFollowerIsToldHowFarBehindItIs() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.stop(2);
            cluster.commit(SHARD, 4, 600_000);
            var behind = new AtomicBoolean();
            cluster.lose((server, request) -> {
                append(request)
                        .filter(append -> server == 2
                                && append.getEntriesCount() > 0
                                && append.getLeaderCommit()
                                        > append.getEntriesList().getLast().getIndex())
                        .ifPresent(_ -> behind.set(true));
                return false;
            });
            cluster.start(2);
            cluster.awaitWhole(SHARD, 2);
            assertThat(behind).isTrue();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anEntryThatMeetsAClosedMachineIsNeitherAcknowledgedNorLost() {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 8);
            Replica replica = Objects.requireNonNull(cluster.get(0).replica(SHARD));
            replica.machine().close();

            assertThatThrownBy(replica.propose(Tally.entry(4, 8))::join)
                    .hasRootCauseMessage("the replica closed before it applied the entry");

            cluster.stop(0);
            cluster.start(0);
            cluster.leader(SHARD);
            await("the entry", () -> cluster.tally(0, SHARD).count() == 4);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void replacesADeadLeaderAndASilentOne() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 20, 100);
            int dead = cluster.leader(SHARD);
            cluster.stop(dead);
            cluster.commit(SHARD, 20, 100);
            cluster.start(dead);
            cluster.awaitWhole(SHARD, 0, 1, 2);

            int silent = cluster.leader(SHARD);
            cluster.mute(silent);
            var doomed = cluster.get(silent).propose(SHARD, Tally.entry(1_000, 8));
            cluster.commit(SHARD, 20, 100);
            cluster.unmute(silent);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThatThrownBy(doomed::join).isInstanceOf(CompletionException.class);
        }
    }

    /** The third server is down, so nothing can be committed, not even a change of voters, until the rebuild is done. */
    @Test
    @Execution(CONCURRENT)
    void rebuildsAReplicaBehindThePurgedLog() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.PURGING)) {
            cluster.startAll();
            cluster.commit(SHARD, 10, 4_000);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.mute(2);
            cluster.commit(SHARD, 100, 4_000);
            await("a purge past the replica", () -> firstIndex(cluster, 0) > 50 && firstIndex(cluster, 1) > 50);
            cluster.stop(1);
            cluster.unmute(2);
            cluster.commit(SHARD, 10, 4_000);
            cluster.awaitWhole(SHARD, 0, 2);
            assertThat(cluster.tally(2, SHARD).restored()).isTrue();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aPausedReplicaRejoinsUnderLoadAfterEveryPurge() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.PURGING)) {
            cluster.startAll();
            for (int round = 0; round < 2; round++) {
                cluster.commit(SHARD, 5, 4_000);
                cluster.awaitWhole(SHARD, 0, 1, 2);
                int paused = (cluster.leader(SHARD) + 1) % 3;
                cluster.mute(paused);
                long past = firstIndex(cluster, paused) + cluster.acknowledged(SHARD) + 30;
                await("a purge past the replica", () -> {
                    cluster.commit(SHARD, 1, 4_000);
                    return firstIndex(cluster, cluster.leader(SHARD)) > past;
                });
                cluster.unmute(paused);
                long missed = cluster.acknowledged(SHARD);
                await("the replica's return", () -> {
                    cluster.commit(SHARD, 1, 4_000);
                    return cluster.tally(paused, SHARD).count() > missed;
                });
                assertThat(cluster.tally(paused, SHARD).restored()).isTrue();
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void reopensAReplicaWhoseMachineOrLogFailed() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 100);
            Tally failing = cluster.tally(cluster.leader(SHARD), SHARD);
            failing.failOnce();
            cluster.commit(SHARD, 5, 100);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(failing.count()).as("closed").isEqualTo(-1);

            Files.move(cluster.disk(cluster.leader(SHARD)).resolve("group-" + SHARD), folder.resolve("gone"));
            cluster.commit(SHARD, 20, 4_000);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void replicasFollowServersThatJoinDieReturnAndRetire() {
        var tuning = TestCluster.tuning(Duration.ofMillis(300), Duration.ofSeconds(1));
        try (var cluster = new TestCluster(folder, 3, 3, tuning)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2), List.of());
            cluster.add();
            cluster.add();
            awaitPlacement(cluster, List.of(0, 1, 2, 3, 4), List.of());
            cluster.stop(1);
            awaitPlacement(cluster, List.of(0, 2, 3, 4), List.of(1));
            cluster.start(1);
            cluster.all().forEach(server -> server.place(Set.of(0), Set.of()));
            awaitPlacement(cluster, List.of(1, 2, 3, 4), List.of());
            await("server 0 is drained", () -> !cluster.get(1).holdsReplicas(0));
            await(
                    "server 0 has no replica open",
                    () -> IntStream.range(0, 4).allMatch(g -> cluster.get(0).replica(g) == null));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDeadVoterRetiresThoughTheServerThatShouldFollowItIsDeadToo() {
        var tuning = TestCluster.tuning(Duration.ofMillis(300), Duration.ofSeconds(1));
        try (var cluster = new TestCluster(folder, 6, 1, tuning)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2, 3, 4, 5), List.of());
            cluster.stop(5);
            cluster.stop(4);
            cluster.all().forEach(server -> server.place(Set.of(4), Set.of()));

            await("server 4 is drained", () -> !cluster.get(0).holdsReplicas(4));
            cluster.commit(Groups.CONTROL, 1, 1_000);
            assertThat(cluster.get(0).voters(Groups.CONTROL)).containsExactlyInAnyOrder(0, 1, 2, 3);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aWorkingVoterStaysWhileAnotherHasJustGoneDown() throws InterruptedException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2, 3), List.of());
            int leader = cluster.leader(SHARD);
            List<Integer> followers = TargetPlacement.founding(cluster.config).get(SHARD).stream()
                    .filter(server -> server != leader)
                    .toList();
            int down = followers.getFirst();
            int retiring = followers.getLast();
            cluster.stop(down);
            await("it is missed", () -> !cluster.get(leader).replicas(SHARD).contains(down));
            cluster.all().forEach(server -> server.place(Set.of(retiring), Set.of()));
            int spare = 6 - leader - down - retiring;
            await("the new replica", () -> cluster.get(leader).replicas(SHARD).contains(spare));

            Thread.sleep(2_000);
            assertThat(cluster.get(leader).voters(SHARD)).contains(leader, retiring, spare);

            cluster.start(down);
            cluster.get(down).place(Set.of(retiring), Set.of());
            await("the drop", () -> !cluster.get(leader).voters(SHARD).contains(retiring));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReturningServerTakesNoLeadFromOneThatHasNoOther() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2), List.of());
            int first = Placement.of(1, 3, List.of(0, 1, 2), List.of(), Zones.NONE)
                    .get(SHARD)
                    .getFirst();
            cluster.stop(first);
            cluster.commit(SHARD, 1, 8);
            var handedOver = new AtomicBoolean();
            cluster.lose((_, request) -> {
                if (Messenger.kind(request) == Messenger.Kind.CAMPAIGN) {
                    handedOver.set(true);
                }
                return false;
            });
            cluster.start(first);

            await("a steady follower", () -> {
                int leader = cluster.leader(SHARD);
                assertThat(handedOver).isFalse();
                if (leader == first) {
                    // On a busy machine Ratis's timer can elect it.
                    cluster.stop(first);
                    cluster.start(first);
                    return false;
                }
                return cluster.get(leader).replica(SHARD).keptUpMillis(first) > 2000;
            });
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRestartedReplicaAppliesWhatItSawCommittedBeforeThereIsALeader() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 20, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.stop(0, 1, 2);
            cluster.lose((_, request) -> Messenger.kind(request) == Messenger.Kind.VOTE);
            cluster.startAll();

            await("the replay", () -> cluster.tally(0, SHARD).count() == 20);
            assertThat(cluster.findLeader(SHARD)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Execution(CONCURRENT)
    void aReplicaThatIsStillApplyingLeavesTheLeadToOneThatIsNot(boolean hasJustStarted) {
        var released = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            // Only Ratis's timer begins with those, and on a busy machine it may elect either heir.
            cluster.refuse((_, request) -> isPreVote(request));
            int leader = cluster.leader(SHARD);
            List<Integer> heirs = Placement.of(1, 3, List.of(0, 1, 2), List.of(), Zones.NONE).get(SHARD).stream()
                    .filter(server -> server != leader)
                    .toList();
            cluster.tally(heirs.getFirst(), SHARD).stallUntil(released);
            try {
                cluster.commit(SHARD, 100, 8);
                if (hasJustStarted) {
                    cluster.stop(heirs.getLast());
                    cluster.start(heirs.getLast());
                }
                cluster.awaitWhole(SHARD, heirs.getLast());
                await(
                        "its backlog",
                        () -> cluster.get(heirs.getFirst()).replica(SHARD).isReplaying());
                cluster.stop(leader);

                assertThat(cluster.leader(SHARD)).isEqualTo(heirs.getLast());
            } finally {
                released.complete(null);
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void drainedServersGiveUpTheirReplicasOnlyIfThreeOthersRemain() {
        try (var cluster = new TestCluster(folder, 4, 3, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2, 3), List.of());

            new Drain(Drain.Cause.NONE, Set.of(Drain.Work.REPLICAS))
                    .announce(cluster.networks.get(1).liveness());
            awaitPlacement(cluster, List.of(0, 2, 3), List.of(1));

            new Drain(Drain.Cause.FULL_DISK, Set.of(Drain.Work.REPLICAS))
                    .announce(cluster.networks.get(2).liveness());
            awaitPlacement(cluster, List.of(0, 1, 3), List.of(2));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNewVoterVotesEvenIfItsLeaderDiedAsItWasAdded() {
        try (var cluster = new TestCluster(folder, 3, 4, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            awaitPlacement(cluster, List.of(0, 1, 2), List.of());
            cluster.lose((server, request) -> server == 3
                    && append(request)
                            .filter(append -> !append.getInitializing())
                            .isPresent());
            cluster.add();
            AtomicInteger grown = new AtomicInteger();
            await("server 3 is made a voter", () -> {
                grown.set(grown.get() % 4 + 1);
                return IntStream.range(0, 3)
                                .mapToObj(server -> cluster.get(server).replica(grown.get()))
                                .filter(replica -> replica != null
                                        && replica.voters().contains(3)
                                        && replica.voters().size() == 3)
                                .filter(replica -> replica.voters()
                                        .contains(RatisNames.server(
                                                replica.server().getId())))
                                .count()
                        == 2;
            });
            cluster.stop(cluster.leader(grown.get()));
            await(
                    "a candidate wins with the vote of server 3",
                    () -> cluster.all().stream()
                            .map(server -> server.replica(grown.get()))
                            .anyMatch(
                                    replica -> replica != null && replica.info().isLeader()));
            cluster.lose((_, _) -> false);
            cluster.commit(grown.get(), 1, 8);
            cluster.awaitWhole(grown.get(), 3);
        }
    }

    /** Proposes all the entries at once. Only a change of leader may fail some, and then the rest go again. */
    private static void commitWithoutWaiting(TestCluster cluster, int entries) {
        long acknowledged = 0;
        for (boolean resent = false; acknowledged < entries; resent = true) {
            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            long term = leader.replica(SHARD).info().getCurrentTerm();
            var replies = LongStream.rangeClosed(acknowledged + 1, entries)
                    .mapToObj(number -> leader.propose(SHARD, Tally.entry(number, 100)))
                    .toList();
            try {
                for (var reply : replies) {
                    long count = ByteBuffer.wrap(reply.join()).getLong();
                    acknowledged++;
                    assertThat(count).isBetween(acknowledged, resent ? entries : acknowledged);
                }
            } catch (CompletionException e) {
                assertThat(e.getCause()).isInstanceOfAny(NotLeaderException.class, Groups.NotProposedException.class);
                await(
                        "a new term",
                        () -> cluster.get(cluster.leader(SHARD))
                                        .replica(SHARD)
                                        .info()
                                        .getCurrentTerm()
                                > term);
            }
        }
    }

    private static Optional<AppendEntriesRequestProto> append(byte[] request) {
        try {
            return Messenger.kind(request) == Messenger.Kind.APPEND
                    ? Optional.of(Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isPreVote(byte[] request) {
        try {
            return Messenger.kind(request) == Messenger.Kind.VOTE
                    && Messenger.parse(RequestVoteRequestProto.parser(), request, Messenger.HEADER)
                            .getPreVote();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long shardsLedBy(TestCluster cluster, int server) {
        return IntStream.rangeClosed(1, cluster.config.shards())
                .filter(cluster.get(server)::leads)
                .count();
    }

    /** Commits to every group until each has just the replicas, that it should, and no server leads more shards than it must. */
    private static void awaitPlacement(TestCluster cluster, List<Integer> up, List<Integer> down) {
        List<List<Integer>> placement = Placement.of(cluster.config.shards(), 3, up, down, Zones.NONE);
        long mostLeads = Math.ceilDiv(cluster.config.shards(), up.size());
        await(
                "the placement " + placement,
                () -> IntStream.range(0, placement.size())
                                .filter(group -> {
                                    cluster.commit(group, 1, 1_000);
                                    int leader = cluster.leader(group);
                                    Replica replica = cluster.get(leader).replica(group);
                                    return replica != null
                                            && Set.copyOf(replica.voters()).equals(Set.copyOf(placement.get(group)))
                                            && (group == Groups.CONTROL
                                                    || (up.contains(leader)
                                                            && shardsLedBy(cluster, leader) <= mostLeads));
                                })
                                .count()
                        == placement.size());
        for (int group = 0; group < placement.size(); group++) {
            cluster.awaitWhole(
                    group,
                    placement.get(group).stream()
                            .filter(up::contains)
                            .mapToInt(id -> id)
                            .toArray());
        }
    }

    private static long firstIndex(TestCluster cluster, int server) {
        Replica replica = cluster.get(server).replica(SHARD);
        return replica == null ? -1 : replica.log().getStartIndex();
    }

    @Test
    void aBugInAChoreIsUncaught() {
        var uncaught = new CompletableFuture<Throwable>();
        var before = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, bug) -> uncaught.complete(bug));
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.PURGING)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.tally(0, SHARD).plantBugInCheckpoints();
            cluster.commit(SHARD, 1, 8);

            assertThat(uncaught.thenApply(Throwable::getMessage))
                    .succeedsWithin(Duration.ofSeconds(20))
                    .isEqualTo("planted");
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }
    }

    @Test
    void repliesThatReachADeposedLeaderAreNoBug() {
        List<Throwable> uncaught = new CopyOnWriteArrayList<>();
        var before = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, bug) -> uncaught.add(bug));
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            int deposed = cluster.leader(SHARD);
            var released = new CompletableFuture<Void>();
            cluster.delayUntil(deposed, released);
            await("another leader", () -> cluster.get(deposed).leader(SHARD).orElse(deposed) != deposed);
            cluster.commit(SHARD, 5, 8);

            released.complete(null);
            cluster.commit(SHARD, 20, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(uncaught).isEmpty();
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }
    }
}
