package io.tailwatch.consensus;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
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

    /**
     * Closes the segment that a log is writing. Ratis keeps that one on the heap, cannot purge it, and closes it only when
     * it is full, which takes an idle group half a day. These are the steps that it takes after installing a snapshot.
     */
    static void closeOpenSegment(RaftLog log) throws IOException {
        try (var _ = ((SegmentedRaftLog) log).writeLock()) {
            Object cache = field(log, "cache");
            Object writer = field(log, "fileLogWorker");
            if (method(cache, "getOpenSegment").invoke(cache) instanceof LogSegment open) {
                method(writer, "closeLogSegment", LogSegment.class).invoke(writer, open);
                method(cache, "rollOpenSegment", boolean.class).invoke(cache, false);
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot close a segment of " + log, e);
        }
    }

    /** Ratis's public call declines after a term without a leader, so a failed election would cost a second or more. */
    static void standForElection(RaftServer.Division replica, long term) throws IOException {
        synchronized (replica) {
            DivisionInfo info = replica.getInfo();
            if (info.isFollower()
                    && info.getLifeCycleState() == LifeCycle.State.RUNNING
                    && info.getCurrentTerm() == term) {
                try {
                    method(replica, "changeToCandidate", boolean.class).invoke(replica, true);
                } catch (ReflectiveOperationException e) {
                    throw new IOException("cannot start an election in " + replica, e);
                }
            }
        }
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
