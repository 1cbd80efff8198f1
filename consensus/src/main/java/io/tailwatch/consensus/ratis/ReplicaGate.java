package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Stands between a replica and the others, and lets through only what its {@link Fence} allows. */
final class ReplicaGate {
    private static final CompletableFuture<byte[]> REFUSED = CompletableFuture.completedFuture(Messenger.REFUSED);

    /** As for Ratis's own timer. */
    private static final int LEADER_SILENT_MILLIS = 1_000;

    private final LocalServer local;
    private final int group;
    private final ReplicaFolder folder;
    private final Takeover takeover;
    private final Predicate<List<TermIndex>> undone;
    private volatile @Nullable Fence fence;
    private volatile BooleanSupplier defers = () -> false;
    private volatile long heardAt = LocalServer.millis();
    private volatile long followedAt = LocalServer.millis() - Appender.KEPT_UP_MILLIS;
    private volatile CompletableFuture<?> writing = CompletableFuture.completedFuture(null);

    /** {@code undone} is asked before a leader's entries replace any here, and true refuses them. */
    ReplicaGate(
            LocalServer local, int group, ReplicaFolder folder, Takeover takeover, Predicate<List<TermIndex>> undone) {
        this.takeover = takeover;
        this.undone = undone;
        this.local = local;
        this.group = group;
        this.folder = folder;
    }

    /** Nothing passes without a fence. */
    void setFence(@Nullable Fence fence) {
        this.fence = fence;
    }

    Optional<Fence> fence() {
        return Optional.ofNullable(fence);
    }

    boolean hasFence() {
        return fence != null;
    }

    boolean caughtUp(Replica replica) {
        Fence now = fence;
        return now != null && now.reachedBy(RatisNames.place(replica.last()));
    }

    /** As a sole voter, which asks nobody for a vote, and so never passes this gate. */
    boolean mayElectItself(Replica replica) {
        Fence now = fence;
        return now != null
                && now.reachedBy(RatisNames.place(replica.last()))
                && now.admitsLeader(replica.info().getCurrentTerm());
    }

    /** During a write its own flush index may be wrong, and an election that it cannot go on with costs a second. */
    boolean mayStand(Replica replica) {
        return caughtUp(replica) && writing.isDone();
    }

    /** Whether all that the fence asks for is on disk. */
    boolean secured(Replica replica) {
        Fence now = fence;
        long flushed = replica.log().getFlushIndex();
        TermIndex last = flushed >= replica.last().getIndex()
                ? replica.last()
                : replica.log().getTermIndex(flushed);
        return writing.isDone() && now != null && last != null && now.reachedBy(RatisNames.place(last));
    }

    /** A write that was under way when the last replica closed never ends. */
    void reopened() {
        writing = CompletableFuture.completedFuture(null);
        noteHeard();
    }

    long silentMillis() {
        return LocalServer.millis() - heardAt;
    }

    /** Whether a leader has lately been heard in the term that the replica was in. */
    boolean follows() {
        return LocalServer.millis() - followedAt < Appender.KEPT_UP_MILLIS;
    }

    void noteHeard() {
        heardAt = LocalServer.millis();
    }

    void deferWhile(BooleanSupplier defers) {
        this.defers = defers;
    }

    /** Whether it leaves elections to the other voters. */
    boolean defers() {
        return defers.getAsBoolean();
    }

    /** Only Ratis's own timer begins with a pre-vote, so one that defers still stands if it is chosen or handed the lead. */
    boolean mayAskForVote(RequestVoteRequestProto request) {
        return admits(request) && writing.isDone() && !(request.getPreVote() && defers());
    }

