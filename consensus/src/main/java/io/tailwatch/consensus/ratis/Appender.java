package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.ratis.Pipeline.Append;
import io.tailwatch.consensus.repair.CatchUpPace;
import io.tailwatch.consensus.repair.SpareTime;
import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates to one follower, on a thread of its own: reading the log may wait for the disk. A near one gets one append at a time, and a
 * distant one a {@link Pipeline}. A follower that the log cannot serve gets a {@link Snapshot} and starts afresh,
 * because Ratis's own snapshot install wedges replicas.
 */
final class Appender extends LogAppenderBase {
    /** What the leader knows of all its followers. */
    interface Followers {
        /** Whether the voters that keep up are a majority without that one. */
        boolean commitWithout(int follower);

        /** See {@link CatchUpPace}. */
        long joinersDeadlineMillis();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Appender.class);

    /** Heartbeats only keep Ratis's timers quiet. The failure detector notices a lost leader. */
    private static final int HEARTBEAT_MILLIS = 150;

    private static final int RETRY_MILLIS = 50;
    static final int KEPT_UP_MILLIS = 1_500;
    private static final int BATCH_BYTES = 512 << 10;

    /** A server that is up may take this long to install a snapshot or take an entry, before its joining is given up. */
    private static final int JOINER_PATIENCE_MILLIS = 15_000;

    private static final int SPARE_TIME_POLL_MILLIS = 10;

    private final LocalServer local;
    private final int group;
    private final int follower;
    private final HostedMachine machine;
    private final Followers others;
    private final Executor thread;

    /** Whoever sets this may send, and owns the fields that are not volatile until the last round trip has ended. */
    private final AtomicBoolean busy = new AtomicBoolean(true);

    private final Pipeline pipeline = new Pipeline(BATCH_BYTES);
    private final CatchUpPace pace = new CatchUpPace();
    private boolean probing;
    private long goal;
    private long goalSetAt = LocalServer.millis();
    private volatile boolean running;
    private volatile long sentAt = LocalServer.millis();
    private volatile long toldCommitted;
    private volatile long awaited;
    private volatile long keptUpAt = LocalServer.millis() - KEPT_UP_MILLIS;
    private volatile long keptUpSince;
    private volatile boolean sendingSnapshot;
    private volatile long progressAt = LocalServer.millis();

    Appender(
            RaftServer.Division division,
            LeaderState state,
            FollowerInfo info,
            LocalServer local,
            int group,
            HostedMachine machine,
            Followers others) {
        super(division, state, info);
        this.local = local;
        this.group = group;
        this.follower = RatisNames.server(info.getId());
        this.machine = machine;
        this.others = others;
        thread = OwnThread.named("feed-" + group + "-" + follower);
        this.goal = division.getRaftLog().getLastCommittedIndex();
    }

    long keptUpMillis() {
        long now = LocalServer.millis();
        return isRunning() && now - keptUpAt < KEPT_UP_MILLIS ? now - keptUpSince : -1;
    }

