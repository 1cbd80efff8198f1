package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class UnfinishedSwapTest {
    private static final int LEAVER = 2;
    private static final int JOINER = 3;

    @TempDir
    Path folder;

    private volatile int proposer = -1;
    private final Set<LogEntryProto> listsSent = ConcurrentHashMap.newKeySet();

    @Test
    void aGroupGoesOnIfItsLeaderDiesWhenOnlyTheLeaverHasTheJointVoters() {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            long term = killTheLeaderInASwap(cluster, () -> {});
            cluster.lose((_, request) -> {
                appendIn(request).getEntriesList().stream()
                        .filter(LogEntryProto::hasConfigurationEntry)
                        .forEach(listsSent::add);
                return false;
            });
            cluster.commit(SHARD, 3, 8);

            await(
                    "all entries at the joiner",
                    () -> cluster.tally(JOINER, SHARD).count() == 6);
            await("a leader that stays", () -> cluster.findLeader(SHARD).orElse(LEAVER) != LEAVER);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.get(LEAVER).keeper(SHARD).isDamaged()).isFalse();
            LogEntryProto opening = listsSent.stream()
                    .filter(entry -> entry.getTerm() > term)
                    .min(Comparator.comparing(TermIndex::valueOf))
                    .orElseThrow();
            assertThat(opening.getConfigurationEntry().getOldPeersList())
                    .as("the old voters in the next leader's first entry")
                    .hasSize(3);
        }
    }

    @Test
    void aLeaverThatCannotBeHeardForAWhileKeepsItsFilesAndThenWins() {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            var _ = killTheLeaderInASwap(cluster, () -> cluster.mute(LEAVER));
            cluster.lose((_, _) -> false);
            ReplicaKeeper keeper = cluster.get(LEAVER).keeper(SHARD);
            for (int round = 0; round < 4; round++) {
                // As Ratis's timer does.
                Replica closed = keeper.replica();
                Optional.ofNullable(closed)
                        .ifPresent(replica -> replica.division().close());
                await("its reopening", () -> {
                    assertThat(keeper.isDamaged()).isFalse();
                    Replica open = keeper.replica();
                    return open != null && !open.equals(closed);
                });
            }

            cluster.unmute(LEAVER);
            cluster.commit(SHARD, 1, 8);
        }
    }

    /** Its fence is then its own log, and admits no candidate that could wake it. If all restart, the term is bumped too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaverThatRestartsWithTheOnlyJointVotersStands(boolean allRestart) throws IOException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            var _ = killTheLeaderInASwap(cluster, () -> cluster.mute(LEAVER));
            int[] restarted = allRestart ? new int[] {1 - proposer, LEAVER, JOINER} : new int[] {LEAVER};
            cluster.stop(restarted);
            DurableFiles.deleteTree(cluster.disk(proposer));
            cluster.lose((_, _) -> false);
            cluster.unmute(LEAVER);
            cluster.start(restarted);
            cluster.start(proposer);
            retireTheLeaver(cluster);

            cluster.commit(SHARD, 1, 8);
            await(
                    "all entries at the joiner",
                    () -> cluster.tally(JOINER, SHARD).count() == 4);
        }
    }

    /** The others still have the joint voters, and with the proposer gone they need the leaver's vote. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupGoesOnIfOnlyTheLeaverHasTheFinalVoters(boolean allRestart) throws IOException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            var _ = killTheLeaderInASwap(cluster, () -> {});
            var isCut = new AtomicBoolean();
            cluster.lose((_, request) -> {
                if (appendIn(request).getEntriesList().stream()
                        .map(LogEntryProto::getConfigurationEntry)
                        .anyMatch(voters -> voters.getPeersCount() > 0 && voters.getOldPeersCount() == 0)) {
                    isCut.set(true);
                }
                return isCut.get() && appendIn(request).hasServerRequest();
            });
            await("the final voters", isCut::get);
            if (allRestart) {
                cluster.stop(1 - proposer, LEAVER, JOINER);
                DurableFiles.deleteTree(cluster.disk(proposer));
                cluster.startAll();
                retireTheLeaver(cluster);
            }
            await("the end of its lead", () -> {
                Replica replica = cluster.get(LEAVER).keeper(SHARD).replica();
                return replica != null && !replica.info().isLeader();
            });

            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 1, 8);
            await(
                    "all entries at the joiner",
                    () -> cluster.tally(JOINER, SHARD).count() == 4);
        }
    }

    /** After a restart it does not know that the list without it is committed, and so gives up entries that it has acknowledged. */
    @Test
    void aJoinerThatTruncatesItsLogCatchesUpAgainFromTheSameLeader() {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 30, 100_000);
            cluster.awaitWhole(SHARD, 0, 1, LEAVER);
            var isHeld = new AtomicBoolean();
            cluster.lose((to, request) -> {
                AppendEntriesRequestProto append = appendIn(request);
                if (to == JOINER
                        && append.getEntriesCount() > 0
                        && append.getPreviousLog().getIndex() > 0) {
                    isHeld.compareAndSet(false, lastIndexAt(cluster, JOINER) > 0);
                }
                // A leader that has given the joiner up for a moment would answer that it may delete its files.
                return isHeld.get()
                        && (to == JOINER ? append.hasServerRequest() : isOf(Messenger.Kind.STATUS, request));
            });
            retireTheLeaver(cluster);
            await("an acknowledged batch", isHeld::get);
            long acknowledged = lastIndexAt(cluster, JOINER);
            long term = cluster.get(0).replica(SHARD).info().getCurrentTerm();

            cluster.stop(JOINER);
            cluster.start(JOINER);
            cluster.get(JOINER).place(Set.of(LEAVER), Set.of());
            await("the truncation", () -> {
                long last = lastIndexAt(cluster, JOINER);
                return last >= 0 && last < acknowledged;
            });
            cluster.lose((_, _) -> false);

            cluster.awaitWhole(SHARD, 0, 1, JOINER);
            assertThat(cluster.tally(JOINER, SHARD).count()).isEqualTo(30);
            assertThat(cluster.get(JOINER).replica(SHARD).last().getTerm()).isEqualTo(term);
        }
    }

    @Test
    void aJoinerThatIsGivenUpDeletesItsFilesAndLaterJoinsAfresh() throws IOException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 30, 100_000);
            cluster.awaitWhole(SHARD, 0, 1, LEAVER);
            var isHeld = new AtomicBoolean();
            cluster.lose((to, request) -> {
                if (to == JOINER && appendIn(request).getEntriesCount() > 0) {
                    isHeld.compareAndSet(false, lastIndexAt(cluster, JOINER) > 0);
                }
                return isHeld.get() && to == JOINER && appendIn(request).hasServerRequest();
            });
            retireTheLeaver(cluster);
            await("an acknowledged batch", isHeld::get);
            assertThat(hasFiles(cluster, JOINER)).isTrue();

            cluster.all().forEach(server -> server.place(Set.of(), Set.of()));
            cluster.get(cluster.leader(SHARD)).replica(SHARD).giveUpCatchUp();
            await("the end of its files", () -> !hasFiles(cluster, JOINER));
            cluster.commit(SHARD, 1, 8);

            cluster.lose((_, _) -> false);
            retireTheLeaver(cluster);
            cluster.awaitWhole(SHARD, 0, 1, JOINER);
            assertThat(cluster.tally(JOINER, SHARD).count()).isEqualTo(31);
        }
    }

    private static boolean hasFiles(TestCluster cluster, int server) {
        return new ReplicaFolder(cluster.disk(server), cluster.config.clusterId(), SHARD).exists();
    }

    /** The restarted servers do not know yet that the leaver retires, so they take it back in place of the joiner. */
    @Test
    void aSwapThatEndsBeforeThePlacementIsKnownAgainIsUndoneAndThenRedone() {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            var _ = killTheLeaderInASwap(cluster, () -> cluster.mute(LEAVER));
            cluster.stop(1 - proposer, LEAVER, JOINER);
            cluster.lose((_, _) -> false);
            cluster.unmute(LEAVER);
            cluster.startAll();

            cluster.commit(SHARD, 1, 8);
            awaitVoters(cluster, 0, 1, LEAVER);
            cluster.commit(SHARD, 1, 8);
            retireTheLeaver(cluster);
            awaitVoters(cluster, 0, 1, JOINER);
            assertThat(cluster.tally(JOINER, SHARD).count()).isEqualTo(5);
        }
    }

    private static void awaitVoters(TestCluster cluster, int... servers) {
        List<Integer> wanted = Arrays.stream(servers).boxed().toList();
        await("the voters " + wanted, () -> {
            RatisGroups leader = cluster.get(cluster.leader(SHARD));
            return leader.isInPlace(SHARD) && leader.voters(SHARD).equals(wanted);
        });
        cluster.awaitWhole(SHARD, servers);
    }

    /** A server that restarts must be told again, as the control log would tell it. Otherwise it swaps the joiner out. */
    private static void retireTheLeaver(TestCluster cluster) {
        cluster.all().forEach(server -> server.place(Set.of(LEAVER), Set.of()));
    }

    private static long lastIndexAt(TestCluster cluster, int server) {
        Replica replica = cluster.get(server).replica(SHARD);
        return replica == null ? -1 : replica.last().getIndex();
    }

    /** Or a crash of all would leave the group one witness short, as if a disk had been lost. */
    @Test
    void aJoinerGetsItsVoteOnlyOnceItsLedgerSaysThatItHasCaughtUp() throws IOException {
        try (var cluster = new TestCluster(folder, 4, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 8);
            cluster.awaitWhole(SHARD, 0, 1, LEAVER);
            var atItsVote = new CompletableFuture<byte[]>();
            cluster.lose((_, request) -> {
                if (notesProposalOfSwap(request)) {
                    atItsVote.complete(ledgerOf(cluster, JOINER));
                }
                return false;
            });
            retireTheLeaver(cluster);
            await("the joint voters", atItsVote::isDone);

            assertThat(doubtIn(atItsVote.join(), cluster, JOINER)).isNotEqualTo(Doubt.LOST);
        }
    }

    private static byte[] ledgerOf(TestCluster cluster, int server) {
        try {
            return Files.readAllBytes(cluster.disk(server).resolve("ledger"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It is read as a copy, so it is never without doubt. */
    private Doubt doubtIn(byte[] ledger, TestCluster cluster, int server) throws IOException {
        Path copy = Files.createDirectory(folder.resolve("copy"));
        Files.write(copy.resolve("ledger"), ledger);
        return new DiskRecord(copy, cluster.config.clusterId(), server)
                .mark(SHARD)
                .doubt();
    }

    /** Once only the leaver has the joint voters. Gives their term. */
    private long killTheLeaderInASwap(TestCluster cluster, Runnable justBefore) {
        cluster.startAll();
        cluster.commit(SHARD, 3, 8);
        cluster.awaitWhole(SHARD, 0, 1, LEAVER);
        cluster.lose((to, request) -> notesProposalOfSwap(request) && to != LEAVER);
        retireTheLeaver(cluster);
        await("the joint voters at the leaver", () -> {
            Replica replica = cluster.get(LEAVER).keeper(SHARD).replica();
            return replica != null && !replica.keepsVoter(LEAVER);
        });

        long term = cluster.get(LEAVER).replica(SHARD).last().getTerm();
        justBefore.run();
        cluster.stop(proposer);
        return term;
    }

    private boolean notesProposalOfSwap(byte[] request) {
        AppendEntriesRequestProto append = appendIn(request);
        if (append.getEntriesList().stream()
                .noneMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)) {
            return false;
        }
        int sender =
                RatisNames.server(RaftPeerId.valueOf(append.getServerRequest().getRequestorId()));
        if (sender != LEAVER) {
            proposer = sender;
        }
        return true;
    }

    private static boolean isOf(Messenger.Kind kind, byte[] request) {
        return request.length >= Messenger.HEADER
                && request[0] == Arrays.binarySearch(Messenger.Kind.values(), kind)
                && Messenger.group(request) == SHARD;
    }

    /** An empty one for any other request. */
    private static AppendEntriesRequestProto appendIn(byte[] request) {
        if (!isOf(Messenger.Kind.APPEND, request)) {
            return AppendEntriesRequestProto.getDefaultInstance();
        }
        try {
            return Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