    byte[] vote(Replica replica, byte[] bytes) throws IOException {
        var request = Messenger.parse(RequestVoteRequestProto.parser(), bytes, Messenger.HEADER);
        if (!admits(request)) {
            return Messenger.REFUSED;
        }
        var candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        replica.wakeFor(candidate);
        RequestVoteReplyProto reply =
                !replica.keepsVoter(RatisNames.server(candidate)) && grantsStranger(replica, candidate, request)
                        ? granted(replica, request)
                        : replica.server().requestVote(request);
        if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
            folder.syncVote();
            noteHeard();
        }
        return reply.toByteArray();
    }

    /**
     * Ratis refuses a candidate that is not among the voters that it knows. But one with a longer log may have become a voter
     * in entries that only a leader can bring here, and may be the only one that can win. So may one that is being dropped.
     */
    private boolean grantsStranger(Replica replica, RaftPeerId candidate, RequestVoteRequestProto request)
            throws IOException {
        BooleanSupplier isAhead =
                () -> TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(replica.last()) > 0;
        if (!request.getPreVote()) {
            return RatisInternals.grantVote(replica.division(), candidate, request.getCandidateTerm(), isAhead);
        }
        int leader = replica.leader().orElse(RatisNames.server(candidate));
        return isAhead.getAsBoolean()
                && !replica.info().isLeader()
                && (leader == RatisNames.server(candidate)
                        || !local.liveness().isUp(leader)
                        || silentMillis() >= LEADER_SILENT_MILLIS);
    }

    private static RequestVoteReplyProto granted(Replica replica, RequestVoteRequestProto request) {
        var asked = request.getServerRequest();
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(asked.getRequestorId())
                        .setReplyId(asked.getReplyId())
                        .setRaftGroupId(asked.getRaftGroupId())
                        .setCallId(asked.getCallId())
                        .setSuccess(true))
                .setTerm(replica.info().getCurrentTerm())
                .setLastEntry(replica.last().toProto())
                .build();
    }

    byte[] campaign(Replica replica, byte[] bytes) throws IOException {
        var request = Messenger.parse(StartLeaderElectionRequestProto.parser(), bytes, Messenger.HEADER);
        return mayStand(replica) ? replica.server().startLeaderElection(request).toByteArray() : Messenger.REFUSED;
    }

    /**
     * Ratis answers from its log in memory, and its flush index stays too high until a truncation has run. So all but
     * bare heartbeats are refused while a write is under way, and memory and disk are equal whenever it is asked.
     */
    CompletableFuture<byte[]> append(Replica replica, AppendEntriesRequestProto request) {
        Fence now = fence;
        boolean current = request.getLeaderTerm() >= replica.info().getCurrentTerm();
        if (now == null) {
            return REFUSED;
        }
        if (current && !now.admitsLeader(request.getLeaderTerm())) {
            return CompletableFuture.completedFuture(outdatedBy(now.term()));
        }
        if (request.getLeaderTerm() == replica.info().getCurrentTerm()) {
            followedAt = LocalServer.millis();
        }
        if (current) {
            noteHeard();
            if (request.hasPreviousLog()
                    && (takeover.isUnderWay(request.getLeaderTerm())
                            || !writing.isDone()
                            || !replica.isFlushed()
                            || (!TermIndex.valueOf(request.getPreviousLog()).equals(replica.last())
                                    && undone.test(entriesIn(request))))) {
                return REFUSED;
            }
        }
        var written = new CompletableFuture<Void>();
        if (current && request.getEntriesCount() > 0) {
            writing = written;
        }
        CompletableFuture<AppendEntriesReplyProto> appended;
        try {
            appended = replica.server().appendEntriesAsync(withoutRepeats(replica, request));
            replica.timeWrite();
        } catch (IOException | RuntimeException e) {
            appended = CompletableFuture.failedFuture(e);
        }
        return appended.handle((reply, thrown) -> {
            if (thrown != null) {
                replica.machine().fail(thrown);
                return Messenger.REFUSED;
            }
            written.complete(null);
            boolean usable = caughtUp(replica) && local.diskRecord().outlastsACrash(group);
            return new AppendReply(usable ? replica.info().getLastAppliedIndex() : -1, reply).encode();
        });
    }

    /**
     * A replica that alone holds the list which drops it cannot stand, and would refuse its vote to the others, who still need
     * it. No majority counted on it from that list on, so it gives those entries up, and is like any voter that is leaving.
     */
    void forgetRemoval(Replica replica) throws IOException {
        if (writing.isDone() && replica.isFlushed()) {
            var written = new CompletableFuture<Void>();
            CompletableFuture<?> truncated = RatisInternals.truncateFromVoters(replica.division());
            writing = written;
            Futures.when(truncated, (_, thrown) -> {
                if (thrown == null) {
                    written.complete(null);
                } else {
                    replica.machine().fail(thrown);
                }
            });
        }
    }

    /** The server that was in the fence's term may be gone, and no other would then tell the leader to step down. */
    private static byte[] outdatedBy(long term) {
        var reply = AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(term);
        return new AppendReply(-1, reply.build()).encode();
    }

    private static List<TermIndex> entriesIn(AppendEntriesRequestProto request) {
        return Stream.concat(
                        Stream.of(TermIndex.valueOf(request.getPreviousLog())),
                        request.getEntriesList().stream().map(TermIndex::valueOf))
                .toList();
    }

    /** Ratis forgets every change of voters from an append's first entry on, even if it keeps the entries. */
    private static AppendEntriesRequestProto withoutRepeats(Replica replica, AppendEntriesRequestProto request) {
        List<LogEntryProto> entries = request.getEntriesList();
        int held = 0;
        while (held < entries.size() && replica.log().contains(TermIndex.valueOf(entries.get(held)))) {
            held++;
        }
        return held == 0
                ? request
                : request.toBuilder()
                        .setPreviousLog(TermIndex.valueOf(entries.get(held - 1)).toProto())
                        .clearEntries()
                        .addAllEntries(entries.subList(held, entries.size()))
                        .build();
    }

    private boolean admits(RequestVoteRequestProto request) {
        Fence now = fence;
        LogPlace last = RatisNames.place(TermIndex.valueOf(request.getCandidateLastEntry()));
        return now != null && now.admitsCandidate(request.getCandidateTerm(), last, request.getPreVote());
    }
}
