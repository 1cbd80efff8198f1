package io.tailwatch.consensus.ratis;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** What Ratis has no public call for. The module's tests use each of these, so an upgrade that breaks one fails them. */
final class RatisInternals {
    private RatisInternals() {}

    /**
     * Takes over the thread that evicts a log's cache, which the caller must interrupt when it closes the log. Ratis joins
     * it while holding the lock that it may be waiting for, and the replica would then never close or open again.
     */
    static Thread adoptCacheEvictor(RaftLog log) throws IOException {
        try {
            @SuppressWarnings("unchecked")
            var thread = (AtomicReference<@Nullable Thread>) field(field(log, "cacheEviction"), "daemon");
            return Objects.requireNonNull(thread.getAndSet(null));
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot find the cache evictor of " + log, e);
        }
    }

    /** Each replica would have a thread that asks for the collectors' figures twice a second. The failure detector notices pauses. */
    static void stopPauseMonitor(RaftServer server) throws IOException {
        try {
            ((JvmPauseMonitor) field(server, "pauseMonitor")).stop();
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot find the pause monitor of " + server, e);
        }
    }

    /** Has the thread that applies entries wait for that signal. */
    static void useCommitSignal(RaftServer.Division replica, CommitSignal signal) throws IOException {
        try {
            Object updater = updaterOf(replica);
            Field field = accessible(updater, "awaitForSignal");
            var before = (AwaitForSignal) field.get(updater);
            field.set(updater, signal);
            before.signal();
            signal.signal();
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot find the updater of " + replica, e);
        }
    }

    private static Object updaterOf(RaftServer.Division replica) throws ReflectiveOperationException {
        Object state = field(replica, "state");
        return method(state, "getStateMachineUpdater").invoke(state);
    }

