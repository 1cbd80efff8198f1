package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.disk.VoteFile;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.consensus.repair.SpareTime;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.disk.Syncs;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.DivergenceCheck;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.Founding;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One follower, with the test as its leaders. */
class AcknowledgementTest {
    private static final int SELF = 77;
    private static final String WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

    private final String cluster;
    private final LocalServer local;
    private final ReplicaFolder folder;
    private final ReplicaKeeper keeper;
    private final CompletableFuture<Boolean> diskWakes = new CompletableFuture<>();

    AcknowledgementTest(@TempDir Path disk) throws IOException {
        cluster = disk.toString();
        var allUp = (Liveness) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Liveness.class},
                (_, method, _) -> method.getName().equals("roundTripMillis") ? (Object) 0L : true);
        var config = new ClusterConfig(
                ClusterConfig.FORMAT, cluster, List.of(new Member(0, "", 0, 0)), 1, 60, Schedule.WALL, "cost");
        var tuning = TestCluster.tuning(Duration.ofHours(1), Duration.ofHours(1));
        var record = new DiskRecord(disk, cluster, SELF);
        local = new LocalServer(
                config,
                SELF,
                allUp,
                new Messenger(new NoPeers(SELF), allUp, (_, _, _) -> false),
                record,
                new Founding(null),
                new DivergenceCheck(),
                tuning,
                new SpareTime(config.schedule(), () -> 0, () -> true),
                () -> {});
        folder = new ReplicaFolder(disk, cluster, 1);
        folder.install(Snapshot.founding(List.of(1, 2, SELF)), false);
        keeper = new ReplicaKeeper(
                local, 1, folder, new Takeover(1, allUp, new LeaderDirectory(config, allUp)), _ -> new Tally());
        open();
    }

    @AfterEach
    void close() throws IOException {
        diskWakes.complete(true);
        CodeInjectionForTesting.remove(WRITER_STARTS);
        keeper.close();
    }

    @Test
    void anExceptionThatEndsAThreadOfRatisFailsOnlyItsReplica() throws Exception {
        Replica replica = keeper.replica();
        var closed = new IllegalStateException("the log is closed");
        ThreadGroup threads =
                replica.server().getDivision(RatisNames.groupId(cluster, 1)).getThreadGroup();
        Thread.ofPlatform()
                .group(threads)
                .start(() -> {
                    throw closed;
                })
                .join();
        assertThat(replica.failure()).contains(closed);
    }

    @Test
    void entriesThatReplaceOthersCountOnlyOnceTheyAreOnDisk() throws IOException {
        assertThat(succeeds(append(2, TermIndex.valueOf(1, 0), entries(2, 1, 10))))
                .isTrue();
        keeper.close();
        CodeInjectionForTesting.put(
                WRITER_STARTS, (server, _, _) -> RatisNames.peerId(SELF).equals(server) && diskWakes.join());
        open();

        TermIndex common = TermIndex.valueOf(2, 4);
        var first = append(3, common, entries(3, 5, 6));
        assertThat(succeeds(append(3, common, entries(3, 5, 6)))).as("a repeat").isFalse();
        assertThat(succeeds(append(3, TermIndex.valueOf(3, 6), List.of())))
                .as("a probe")
                .isFalse();
        var candidacy = RequestVoteRequestProto.newBuilder()
                .setServerRequest(address(SELF, 1))
                .setCandidateTerm(4)
                .setCandidateLastEntry(replica().last().toProto());
        assertThat(keeper.gate().mayAskForVote(candidacy.build())).as("leading").isFalse();

        assertThat(keeper.gate().mayStand(replica())).isFalse();

        diskWakes.complete(true);
        assertThat(succeeds(first)).isTrue();
        assertThat(succeeds(append(3, common, entries(3, 5, 6)))).isTrue();
    }

    @Test
    void aWriteIsTimedUntilItIsOnDisk() throws IOException {
        keeper.close();
        CodeInjectionForTesting.put(
                WRITER_STARTS, (server, _, _) -> RatisNames.peerId(SELF).equals(server) && diskWakes.join());
        open();

        var written = append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3));
        TestCluster.await("the wait shows", () -> replica().flushWaitMillis() > 20);
        diskWakes.complete(true);
        assertThat(succeeds(written)).isTrue();
        assertThat(replica().flushWaitMillis()).isZero();
    }

    @Test
    void aReopenedLogIsWrittenAndSyncedAgain() throws Exception {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        append(3, TermIndex.valueOf(2, 3), entries(3, 4, 5)).join();
        keeper.close();
        Path segment = folder.openSegments().getFirst();

        assertThat(Syncs.during(this::open))
                .contains(segment.resolveSibling("log_1-3"), segment.resolveSibling("raft-meta"))
                .contains(segment.resolveSibling("segment.draft"))
                .contains(segment.getParent(), folder.root());
    }

    /** Some file systems keep whole seconds, so a folder's time does not show that it has a new segment. */
    @Test
    void aNewSegmentsNameIsSyncedWhateverTheFoldersTime() throws Exception {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        Path segment = folder.openSegments().getFirst();
        Path log = Objects.requireNonNull(segment.getParent());
        keeper.close();
        Files.setLastModifiedTime(log, FileTime.fromMillis(0));
        folder.syncSegmentNames();
        Files.move(segment, log.resolve("log_1-3"));
        Files.createFile(log.resolve("log_inprogress_4"));
        Files.setLastModifiedTime(log, FileTime.fromMillis(0));

        assertThat(Syncs.during(folder::syncSegmentNames)).contains(log);
        assertThat(Syncs.during(folder::syncSegmentNames)).doesNotContain(log);
    }

    /** Closing a segment raises Ratis's flush index, so it must find nothing that is still to be flushed. */
    @Test
    void aSegmentThatIsClosedBeforeItIsWrittenCountsOnlyOnceItsNameIsSynced() throws IOException {
        keeper.close();
        CodeInjectionForTesting.put(
                WRITER_STARTS, (server, _, _) -> RatisNames.peerId(SELF).equals(server) && diskWakes.join());
        open();
        var written = append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3));
        RatisInternals.closeOpenSegment(replica().log());

        List<Path> synced = Syncs.during(() -> {
            diskWakes.complete(true);
            assertThat(succeeds(written)).isTrue();
        });
        assertThat(synced).contains(folder.vote().getParent(), folder.vote().resolveSibling("log_inprogress_1"));
    }

    /** Ratis ignores the failure, and its flush index still covers the entries that should have gone. */
    @Test
    void nothingIsAcknowledgedAfterATruncationThatFailed() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 10)).join();
        Path segment = folder.openSegments().getFirst();
        Files.delete(segment);
        Files.createDirectory(segment);

        var replacing = append(3, TermIndex.valueOf(2, 4), entries(3, 5, 6));
        TestCluster.await("the replica fails", () -> replica().failure().isPresent());
        assertThat(replacing.isDone() && succeeds(replacing)).isFalse();
    }

    /** Ratis syncs the vote's file but not its name, and a vote that a power cut undoes can elect two leaders. */
    @Test
    void aVoteLeavesOnlyOnceItsNameIsSynced() throws Exception {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 1)).join();
        Path log = Objects.requireNonNull(folder.openSegments().getFirst().getParent());
        var candidacy = RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(3)
                .setCandidateLastEntry(replica().last().toProto());

        byte[] others = Messenger.serialize(
                Messenger.HEADER, candidacy.setServerRequest(address(2, SELF)).build());
        assertThat(Syncs.during(() -> keeper.gate().vote(replica(), others)))
                .as("for another")
                .contains(log);

        var rpc = new PeerRpc(local, 1, folder, replica().machine(), _ -> true, replica());
        var own = candidacy.setServerRequest(address(SELF, 2)).build();
        assertThat(Syncs.during(() -> assertThatIOException().isThrownBy(() -> rpc.requestVote(own))))
                .as("for itself")
                .contains(log);
    }

    @Test
    void aCandidateThatIsNoKnownVoterNeedsALongerLogAndGetsTheTermsOnlyVote() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();

        assertThat(votesFor(8, 30, TermIndex.valueOf(2, 3))).isFalse();
        assertThat(votesFor(8, 30, TermIndex.valueOf(2, 4))).isTrue();
        assertThat(folder.vote())
                .hasBinaryContent(VoteFile.encode(30, RatisNames.peerId(8).toString()));
        assertThat(votesFor(9, 30, TermIndex.valueOf(2, 5))).isFalse();
        assertThat(votesFor(1, 30, TermIndex.valueOf(2, 5))).isFalse();
    }

    private boolean votesFor(int candidate, long term, TermIndex last) throws IOException {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(address(candidate, SELF))
                .setCandidateTerm(term)
                .setCandidateLastEntry(last.toProto());
        byte[] reply = keeper.gate().vote(replica(), Messenger.serialize(Messenger.HEADER, request.build()));
        return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
    }

    /** {@link Appender} sends the leader's whole commit index, and relies on Ratis to cap it. */
    @Test
    void aFollowerCommitsNothingPastWhatTheLeaderHasMatched() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 10)).join();

        assertThat(succeeds(append(3, TermIndex.valueOf(2, 4), List.of(), 10))).isTrue();
        assertThat(replica().log().getLastCommittedIndex()).isEqualTo(4);

        var heartbeat = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(address(2, SELF))
                .setLeaderTerm(3)
                .setLeaderCommit(10);
        assertThat(succeeds(keeper.gate().append(replica(), heartbeat.build()))).isTrue();
        assertThat(replica().log().getLastCommittedIndex()).isEqualTo(4);
    }

    @Test
    void aLogClosesWhileItsCacheIsBeingEvicted() throws Exception {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        var log = (SegmentedRaftLog) replica().log();
        Thread evictor = Thread.getAllStackTraces().keySet().stream()
                .filter(thread ->
                        thread.getName().startsWith(log.getName().replace("SegmentedRaftLog", "cacheEviction")))
                .findAny()
                .orElseThrow();

        try (var _ = log.writeLock()) {
            // Each new term closes a segment, and wakes the evictor.
            for (int term = 3; !(LockSupport.getBlocker(evictor) instanceof AbstractOwnableSynchronizer); term++) {
                log.appendEntry(entries(term, term + 1, term + 1).getFirst()).join();
            }
            log.close();
        }
        keeper.close();
        evictor.join();
    }

    @Test
    void aRepeatedEntryDoesNotUndoALaterChangeOfVoters() throws IOException {
        var grown = Snapshot.founding(List.of(1, 2, 3, SELF)).voters().toBuilder()
                .setTerm(2)
                .setIndex(3);
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 2)).join();
        append(2, TermIndex.valueOf(2, 2), List.of(grown.build())).join();

        assertThat(succeeds(append(2, TermIndex.valueOf(1, 0), entries(2, 1, 2))))
                .isTrue();
        assertThat(replica().voters()).containsExactly(1, 2, 3, SELF);
    }

    @Test
    void aTruncatedSegmentIsSyncedBeforeWhatFollowsItCounts() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 10)).join();
        Path segment = folder.openSegments().getFirst();

        assertThat(Syncs.during(() ->
                        append(3, TermIndex.valueOf(2, 4), entries(3, 5, 6)).join()))
                .contains(segment.resolveSibling("log_1-4"));
    }

    /** Ratis would wait for its thread to apply the rest, which it never does once a read has failed. */
    @Test
    void aReplicaClosesThoughCommittedEntriesCannotBeRead() throws Exception {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        append(3, TermIndex.valueOf(2, 3), entries(3, 4, 5)).join();
        append(4, TermIndex.valueOf(3, 5), entries(4, 6, 7)).join();
        keeper.close();
        open();
        Replica replica = replica();
        Files.delete(folder.vote().resolveSibling("log_1-3"));
        var closed = new CompletableFuture<Void>();
        // The thread that applies takes this lock to read, so it fails only once the closing has begun.
        try (var _ = ((SegmentedRaftLog) replica.log()).writeLock()) {
            replica.log().updateCommitIndex(7, 4, false);
            TestCluster.await("it reads", () -> isWaitingIn("applyLog"));
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    keeper.close();
                    closed.complete(null);
                } catch (IOException e) {
                    closed.completeExceptionally(e);
                }
            });
            TestCluster.await("it closes", () -> isWaitingIn("stopAndJoin"));
        }
        assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
    }

    private static boolean isWaitingIn(String method) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getState() == Thread.State.WAITING)
                .flatMap(thread -> Arrays.stream(thread.getValue()))
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    @Test
    void aHandoverThatIsRefusedAtOnceIsAnsweredSoThatRatisTimesItOut() {
        var rpc = new PeerRpc(local, 1, folder, replica().machine(), _ -> true, replica());
        var request = StartLeaderElectionRequestProto.newBuilder().setServerRequest(address(SELF, 2));

        assertThat(rpc.startLeaderElection(request.build()).getServerReply().getSuccess())
                .isFalse();
    }

    @Test
    void whatIsCutOffADamagedLogIsKeptAndTheDoubtIsSavedFirst() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 10)).join();
        local.diskRecord().setMark(1, DiskRecord.Mark.FOUNDED);
        keeper.close();
        Path segment = folder.openSegments().getFirst();
        byte[] damaged = Files.readAllBytes(segment);
        damaged[100] ^= 1;
        Files.write(segment, damaged);

        List<Path> synced = Syncs.during(keeper::tend);
        assertThat(synced)
                .containsSubsequence(
                        folder.root().resolveSibling("ledger.draft"), segment.resolveSibling("segment.draft"));
        assertThat(local.diskRecord().mark(1).doubt()).isEqualTo(Doubt.UNPROVEN);
        try (var kept = Files.list(folder.root().resolveSibling("replaced-group-1"))) {
            assertThat(kept.findAny().orElseThrow()).hasBinaryContent(damaged);
        }
    }

    @Test
    void aReplicaStaysWholeIfItsSuccessorCannotBeWritten() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        Files.createFile(folder.root().resolveSibling("replaced-group-1"));
        var later = new Snapshot(
                TermIndex.valueOf(2, 50), replica().machine().snapshot().voters(), new byte[8]);

        assertThatIOException().isThrownBy(() -> keeper.install(later));
        keeper.tend();
        assertThat(replica().last()).isEqualTo(TermIndex.valueOf(2, 3));
    }

    /** Any server may have sent it, however long ago. */
    @Test
    void aSnapshotNeverReplacesFilesThatAreClosed() throws IOException {
        append(2, TermIndex.valueOf(1, 0), entries(2, 1, 3)).join();
        Snapshot old = replica().machine().snapshot();
        keeper.close();

        assertThat(keeper.install(old)).isFalse();
        keeper.tend();
        assertThat(replica().last()).isEqualTo(TermIndex.valueOf(2, 3));
    }

    @Test
    void anEmptiedReplicaLosesItsFenceBeforeItsNewFilesAreWritten() throws IOException {
        local.diskRecord().setMark(1, DiskRecord.Mark.FOUNDED);
        Snapshot snapshot = replica().machine().snapshot();
        keeper.close();
        folder.delete();
        keeper.tend();

        assertThat(Syncs.during(() -> keeper.install(snapshot)))
                .containsSubsequence(
                        folder.root().resolveSibling("ledger.draft"),
                        folder.root().resolveSibling("new-group-1"));
        assertThat(keeper.gate().hasFence()).isFalse();
        assertThat(local.diskRecord().mark(1).doubt()).isEqualTo(Doubt.LOST);
    }

    private void open() throws IOException {
        keeper.tend();
        keeper.gate().setFence(new Fence(1, new LogPlace(1, 0)));
    }

    private Replica replica() {
        return Objects.requireNonNull(keeper.replica());
    }

    private CompletableFuture<byte[]> append(int term, TermIndex previous, List<LogEntryProto> entries)
            throws IOException {
        return append(term, previous, entries, 0);
    }

    private CompletableFuture<byte[]> append(int term, TermIndex previous, List<LogEntryProto> entries, long committed)
            throws IOException {
        var request = AppendEntriesRequestProto.newBuilder()
                .setLeaderCommit(committed)
                .setServerRequest(address(1 + term % 2, SELF))
                .setLeaderTerm(term)
                .setPreviousLog(previous.toProto())
                .addAllEntries(entries);
        return keeper.gate().append(replica(), request.build());
    }

    private RaftRpcRequestProto.Builder address(int from, int to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RatisNames.peerId(from).toByteString())
                .setReplyId(RatisNames.peerId(to).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisNames.groupId(cluster, 1)));
    }

    private static List<LogEntryProto> entries(int term, int first, int last) {
        return java.util.stream.IntStream.rangeClosed(first, last)
                .mapToObj(index -> LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ByteString.copyFrom(new byte[16]))
                                .setCallId(100L * term + index)
                                .setLogData(ByteString.copyFrom(Tally.entry(index, 8))))
                        .build())
                .toList();
    }

    private static boolean succeeds(CompletableFuture<byte[]> reply) throws IOException {
        byte[] bytes = reply.join();
        return bytes.length > 0 && AppendReply.decode(bytes).proto().getResult() == AppendResult.SUCCESS;
    }

    private record NoPeers(int self) implements io.tailwatch.transport.Peers {
        @Override
        public void serve(io.tailwatch.transport.Topic topic, Handler handler) {}

        @Override
        public CompletableFuture<byte[]> call(
                int server, io.tailwatch.transport.Topic topic, byte[] request, Duration timeout) {
            return CompletableFuture.completedFuture(Messenger.REFUSED);
        }
    }
}
