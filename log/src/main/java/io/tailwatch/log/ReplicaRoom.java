package io.tailwatch.log;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The heap that all of a server's replicas may take. Admission keeps far below it, but a log may have been saved under a
 * larger heap. Thread-safe.
 */
public final class ReplicaRoom {
    /** Raft's buffers, recent results, request bodies and streams, each of which has a bound of its own. */
    public static final long BUFFER_BYTES = 160L << 20;

    /** A replica that does not fit is tried again every few seconds, so its lack is renewed well within this time. */
    private static final long LACK_NANOS = Duration.ofMinutes(1).toNanos();

    private final long heapBytes;
    private final LongSupplier nanos;
    private final Map<Integer, Long> takenByShard = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> lackedAt = new ConcurrentSkipListMap<>();

    ReplicaRoom(long heapBytes, LongSupplier nanos) {
        this.heapBytes = heapBytes;
        this.nanos = nanos;
    }

    /** What the collector and the buffers leave. The server's region makes way for it. */
    public static long bytesIn(long heapBytes) {
        return Math.max(heapBytes / 4, heapBytes / 3 * 2 - BUFFER_BYTES);
    }

    /** It takes the place of the shard's earlier one, whose replica may have failed to open and never been closed. */
    Share newShare(int shard) {
        takenByShard.remove(shard);
        return new Share(shard);
    }

    Stream<String> problems() {
        return lackedAt.keySet().stream()
                .filter(this::hasLacked)
                .map(shard -> "shard " + shard + " is not served here, since " + lack()
                        + ": raise -Xmx in TAILWATCH_JAVA_OPTS. Its files are kept");
    }

    private String lack() {
        return "its saved positions need more memory than a heap of " + (heapBytes >> 20) + " MB leaves them";
    }

    private boolean hasLacked(int shard) {
        Long at = lackedAt.get(shard);
        return at != null && nanos.getAsLong() - at < LACK_NANOS;
    }

    /** One replica's part. From one thread at a time. */
    final class Share {
        private final int shard;

        private Share(int shard) {
            this.shard = shard;
        }

        /** Says whether it may hold so much. One that is being tried again stops short, so that it pushes out no other. */
        boolean resize(long wanted) {
            long more = wanted - Objects.requireNonNullElse(takenByShard.put(shard, wanted), 0L);
            long total =
                    takenByShard.values().stream().mapToLong(Long::longValue).sum();
            long most = bytesIn(heapBytes);
            if (more <= 0 || total <= (hasLacked(shard) ? most - most / 8 : most)) {
                return true;
            }
            lackedAt.put(shard, nanos.getAsLong());
            return false;
        }

        /** Of this class, so that the replica's files are not blamed. Only the JVM's own ends the process. */
        OutOfMemoryError refusal() {
            return new OutOfMemoryError(lack());
        }
    }
}