    /** Ratis forgets a log that fails to load, but this thread of it would live on, and hold its direct buffer of 4 MB. */
    static void endCacheEvictorOf(RaftGroupMemberId replica) {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(replica + "-cacheEviction"))
                .forEach(Thread::interrupt);
    }

    /**
     * Closes the segment that a log is writing. Ratis keeps that one on the heap, cannot purge it, and closes it only when
     * it is full, which takes an idle group half a day. These are the steps that it takes after installing a snapshot.
     */
    static void closeOpenSegment(RaftLog log) throws IOException {
        try (var _ = ((SegmentedRaftLog) log).writeLock()) {
            Object cache = field(log, "cache");
            Object writer = field(log, "fileLogWorker");
            if (method(cache, "getOpenSegment").invoke(cache) instanceof LogSegment open
                    && (boolean) method(open, "hasEntries").invoke(open)) {
                method(writer, "closeLogSegment", LogSegment.class).invoke(writer, open);
                method(cache, "rollOpenSegment", boolean.class).invoke(cache, false);
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot close a segment of " + log, e);
        }
    }

    /**
     * Ratis's public call works only on a running replica, whose timer may have fired by then. A paused replica still becomes
     * a candidate, with no timer and no election, so it is made a follower again.
     */
    static void pauseElections(RaftServer.Division replica, boolean paused) throws IOException {
        synchronized (replica) {
            try {
                Object role = field(replica, "role");
                method(role, "setLeaderElectionPause", boolean.class).invoke(role, paused);
                if (replica.getInfo().isCandidate()) {
                    var _ = changeToFollower(replica, replica.getInfo().getCurrentTerm(), "paused");
                }
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot pause the elections of " + replica, e);
            }
        }
    }

    static void forgetLeader(RaftServer.Division replica) throws IOException {
        synchronized (replica) {
            try {
                if (replica.getInfo().isFollower()) {
                    Object state = field(replica, "state");
                    method(state, "setLeader", RaftPeerId.class, Object.class).invoke(state, null, "made up");
                }
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot forget the leader of " + replica, e);
            }
        }
    }

    /** Ratis's own steps for a vote, but only in a term that is new to the replica. */
    static boolean grantVote(RaftServer.Division replica, RaftPeerId candidate, long term, BooleanSupplier logIsAhead)
            throws IOException {
        CompletableFuture<?> changed;
        synchronized (replica) {
            DivisionInfo info = replica.getInfo();
            if (info.getLifeCycleState() != LifeCycle.State.RUNNING
                    || info.getCurrentTerm() >= term
                    || info.isLeader()
                    || !logIsAhead.getAsBoolean()) {
                return false;
            }
            try {
                changed = changeToFollower(replica, term, "candidate:" + candidate);
                Object state = field(replica, "state");
                method(state, "grantVote", RaftPeerId.class).invoke(state, candidate);
                method(state, "persistMetadata").invoke(state);
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot vote in " + replica, e);
            }
        }
        changed.join();
        return true;
    }

    private static CompletableFuture<?> changeToFollower(RaftServer.Division replica, long term, String reason)
            throws ReflectiveOperationException {
        return (CompletableFuture<?>) method(
                        replica,
                        "changeToFollower",
                        long.class,
                        boolean.class,
                        boolean.class,
                        Object.class,
                        AtomicBoolean.class)
                .invoke(replica, term, true, false, reason, new AtomicBoolean());
    }

    /** Ratis's public call declines after a term without a leader, so a failed election would cost a second or more. */
    static void standForElection(RaftServer.Division replica, long term) throws IOException {
        synchronized (replica) {
            DivisionInfo info = replica.getInfo();
            if (info.isFollower()
                    && info.getLifeCycleState() == LifeCycle.State.RUNNING
                    && info.getCurrentTerm() == term) {
                try {
                    changeToCandidate(replica);
                } catch (ReflectiveOperationException e) {
                    throw new IOException("cannot start an election in " + replica, e);
                }
            }
        }
    }

    /**
     * Ratis closes a candidate that an unfinished change drops, though its log may be the only one that can win. So its
     * election gets the two sets of voters the other way round. It needs a majority of each either way.
     */
    private static void changeToCandidate(RaftServer.Division replica) throws ReflectiveOperationException {
        Method change = method(replica, "changeToCandidate", boolean.class);
        RaftConfiguration voters = replica.getRaftConf();
        RaftPeer self = voters.getPeer(replica.getId());
        if (self == null || voters.getCurrentPeers().contains(self)) {
            change.invoke(replica, true);
            return;
        }
        Object before = field(voters, "oldConf");
        var joint = voters.getClass().getDeclaredConstructor(before.getClass(), before.getClass(), long.class);
        joint.setAccessible(true);
        Object lists = field(field(replica, "state"), "configurationManager");
        Object reversed = joint.newInstance(before, field(voters, "conf"), voters.getLogEntryIndex());
        replaceVoters(lists, voters, reversed);
        try {
            change.invoke(replica, true);
        } finally {
            replaceVoters(lists, reversed, voters);
        }
    }

    private static void replaceVoters(Object lists, Object expected, Object next) throws ReflectiveOperationException {
        Field current = accessible(lists, "currentConf");
        synchronized (lists) {
            if (expected.equals(current.get(lists))) {
                current.set(lists, next);
            }
        }
    }

    /** Has a follower remove its newest list of voters and all later entries, unless that list is known to be committed. */
    static CompletableFuture<?> truncateFromVoters(RaftServer.Division replica) throws IOException {
        synchronized (replica) {
            long index = replica.getRaftConf().getLogEntryIndex();
            if (!replica.getInfo().isFollower() || index <= replica.getRaftLog().getLastCommittedIndex()) {
                return CompletableFuture.completedFuture(null);
            }
            try {
                Object state = field(replica, "state");
                method(state, "truncate", long.class).invoke(state, index);
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot forget the voters of " + replica, e);
            }
            return replica.getRaftLog().truncate(index);
        }
    }

    /** Ends the lead if no majority answers. Ratis looks only while it has nothing else to do, such as to add a voter. */
    static void checkLeadership(RaftServer.Division replica) throws IOException {
        try {
            Object role = field(replica, "role");
            if (method(role, "getLeaderState").invoke(role) instanceof Optional<?> lead && lead.isPresent()) {
                method(lead.get(), "checkLeadership").invoke(lead.get());
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot check the lead of " + replica, e);
        }
    }

    /** Ends the lead for a later term, as Ratis does for a voter's. It ignores that of a replica which is still catching up. */
    static void stepDownFor(LeaderState lead, long term) throws IOException {
        try {
            method(lead, "submitStepDownEvent", long.class, LeaderState.StepDownReason.class)
                    .invoke(lead, term, LeaderState.StepDownReason.HIGHER_TERM);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot end the lead of " + lead, e);
        }
    }

    /** Ratis's own steps for when its new voters have caught up, or else for when they have fallen silent. */
    static void endStaging(RaftServer.Division replica, boolean admit) throws IOException {
        synchronized (replica) {
            try {
                Object role = field(replica, "role");
                if (!(method(role, "getLeaderState").invoke(role) instanceof Optional<?> state) || state.isEmpty()) {
                    return;
                }
                Object lead = state.get();
                Field staging = accessible(lead, "stagingState");
                Object stage = staging.get(lead);
                if (stage == null) {
                    return;
                }
                if (admit) {
                    method(lead, "applyOldNewConf", stage.getClass()).invoke(lead, stage);
                    staging.set(lead, null);
                    for (Object sender : (Iterable<?>) field(lead, "senders")) {
                        Object follower = ((LogAppender) sender).getFollower();
                        method(follower, "catchUp").invoke(follower);
                    }
                } else {
                    Class<?> progress = Class.forName(lead.getClass().getName() + "$BootStrapProgress");
                    method(stage, "fail", progress).invoke(stage, progress.getEnumConstants()[0]);
                }
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot end the feeding of a voter in " + replica, e);
            }
        }
    }

    /**
     * A leader that was elected while a voter was being dropped goes on sending to it. Adding that one again would fail
     * halfway, and so would every later change of voters.
     */
    static void dropStraySenders(RaftServer.Division replica) throws IOException {
        synchronized (replica) {
            try {
                Object role = field(replica, "role");
                RaftConfiguration voters = replica.getRaftConf();
                if (method(role, "getLeaderState").invoke(role) instanceof Optional<?> lead
                        && lead.isPresent()
                        && voters.getPreviousPeers().isEmpty()
                        && accessible(lead.get(), "stagingState").get(lead.get()) == null) {
                    method(lead.get(), "updateSenders", voters.getClass()).invoke(lead.get(), voters);
                }
            } catch (ReflectiveOperationException e) {
                throw new IOException("cannot drop the stray senders of " + replica, e);
            }
        }
    }

    /** Has a log save its term and vote in that file. */
    static void useVoteFile(RaftLog log, RaftStorageMetadataFile votes) throws IOException {
        try {
            Field field = accessible(log, "storage");
            field.set(log, new StorageWithVotes((RaftStorage) field.get(log), votes));
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot find the storage of " + log, e);
        }
    }

    /** A replica refuses every entry meanwhile. */
    static boolean isHandingOver(RaftServer.Division replica) throws IOException {
        try {
            Object transfer = field(replica, "transferLeadership");
            return (boolean) method(transfer, "isSteppingDown").invoke(transfer);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot find the handover of " + replica, e);
        }
    }

    /**
     * Has the thread that applies entries stop where it is. As it closes, Ratis waits for it to apply all that is committed,
     * and for ever if it fails to read one of those.
     */
    static void stopApplying(RaftServer.Division replica) throws IOException {
        try {
            Object updater = updaterOf(replica);
            @SuppressWarnings("unchecked")
            var stopAt = (AtomicReference<Long>) field(updater, "stopIndex");
            stopAt.set(RaftLog.INVALID_LOG_INDEX);
            method(updater, "notifyUpdater").invoke(updater);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot stop the updater of " + replica, e);
        }
    }

    private record StorageWithVotes(RaftStorage real, RaftStorageMetadataFile getMetadataFile) implements RaftStorage {
        @Override
        public void initialize() throws IOException {
            real.initialize();
        }

        @Override
        public RaftStorageDirectory getStorageDir() {
            return real.getStorageDir();
        }

        @Override
        public CorruptionPolicy getLogCorruptionPolicy() {
            return real.getLogCorruptionPolicy();
        }

        @Override
        public void close() throws IOException {
            real.close();
        }
    }

    static Object field(Object owner, String name) throws ReflectiveOperationException {
        return accessible(owner, name).get(owner);
    }

    static Field accessible(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
