package io.tailwatch.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * A leader's thread for one follower. One batch is in flight at a time, and heartbeats go on beside it, so a slow disk
 * is not taken for a dead server. A follower that the log cannot serve gets a {@link Snapshot} and starts afresh, because
 * Ratis's own snapshot install wedges replicas.
 */
final class Appender extends LogAppenderBase {
    static final int HEARTBEAT_MILLIS = 60;
    private static final int BATCH_BYTES = 512 << 10;
    /** A replica that is only moving house is fed slowly, so that it makes no tick late. */
    private static final int MOVE_BYTES_PER_MILLI = 32_000;
    /** Followers hear at once of the commit of an entry this small, such as a seal; of others, with the next append. */
    private static final int URGENT_ENTRY_BYTES = 256;

    private static final int KEPT_UP_MILLIS = 1_500;
    private static final int GONE_MILLIS = 2_000;
    private static final int SNAPSHOT_RETRY_MILLIS = 500;

    private final LocalServer local;
    private final Messenger messenger;
    private final int group;
    private final int follower;
    private final HostedMachine machine;

    private volatile @Nullable Thread thread;
    private CompletableFuture<?> heartbeat = CompletableFuture.completedFuture(null);
    private boolean probing;
    private long sentAt = LocalServer.millis() - HEARTBEAT_MILLIS;
    private long urgentIndex;
    private long toldCommitted;

    private long goal;
    private long goalSetAt = LocalServer.millis();
    private volatile long keptUpAt = LocalServer.millis() - KEPT_UP_MILLIS;
    private volatile long keptUpSince;
    private volatile boolean sendingSnapshot;

    Appender(
            RaftServer.Division division,
            LeaderState state,
            FollowerInfo info,
            LocalServer local,
            int group,
            HostedMachine machine) {
        super(division, state, info);
        this.local = local;
        this.messenger = local.messenger();
        this.group = group;
        this.follower = RatisNames.server(info.getId());
        this.machine = machine;
        this.goal = division.getRaftLog().getLastCommittedIndex();
    }

    long keptUpMillis() {
        long now = LocalServer.millis();
        return isRunning() && now - keptUpAt < KEPT_UP_MILLIS ? now - keptUpSince : -1;
    }

    /** The oldest entry that the follower still needs, unless it has gone silent. */
    long oldestNeeded() {
        boolean alive =
                sendingSnapshot || getFollower().getLastRpcResponseTime().elapsedTimeMs() < GONE_MILLIS;
        return alive && isRunning() ? getFollower().getNextIndex() - 1 : Long.MAX_VALUE;
    }

    @Override
    public void run() throws InterruptedException {
        thread = Thread.currentThread();
        if (getLeaderState().isFollowerBootstrapping(getFollower())) {
            getFollower().setAttemptedToInstallSnapshot();
            getFollower().setNextIndex(getRaftLog().getNextIndex());
        }
        while (isRunning()) {
            long untilHeartbeat = sentAt + HEARTBEAT_MILLIS - LocalServer.millis();
            if (untilHeartbeat > 0 && !hasAppendEntries() && !owesCommit()) {
                park(untilHeartbeat);
                continue;
            }
            try {
                if (!append()) {
                    probing = true;
                    Thread.sleep(HEARTBEAT_MILLIS);
                }
            } catch (IOException unreadable) {
                if (Thread.interrupted() || !isRunning()) {
                    return;
                }
                machine.fail(unreadable);
                return;
            }
        }
    }

    private boolean owesCommit() {
        return toldCommitted < urgentIndex && toldCommitted < getRaftLog().getLastCommittedIndex();
    }

    /** One round trip. False if it brought no progress and the next should wait. */
    private boolean append() throws IOException, InterruptedException {
        long next = getFollower().getNextIndex();
        TermIndex previous = getPrevious(next);
        if (previous == null) {
            return snapshot();
        }
        List<LogEntryProto> batch = probing ? List.of() : batch(next);
        // Ratis would cap the commit index at the batch's end, which hides from a follower that it is behind.
        var request =
                getLeaderState().newAppendEntriesRequestProto(getFollower(), batch, previous, getCallId()).toBuilder()
                        .setLeaderCommit(getRaftLog().getLastCommittedIndex())
                        .build();
        long startedAt = LocalServer.millis();
        byte[] bytes = await(messenger.send(follower, Messenger.Kind.APPEND, group, request));
        if (bytes.length == 0) {
            return false;
        }
        if (Arrays.equals(bytes, AppendReply.NEEDS_SNAPSHOT)) {
            // The snapshot destroys what files the follower has, so the group must first have shown that it works
            // without.
            return getServer().getInfo().isLeaderReady() && snapshot();
        }
        AppendReply reply = AppendReply.decode(bytes);
        if (!heard(reply.proto())) {
            return false;
        }
        if (reply.proto().getResult() == AppendResult.SUCCESS) {
            toldCommitted = Math.min(request.getLeaderCommit(), previous.getIndex() + batch.size());
            matched(previous.getIndex() + batch.size());
            noteProgress(reply.usable());
            if (getLeaderState().isFollowerBootstrapping(getFollower())) {
                long busyUntil = startedAt + request.getSerializedSize() / MOVE_BYTES_PER_MILLI;
                Thread.sleep(Math.max(0, busyUntil - LocalServer.millis()));
            }
        } else {
            long wanted = Math.max(reply.proto().getNextIndex(), reply.proto().getFollowerCommit() + 1);
            resumeAt(Math.min(wanted, getRaftLog().getNextIndex()));
            return wanted != next;
        }
        return true;
    }

