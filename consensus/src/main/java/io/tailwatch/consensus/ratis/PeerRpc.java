package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;

/** One replica's outgoing Raft traffic, carried by the servers' own connections. {@link ReplicaGate} takes it in. */
final class PeerRpc implements ServerFactory, RaftServerRpc {
    private final LocalServer local;
    private final int group;
    private final ReplicaFolder folder;
    private final HostedMachine machine;
    private final Predicate<RequestVoteRequestProto> mayAskForVote;
    private final Appender.Followers followers;
    private final Map<Integer, Appender> appenders = new ConcurrentHashMap<>();
    private final AtomicLong votesAsked = new AtomicLong();

    PeerRpc(
            LocalServer local,
            int group,
            ReplicaFolder folder,
            HostedMachine machine,
            Predicate<RequestVoteRequestProto> mayAskForVote,
            Appender.Followers followers) {
        this.followers = followers;
        this.local = local;
        this.group = group;
        this.folder = folder;
        this.machine = machine;
        this.mayAskForVote = mayAskForVote;
    }

    /** For how long the follower has kept up with this leader, or -1 if it is behind, silent or may not vote. */
    long keptUpMillis(int follower) {
        Appender appender = appenders.get(follower);
        return appender == null ? -1 : appender.keptUpMillis();
    }

    boolean isAnsweredBy(int follower) {
        Appender appender = appenders.get(follower);
        return appender != null && appender.isAnswered();
    }

    /** Rises while an election is running. */
    long votesAsked() {
        return votesAsked.get();
    }

    void tellCommitOf(long index) {
        appenders.values().forEach(appender -> appender.tellCommitOf(index));
    }

    void keepAlive() {
        appenders.values().forEach(Appender::keepAlive);
    }

    /** The oldest entry that a live follower of this leader still needs. */
    long oldestNeeded() {
        return appenders.values().stream()
                .mapToLong(Appender::oldestNeeded)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        JointOpening.arrange(division, state);
        Appender appender = new Appender(division, state, follower, local, group, machine, followers);
        appenders.put(RatisNames.server(follower.getId()), appender);
        return appender;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        votesAsked.incrementAndGet();
        if (!mayAskForVote.test(request)) {
            throw new IOException("this replica may not stand for election now");
        }
        if (!request.getPreVote()) {
            folder.syncVote();
        }
        // A leader tells a voter that it has dropped to close, though it may be about to take it back.
        return RequestVoteReplyProto.parseFrom(call(Messenger.Kind.VOTE, request.getServerRequest(), request))
                .toBuilder()
                .setShouldShutdown(false)
                .build();
    }

    /** Never throws: if this call fails at once, Ratis sets no timeout, and the handover never ends. */
    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request) {
        try {
            byte[] reply = call(Messenger.Kind.CAMPAIGN, request.getServerRequest(), request);
            return StartLeaderElectionReplyProto.parseFrom(reply);
        } catch (IOException | RuntimeException refused) {
            return StartLeaderElectionReplyProto.getDefaultInstance();
        }
    }

    private byte[] call(Messenger.Kind kind, RaftRpcRequestProto address, MessageLite request) throws IOException {
        int server = RatisNames.server(RaftPeerId.valueOf(address.getReplyId()));
        byte[] reply = IOUtils.getFromFuture(local.messenger().send(server, kind, group, request), () -> kind);
        if (reply.length == 0) {
            throw new IOException("server " + server + " refused " + kind);
        }
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Appender sends entries itself");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("Appender sends snapshots instead");
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new PeerRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("server-" + local.self(), 0);
    }

    // The connections belong to the network, so there are none to open, reset or close.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId server, Exception e, boolean reconnect) {}

    @Override
    public void close() {}
}
