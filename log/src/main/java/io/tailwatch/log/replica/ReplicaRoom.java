package io.tailwatch.log.replica;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Generations;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heap that all of a server's replicas may take. Admission keeps far below it, but a log may have been saved under a
 * larger heap. Thread-safe.
 */
public final class ReplicaRoom {
    /** Raft's buffers, recent results, request bodies and streams, each of which has a bound of its own. */
    public static final long BUFFER_BYTES = 160L << 20;

    /** A replica that does not fit is tried again every few seconds, so its lack is renewed well within this time. */
    private static final long LACK_NANOS = Duration.ofMinutes(1).toNanos();

    /** In place of a group. */
    private static final int SPARE = -1;

    private final long heapBytes;
    private final LongSupplier nanos;
    private final IntPredicate isDispensable;
    private final Map<Integer, Share> shares = new TreeMap<>();
    private final Map<Integer, Long> lackedAt = new ConcurrentSkipListMap<>();
    private long queryBytes;

    public ReplicaRoom(long heapBytes, LongSupplier nanos, IntPredicate isDispensable) {
        this.isDispensable = group -> group == SPARE || isDispensable.test(group);
        this.heapBytes = heapBytes;
        this.nanos = nanos;
    }

    /** What the collector and the buffers leave. The server's region makes way for it. */
    public static long bytesIn(long heapBytes) {
        return Math.max(heapBytes / 4, heapBytes / 3 * 2 - BUFFER_BYTES);
    }

    /** The table of queries comes first, since a server can do nothing without it. Only both from a larger heap can leave too little. */
    public synchronized void leaveForQueries(long tableBytes) {
        queryBytes = tableBytes;
        while (!holds(mostBytes()) && !holdsWithoutTheDispensable(mostBytes())) {
            inUse().max(Comparator.comparingLong(share -> share.taken)).ifPresent(Share::refuse);
        }
    }

    private long mostBytes() {
        return Math.clamp(heapBytes / 4 * 3 - queryBytes, 0, bytesIn(heapBytes));
    }

    /** It takes the place of the group's earlier one, whose replica may have failed to open and never been closed. */
    public synchronized Share newShare(int group) {
        var share = new Share(group);
        shares.put(group, share);
        return share;
    }

    /** For one machine at a time that is no replica. It gives way to all, and pushes out none. */
    public Share newSpareShare() {
        return newShare(SPARE);
    }

    public synchronized void dropForgotten(Generations generations) {
        shares.keySet().removeIf(generations::hasForgotten);
        lackedAt.keySet().removeIf(generations::hasForgotten);
    }

    public Stream<String> problems() {
        return lackedAt.keySet().stream()
                .filter(group -> hasLacked(group) && !isDispensable.test(group))
                .map(group -> Groups.name(group) + " is not served here, since " + lack()
                        + ": raise -Xmx in TAILWATCH_JAVA_OPTS. Its files are kept");
    }

    private String lack() {
        return "its saved positions need more memory than a heap of " + (heapBytes >> 20) + " MB leaves them";
    }

    private boolean hasLacked(int group) {
        Long at = lackedAt.get(group);
        return at != null && nanos.getAsLong() - at < LACK_NANOS;
    }

    /**
     * Makes way for a replica by refusing the largest, if that is over twice its size. Among equals the one that grows is
     * refused, which is seldom the same shard on each server.
     */
    private boolean pushOutTheLargestFor(Share growing) {
        Share largest =
                inUse().max(Comparator.comparingLong(share -> share.taken)).orElse(growing);
        if (largest.taken <= 2 * growing.taken) {
            return false;
        }
        largest.refuse();
        return true;
    }

    /** Those that no open tick needs give way first. */
    private boolean holdsWithoutTheDispensable(long most) {
        inUse().filter(share -> share.taken > 0 && isDispensable.test(share.group))
                .toList()
                .forEach(Share::refuse);
        return holds(most);
    }

    private Stream<Share> inUse() {
        return shares.values().stream().filter(share -> share.refusal == null);
    }

    private boolean holds(long most) {
        return inUse().mapToLong(share -> share.taken).sum() <= most;
    }

    /** One replica's part. */
    final class Share {
        private final int group;
        private long taken;
        private volatile @Nullable OutOfMemoryError refusal;

        private Share(int group) {
            this.group = group;
        }

        /** Says whether it may hold so much. One that is being tried again stops short, and pushes out no other. */
        boolean resize(long wanted) {
            synchronized (ReplicaRoom.this) {
                boolean grows = wanted > taken;
                taken = wanted;
                if (grows && refusal == null && !findsRoom()) {
                    refuse();
                }
                return refusal == null;
            }
        }

        private boolean findsRoom() {
            long most = mostBytes();
            if (group == SPARE || hasLacked(group)) {
                return holds(most - most / 8);
            }
            return holds(most) || holdsWithoutTheDispensable(most) || (refusal == null && pushOutTheLargestFor(this));
        }

        /** Once it has lacked room, for good. Of this class, so that its files are not blamed. Only the JVM's own ends the process. */
        Optional<OutOfMemoryError> refusal() {
            return Optional.ofNullable(refusal);
        }

        private void refuse() {
            lackedAt.put(group, nanos.getAsLong());
            refusal = new OutOfMemoryError(lack());
        }
    }
}