    boolean isAnswered() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs() < KEPT_UP_MILLIS;
    }

    /** The oldest entry that the follower still needs, unless it has gone silent. */
    long oldestNeeded() {
        boolean alive = sendingSnapshot || isAnswered();
        return alive && isRunning() ? getFollower().getNextIndex() - 1 : Long.MAX_VALUE;
    }

    @Override
    public void start() {
        if (isJoining()) {
            getFollower().setNextIndex(getRaftLog().getNextIndex());
        }
        running = true;
        sendSoon();
    }

    @Override
    public boolean isRunning() {
        return running && getServer().getInfo().isLeader() && getRaftLog().isOpened();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        running = false;
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    /** A shard's follower hears of other commits with the next append. */
    void tellCommitOf(long index) {
        awaited = index;
        notifyLogAppender();
    }

    @Override
    public void notifyLogAppender() {
        if (busy.get()) {
            Append newest = pipeline.open();
            if (newest != null && isRunning() && hasNewsAfter(newest)) {
                thread.execute(() -> RatisRaces.tolerate(this::extendPipeline));
            }
        } else if (isRunning()
                && (owesCommit(toldCommitted) || hasAppendEntries())
                && busy.compareAndSet(false, true)) {
            sendSoon();
        }
    }

    private boolean hasNewsAfter(Append sent) {
        return sent.end() < getRaftLog().getNextIndex() || owesCommit(sent.toldCommitted());
    }

    private boolean owesCommit(long told) {
        long committed = getRaftLog().getLastCommittedIndex();
        long wanted = group == Groups.CONTROL ? committed : awaited;
        return told < wanted && wanted <= committed;
    }

    /** Called a few times a second. Heartbeats go on beside a batch, so that a slow disk is not taken for a dead server. */
    void keepAlive() {
        if (isRunning() && isJoining()) {
            if (local.liveness().isUp(follower) && LocalServer.millis() - progressAt < JOINER_PATIENCE_MILLIS) {
                getFollower().updateLastRpcResponseTime();
            }
            // Ratis looks at a joiner's timeout only now, or when the group is idle, which a shard never is.
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        if (!isRunning() || LocalServer.millis() - sentAt < HEARTBEAT_MILLIS) {
            return;
        }
        if (busy.compareAndSet(false, true)) {
            sendSoon();
        } else if (local.liveness().isUp(follower)) {
            Futures.ifSucceeds(append(List.of(), null), bytes -> {
                if (bytes.length > Long.BYTES) {
                    RatisRaces.tolerate(() -> heard(AppendReply.decode(bytes).proto()));
                }
            });
        }
    }

    private boolean isJoining() {
        return getLeaderState().isFollowerBootstrapping(getFollower());
    }

    private void sendSoon() {
        thread.execute(this::send);
    }

    private void sendAfter(long millis) {
        CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, thread).execute(this::send);
    }

    private void send() {
        await(() -> probing || group == Groups.CONTROL ? roundTrip() : roundTripInTurn());
    }

    private CompletableFuture<Integer> roundTripInTurn() {
        long lag = getRaftLog().getLastCommittedIndex() + 1 - getFollower().getNextIndex();
        long within = isJoining() ? others.joinersDeadlineMillis() : CatchUpPace.RETURN_MILLIS;
        CatchUpPace.Turn turn = pace.turn(lag, within, local.spareTime().isNearAClose(), LocalServer.millis());
        if (lag <= CatchUpPace.NEAR_ENTRIES || !others.commitWithout(follower)) {
            return roundTrip();
        }
        if (turn == CatchUpPace.Turn.NOW) {
            return sendBacklog();
        }
        if (turn == CatchUpPace.Turn.NOT_YET || !local.spareTime().isNow(LocalServer.millis())) {
            return CompletableFuture.completedFuture(SPARE_TIME_POLL_MILLIS);
        }
        return call(local.messenger().send(follower, Messenger.Kind.SPARE_TIME, group, new byte[0]))
                .thenCompose(reply -> reply.length > 0 && isRunning()
                        ? sendBacklog()
                        : CompletableFuture.completedFuture(2 * SPARE_TIME_POLL_MILLIS));
    }

    private CompletableFuture<Integer> sendBacklog() {
        TermIndex previous = getPrevious(getFollower().getNextIndex());
        if (previous == null) {
            return roundTrip();
        }
        long beganAt = LocalServer.millis();
        Append sent = appendAfter(previous, true);
        local.spareTime().charge(sent.bytes(), beganAt);
        return outcome(sent).thenApply(pause -> {
            long now = LocalServer.millis();
            pace.noteBatch(now - beganAt - local.liveness().roundTripMillis(follower), now);
            return pause;
        });
    }

    /** The step gives the milliseconds to wait before the next. */
    private void await(Supplier<CompletableFuture<Integer>> step) {
        if (isRunning()) {
            Futures.when(CompletableFuture.completedFuture(0).thenCompose(_ -> step.get()), (pause, failure) -> {
                if (failure != null) {
                    LOG.debug("Cannot feed server {}", follower, failure);
                }
                probing |= failure != null;
                if (failure != null || pause > 0) {
                    pipeline.abandon();
                    sendAfter(failure != null ? RETRY_MILLIS : pause);
                    return;
                }
                Append next = pipeline.advance();
                if (next == null) {
                    busy.set(false);
                } else {
                    await(() -> outcome(next));
                }
                RatisRaces.tolerate(this::notifyLogAppender);
            });
        }
    }

    private CompletableFuture<Integer> roundTrip() {
        TermIndex previous = getPrevious(getFollower().getNextIndex());
        if (previous == null) {
            // A snapshot is large, so it goes only to a server that answers.
            return append(List.of(), null).thenCompose(bytes -> bytes.length > 0 ? sendSnapshot() : retry());
        }
        Append sent = appendAfter(previous, false);
        // A short round trip is mostly the follower's write, which the next append waits for in any case.
        if (!probing && !isJoining() && local.liveness().isDistant(follower)) {
            pipeline.add(sent);
            notifyLogAppender();
        }
        return outcome(sent);
    }

    private void extendPipeline() {
        Append newest = pipeline.open();
        if (newest != null && isRunning() && hasNewsAfter(newest)) {
            TermIndex previous = getPrevious(newest.end());
            if (previous != null) {
                pipeline.add(appendAfter(previous, false));
            }
        }
    }

    private Append appendAfter(TermIndex previous, boolean isBacklog) {
        long from = previous.getIndex() + 1;
        List<LogEntryProto> batch = probing ? List.of() : batch(from);
        int bytes = batch.stream().mapToInt(LogEntryProto::getSerializedSize).sum();
        long committed = getRaftLog().getLastCommittedIndex();
        CompletableFuture<byte[]> reply = isBacklog
                ? call(local.messenger().sendBacklog(follower, group, request(batch, previous)))
                : append(batch, previous);
        return new Append(from, from + batch.size(), bytes, committed, reply);
    }

    private CompletableFuture<Integer> outcome(Append sent) {
        return sent.reply().thenCompose(bytes -> {
            if (Arrays.equals(bytes, AppendReply.NEEDS_SNAPSHOT)) {
                pipeline.abandon();
                return sendSnapshot();
            }
            AppendReply reply = bytes.length > Long.BYTES ? AppendReply.decode(bytes) : null;
            if (reply == null || !heard(reply.proto())) {
                return retry();
            }
            if (reply.proto().getResult() != AppendResult.SUCCESS) {
                pipeline.abandon();
                long wanted =
                        Math.max(reply.proto().getNextIndex(), reply.proto().getFollowerCommit() + 1);
                resumeAt(Math.min(wanted, getRaftLog().getNextIndex()));
                return wanted == sent.from() ? retry() : CompletableFuture.completedFuture(0);
            }
            long matched = sent.end() - 1;
            toldCommitted = sent.toldCommitted();
            // One that has every entry and stays unusable cannot write its ledger, and is given up in the end.
            if (!isJoining() || reply.usable() >= 0 || matched < sent.committed()) {
                progressAt = LocalServer.millis();
                getFollower().updateLastRpcResponseTime();
            }
            matched(matched);
            noteProgress(reply.usable());
            if (isJoining() && reply.usable() >= 0) {
                allowVote();
            }
            return CompletableFuture.completedFuture(isJoining() ? sent.bytes() / SpareTime.BYTES_PER_MILLI : 0);
        });
    }

    private CompletableFuture<Integer> retry() {
        probing = true;
        return CompletableFuture.completedFuture(RETRY_MILLIS);
    }

    private List<LogEntryProto> batch(long from) {
        List<LogEntryProto> batch = new ArrayList<>();
        long end = getRaftLog().getNextIndex();
        try {
            for (long index = from, bytes = 0; index < end && bytes < BATCH_BYTES; index++) {
                LogEntryProto entry = getRaftLog().get(index);
                if (entry == null) {
                    break;
                }
                batch.add(entry);
                bytes += entry.getSerializedSize();
            }
        } catch (IOException unreadable) {
            if (isRunning()) {
                machine.fail(unreadable);
                running = false;
            }
        }
        return batch;
    }

    private CompletableFuture<byte[]> append(List<LogEntryProto> batch, @Nullable TermIndex previous) {
        return call(local.messenger().send(follower, Messenger.Kind.APPEND, group, request(batch, previous)));
    }

    private AppendEntriesRequestProto request(List<LogEntryProto> batch, @Nullable TermIndex previous) {
        sentAt = LocalServer.millis();
        // Ratis would cap the commit index at the batch's end, which hides from a follower that it is behind.
        long committed = getRaftLog().getLastCommittedIndex();
        return getLeaderState().newAppendEntriesRequestProto(getFollower(), batch, previous, 0).toBuilder()
                .setLeaderCommit(committed)
                .clearCommitInfos()
                .build();
    }

    /** Takes the reply off the network thread. */
    private CompletableFuture<byte[]> call(CompletableFuture<byte[]> sent) {
        return Futures.after(sent.exceptionally(_ -> Messenger.REFUSED), thread, (_, _) -> {});
    }

    private CompletableFuture<Integer> sendSnapshot() {
        Snapshot snapshot = machine.snapshot();
        // Set first, so that what follows the snapshot is not purged while the follower replaces its files.
        resumeAt(snapshot.at().getIndex() + 1);
        pace.restart();
        sendingSnapshot = true;
        DiskRecord disk = local.diskRecord();
        byte[] request = snapshot.encodeAfter(new Snapshot.Preface(local.self(), disk.counter(), disk.restarts(group)));
        return call(local.messenger().send(follower, Messenger.Kind.GIVE_SNAPSHOT, group, request))
                .thenApply(reply -> {
                    boolean installed = reply.length > 0;
                    if (installed) {
                        progressAt = LocalServer.millis();
                        getFollower().updateLastRpcResponseTime();
                    }
                    sendingSnapshot = false;
                    probing = !installed;
                    return installed ? 1 : 10 * RETRY_MILLIS;
                });
    }

    private void matched(long index) {
        probing = false;
        getFollower().increaseNextIndex(index + 1);
        if (getFollower().updateMatchIndex(index)) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    /** Ratis gives a joiner no vote without this flag. Any sooner, a crash would cost the group a witness. */
    private void allowVote() {
        if (!getFollower().hasAttemptedToInstallSnapshot()) {
            getFollower().setAttemptedToInstallSnapshot();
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
            if (!getLeaderState().onFollowerTerm(getFollower(), reply.getTerm())) {
                yieldToJoiner(reply.getTerm());
            }
            return false;
        }
        if (!isJoining()) {
            getFollower().updateLastRpcResponseTime();
        }
        return true;
    }

    /** A former voter can be in a later term, and takes no entry until the group is too. */
    private void yieldToJoiner(long term) {
        if (isRunning() && term > getServer().getInfo().getCurrentTerm()) {
            try {
                RatisInternals.stepDownFor(getLeaderState(), term);
            } catch (IOException e) {
                machine.fail(e);
            }
        }
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("start() makes no thread");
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
