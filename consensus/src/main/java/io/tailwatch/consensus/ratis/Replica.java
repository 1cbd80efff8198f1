package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.disk.VoteFile;
import io.tailwatch.consensus.repair.Moves;
import io.tailwatch.transport.Liveness;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;

/** One running replica. It has a Ratis server to itself, so it opens, fails and closes without touching the others. */
final class Replica implements Moves.Leader, Appender.Followers, AutoCloseable {
    private static final int TRANSFER_TIMEOUT_MILLIS = 300;
    private static final int CLOSE_MILLIS = 5_000;
    private static final int MAX_PURGE_DELAY_MILLIS = 120_000;
    private static final int SPARE_CHECKPOINTS = 2;
    private static final int MAX_UNAPPLIED_ENTRIES = 32;

    private record Write(long index, long sinceMillis) {}

    private final RaftGroupId groupId;
    private final Liveness liveness;
    private final ReplicaFolder folder;
    private final HostedMachine machine;
    private final PeerRpc rpc;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final Thread cacheEvictor;
    private final Proposer proposer;
    private final CommitSignal commits = new CommitSignal();
    private final Watchdog watchdog = new Watchdog();
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final ArrayDeque<Long> checkpoints = new ArrayDeque<>();
    private long purgedFreelyAt = LocalServer.millis();
    private boolean closed;
    private boolean electionsPaused;
    private volatile long joinersDeadlineMillis;

    /** One write is timed at a time. */
    private volatile Write timed = new Write(-1, 0);

    /** Fails if the files cannot be loaded. */
    Replica(
            LocalServer local,
            int group,
            ReplicaFolder folder,
            HostedMachine machine,
            Predicate<RequestVoteRequestProto> mayAskForVote)
            throws IOException {
        groupId = RatisNames.groupId(local.config().clusterId(), group);
        this.folder = folder;
        this.machine = machine;
        Snapshot snapshot = machine.snapshot();
        rpc = new PeerRpc(local, group, folder, machine, mayAskForVote, this);
        liveness = local.liveness();
        Parameters parameters = new Parameters();
        parameters.put(PeerRpcType.KEY, rpc, PeerRpc.class);
        server = RaftServer.newBuilder()
                .setServerId(RatisNames.peerId(local.self()))
                .setGroup(RaftGroup.valueOf(groupId))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(machine)
                .setProperties(RatisSettings.of(folder.root(), local.tuning()))
                .setParameters(parameters)
                .setThreadGroup(threadsOf(machine))
                .build();
        try {
            machine.restore();
            electionsPaused = snapshot.hasSoleVoter();
            if (electionsPaused) {
                RatisInternals.pauseElections(server.getDivision(groupId), true);
            }
            server.start();
            RatisInternals.stopPauseMonitor(server);
            division = server.getDivision(groupId);
            RatisInternals.useCommitSignal(division, commits);
            RatisInternals.useVoteFile(log(), new VoteFile(folder.vote(), log().loadMetadata(), machine::fail));
            long first = division.getRaftLog().getStartIndex();
            if (first > snapshot.at().getIndex() + 1) {
                throw new IOException("the log starts at " + first + ", past the checkpoint at " + snapshot.at());
            }
            cacheEvictor = RatisInternals.adoptCacheEvictor(division.getRaftLog());
        } catch (IOException | RuntimeException e) {
            machine.close();
            try {
                server.close();
            } finally {
                RatisInternals.endCacheEvictorOf(RaftGroupMemberId.valueOf(server.getId(), groupId));
            }
            throw e;
        }
        proposer = new Proposer(group, division, this::timeWrite);
    }

    /** Ratis's threads throw when a full disk closes the log under them. The replica is then opened again from its files. */
    private static ThreadGroup threadsOf(HostedMachine machine) {
        return new ThreadGroup("replica") {
            @Override
            public void uncaughtException(Thread thread, Throwable cause) {
                if (cause instanceof Error) {
                    super.uncaughtException(thread, cause);
                } else {
                    machine.fail(cause);
                }
            }
        };
    }

    RaftServer server() {
        return server;
    }

    RaftServer.Division division() {
        return division;
    }

    HostedMachine machine() {
        return machine;
    }

    DivisionInfo info() {
        return division.getInfo();
    }

    RaftLog log() {
        return division.getRaftLog();
    }

    TermIndex last() {
        TermIndex last = log().getLastEntryTermIndex();
        TermIndex checkpoint = machine.snapshot().at();
        return last == null || last.getIndex() < checkpoint.getIndex() ? checkpoint : last;
    }

    boolean isReplaying() {
        return log().getLastCommittedIndex() - info().getLastAppliedIndex() > MAX_UNAPPLIED_ENTRIES;
    }

    boolean isFlushed() {
        return log().getFlushIndex() >= last().getIndex();
    }

    /** To be called when entries have been added to the log. */
    void timeWrite() {
        long last = log().getNextIndex() - 1;
        // A truncation may have removed the entry that was being timed.
        if (timed.index() <= log().getFlushIndex() || timed.index() > last) {
            timed = new Write(last, LocalServer.millis());
        }
    }