    private List<LogEntryProto> batch(long from) throws IOException {
        List<LogEntryProto> batch = new ArrayList<>();
        long end = getRaftLog().getNextIndex();
        for (long index = from, bytes = 0; index < end && bytes < BATCH_BYTES; index++) {
            LogEntryProto entry = getRaftLog().get(index);
            if (entry == null) {
                break;
            }
            batch.add(entry);
            bytes += entry.getSerializedSize();
            if (group == Groups.CONTROL || entry.getSerializedSize() < URGENT_ENTRY_BYTES) {
                urgentIndex = index;
            }
        }
        return batch;
    }

    private boolean snapshot() throws InterruptedException {
        if (probing && await(sendHeartbeat()).length == 0) {
            return false;
        }
        Snapshot snapshot = machine.snapshot();
        // Set first, so that what follows the snapshot is not purged while the follower replaces its files.
        resumeAt(snapshot.at().getIndex() + 1);
        sendingSnapshot = true;
        boolean installed = await(messenger.send(
                                follower,
                                Messenger.Kind.GIVE_SNAPSHOT,
                                group,
                                snapshot.encodeAfter(local.diskRecord().restarts(group))))
                        .length
                > 0;
        if (installed) {
            getFollower().updateLastRpcResponseTime();
        }
        sendingSnapshot = false;
        if (!installed) {
            Thread.sleep(SNAPSHOT_RETRY_MILLIS);
        }
        return installed;
    }

    private void matched(long index) {
        probing = false;
        getFollower().setNextIndex(index + 1);
        if (getFollower().updateMatchIndex(index)) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private void resumeAt(long next) {
        if (next <= getFollower().getMatchIndex()) {
            // The follower has lost entries. This is the only call that lowers its match index.
            getFollower().setSnapshotIndex(0);
        }
        getFollower().setNextIndex(next);
    }

    /** A follower keeps up while it applies what was committed a moment ago. */
    private void noteProgress(long usable) {
        if (usable >= goal) {
            long now = LocalServer.millis();
            if (now - keptUpAt >= KEPT_UP_MILLIS) {
                keptUpSince = now;
            }
            keptUpAt = goalSetAt;
            goalSetAt = now;
            goal = getRaftLog().getLastCommittedIndex();
        }
    }

    /** False if the follower knows of a later leader. */
    private boolean heard(AppendEntriesReplyProto reply) {
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            onFollowerTerm(reply.getTerm());
            return false;
        }
        getFollower().updateLastRpcResponseTime();
        return true;
    }

    private byte[] await(CompletableFuture<byte[]> call) throws InterruptedException {
        sentAt = LocalServer.millis();
        while (true) {
            try {
                return call.get(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException unreachable) {
                return Messenger.REFUSED;
            } catch (TimeoutException slow) {
                if (heartbeat.isDone() && isRunning()) {
                    heartbeat = sendHeartbeat().thenAccept(this::onHeartbeatReply);
                }
            }
        }
    }

    private CompletableFuture<byte[]> sendHeartbeat() {
        var request = getLeaderState().newAppendEntriesRequestProto(getFollower(), List.of(), null, getCallId());
        return messenger.send(follower, Messenger.Kind.APPEND, group, request);
    }

    /** Runs on a network thread, so a later term is left for the batch's own reply to report. */
    private void onHeartbeatReply(byte[] bytes) {
        try {
            if (bytes.length > Long.BYTES && AppendReply.decode(bytes).proto().getResult() == AppendResult.SUCCESS) {
                getFollower().updateLastRpcResponseTime();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void park(long millis) throws InterruptedException {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    /** Unlike Ratis's own signal, a permit is not lost when it comes just before the wait. */
    @Override
    public void notifyLogAppender() {
        LockSupport.unpark(thread);
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }
}