    /** For how long an entry has been waiting for the disk. It takes no lock, since a hung disk may hold any. */
    long flushWaitMillis() {
        Write write = timed;
        return write.index() > log().getFlushIndex() && log().isOpened()
                ? LocalServer.millis() - write.sinceMillis()
                : 0;
    }

    boolean holds(TermIndex committed) {
        return machine.snapshot().at().getIndex() >= committed.getIndex() || log().contains(committed);
    }

    /** Has the log applied up to an entry that is known to be committed, without waiting for a leader to say so. */
    void applyThrough(TermIndex committed) {
        if (committed.getIndex() > log().getLastCommittedIndex() && log().contains(committed)) {
            log().updateCommitIndex(committed.getIndex(), committed.getTerm(), false);
            commits.signal();
        }
    }

    /** During a change, the voters before it and after it. */
    @Override
    public List<Integer> voters() {
        return division.getRaftConf().getAllPeers().stream()
                .map(peer -> RatisNames.server(peer.getId()))
                .distinct()
                .sorted()
                .toList();
    }

    /** The voters, and during a change those before it too. */
    List<List<Integer>> voterSets() {
        RaftConfiguration conf = division.getRaftConf();
        return Stream.of(conf.getCurrentPeers(), conf.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(peers -> peers.stream()
                        .map(peer -> RatisNames.server(peer.getId()))
                        .sorted()
                        .toList())
                .toList();
    }

    /** Whether that server votes, and still will after any change that is under way. */
    boolean keepsVoter(int voter) {
        return division.getRaftConf().getCurrentPeers().stream()
                .anyMatch(peer -> RatisNames.server(peer.getId()) == voter);
    }

    /** Whether a change that is under way drops this replica. */
    private boolean isLeaving() {
        int self = RatisNames.server(server.getId());
        return voters().contains(self) && !keepsVoter(self);
    }

    /** Whether its newest list of voters leaves it out, and may be in no other log. */
    boolean mayBeAloneWithItsRemoval() {
        return !voters().contains(RatisNames.server(server.getId())) && votersIndex() > log().getLastCommittedIndex();
    }

    /** A replica that may take itself for the sole voter opens with its elections paused, until this allows them. */
    void reviewElections(boolean allowed) throws IOException {
        if (electionsPaused) {
            RatisInternals.pauseElections(division, !allowed);
            electionsPaused = !allowed;
        }
    }

    long votersIndex() {
        return division.getRaftConf().getLogEntryIndex();
    }

    @Override
    public boolean votersSettled() {
        return division.getRaftConf().getPreviousPeers().isEmpty() && votersIndex() <= log().getLastCommittedIndex();
    }

    OptionalInt leader() {
        RaftPeerId leader = info().getLeaderId();
        return leader == null ? OptionalInt.empty() : OptionalInt.of(RatisNames.server(leader));
    }

    @Override
    public boolean leads() {
        return info().isLeader() && info().isLeaderReady() && failure().isEmpty();
    }

    /** To be called a few times a second, on the group's thread. */
    void keepAlive() throws IOException {
        watchdog.review(this, rpc.votesAsked());
        rpc.keepAlive();
        if (watchdog.isStalled()) {
            RatisInternals.checkLeadership(division);
        }
    }

    /** See {@link Watchdog#isStalled}. */
    boolean isStalled() {
        return watchdog.isStalled();
    }

    /** Whether so many voters have lately answered this leader that they are a majority with it. */
    boolean isFollowed() {
        int self = RatisNames.server(server.getId());
        return isMajority(voter -> voter == self || rpc.isAnsweredBy(voter));
    }

    /** During a change, both of the voters before it and of those after. */
    boolean isMajority(Predicate<Integer> counts) {
        return voterSets().stream()
                .allMatch(voters -> voters.stream().filter(counts).count() > voters.size() / 2);
    }

    @Override
    public long keptUpMillis(int follower) {
        return rpc.keptUpMillis(follower);
    }

    @Override
    public boolean commitWithout(int follower) {
        int self = RatisNames.server(server.getId());
        return isMajority(
                voter -> voter == self || (voter != follower && keptUpMillis(voter) >= 0 && liveness.isUp(voter)));
    }

    @Override
    public long joinersDeadlineMillis() {
        return joinersDeadlineMillis;
    }

    void catchUpJoinersWithin(long millis) {
        joinersDeadlineMillis = millis;
    }

    Optional<Throwable> failure() {
        boolean running = info().isAlive() && log().isOpened();
        return Optional.ofNullable(machine.failure())
                .or(() -> running ? Optional.empty() : Optional.of(causeOfClosing()));
    }

    /** Ratis's timer closes a voter that an unfinished change drops, whose files the group may yet need. */
    private IOException causeOfClosing() {
        return isLeaving()
                ? new Watchdog.StuckException("it is being dropped, and has no leader")
                : new IOException("Ratis has closed it");
    }

    CompletableFuture<byte[]> propose(byte[] entry) {
        return proposer.propose(entry, () -> {});
    }

    CompletableFuture<byte[]> proposeAwaited(byte[] entry) {
        return proposer.propose(entry, () -> rpc.tellCommitOf(log().getNextIndex() - 1));
    }

    /** Never waits. */
    void withdrawProposalsUnlessLeading() {
        if (!leads()) {
            proposer.withdrawAll();
        }
    }

    /** A new voter starts as a learner without a vote, and gets one when it has caught up. */
    CompletableFuture<RaftClientReply> setVoters(List<Integer> voters) throws IOException {
        RatisInternals.dropStraySenders(division);
        var peers = voters.stream().map(RatisNames::peer).toList();
        return server.setConfigurationAsync(
                new SetConfigurationRequest(client, server.getId(), groupId, calls.incrementAndGet(), peers));
    }

    /** The same, but a new voter has its vote however far behind it is. */
    CompletableFuture<RaftClientReply> setVotersAtOnce(List<Integer> voters) throws IOException {
        CompletableFuture<RaftClientReply> reply = setVoters(voters);
        RatisInternals.endStaging(division, true);
        return reply;
    }

    /** Fails a change whose new voter is still catching up, if there is one. */
    void giveUpCatchUp() throws IOException {
        RatisInternals.endStaging(division, false);
    }

    /** Hands the lead to a follower, or just gives it up. */
    CompletableFuture<RaftClientReply> handOver(OptionalInt successor) throws IOException {
        RaftPeerId to = successor.isPresent() ? RatisNames.peerId(successor.getAsInt()) : null;
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                client, server.getId(), groupId, calls.incrementAndGet(), to, TRANSFER_TIMEOUT_MILLIS));
    }

    /** Stands for election now, unless the term has moved on. */
    void campaign(long term) throws IOException {
        RatisInternals.standForElection(division, term);
    }

    /**
     * Ratis lets a new replica vote only after a leader's first ordinary append. If the leader that made it a voter
     * died before sending one, the next election needs this vote, so an empty append is made up.
     */
    void wakeFor(RaftPeerId candidate) throws IOException {
        if (info().getLifeCycleState() == LifeCycle.State.STARTING) {
            server.appendEntries(AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(fromLeaderOr(candidate))
                    .setLeaderTerm(info().getCurrentTerm())
                    .build());
            if (isLeaving() || candidate.equals(server.getId())) {
                // Only a LeaderElection can have it stand, and none does while it takes the candidate for its leader.
                RatisInternals.forgetLeader(division);
            }
        }
    }

    /** For its own election. One that opens during a change that adds or drops it may never be asked for a vote. */
    void wake() throws IOException {
        wakeFor(server.getId());
    }

    /** Moves on to a later term, by a request for its vote that it cannot grant. */
    void raiseTerm(long term) throws IOException {
        // Ratis ignores the term of a candidate that is being dropped.
        RaftPeerId candidate = isLeaving()
                ? division.getRaftConf().getCurrentPeers().iterator().next().getId()
                : server.getId();
        server.requestVote(RequestVoteRequestProto.newBuilder()
                .setServerRequest(fromLeaderOr(candidate).setRequestorId(candidate.toByteString()))
                .setCandidateTerm(term)
                .build());
    }

    private RaftRpcRequestProto.Builder fromLeaderOr(RaftPeerId otherwise) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(Objects.requireNonNullElse(info().getLeaderId(), otherwise)
                        .toByteString())
                .setReplyId(server.getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId));
    }

    /** Purges behind an older checkpoint than the newest, so that a short absence needs no snapshot. */
    synchronized void checkpoint() throws IOException {
        if (closed || failure().isPresent()) {
            return;
        }
        long purgedBefore = log().getStartIndex();
        // Only closed segments are purged, and positions must leave the disk in a fixed time however few there are.
        RatisInternals.closeOpenSegment(log());
        checkpoints.addLast(machine.snapshot().at().getIndex());
        if (checkpoints.size() >= SPARE_CHECKPOINTS) {
            purge(checkpoints.removeFirst());
        }
        machine.checkpoint(log());
        folder.deleteSegmentsBefore(purgedBefore);
    }

    /** Waits for a follower that is catching up, or it might be sent snapshots for ever; but not so long that the disk fills. */
    private void purge(long through) throws IOException {
        long unneeded = rpc.oldestNeeded() - 1;
        if (through <= unneeded) {
            purgedFreelyAt = LocalServer.millis();
        }
        boolean patient = LocalServer.millis() - purgedFreelyAt < MAX_PURGE_DELAY_MILLIS;
        long limit = patient ? Math.min(through, unneeded) : through;
        // The last entry stays, so that the log is never empty.
        var _ = log().purge(Math.min(limit, log().getNextIndex() - 2));
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        machine.close();
        cacheEvictor.interrupt();
        RatisInternals.stopApplying(division);
        try {
            server.close();
        } finally {
            proposer.close();
        }
        // If Ratis had begun to close the division itself, the call above has not waited for it to free the files.
        long deadline = LocalServer.millis() + CLOSE_MILLIS;
        while (info().getLifeCycleState() == LifeCycle.State.CLOSING && LocalServer.millis() < deadline) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }
}
