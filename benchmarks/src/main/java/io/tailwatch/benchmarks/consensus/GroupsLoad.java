package io.tailwatch.benchmarks.consensus;

import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.ratis.RatisGroups;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.Network;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of five servers that write 14 MB/s to 12 shards. Once a second it prints its CPU, its commit latencies, and the
 * longest that one of its replicas went without an entry, which is how long a failover took.
 *
 * <p>Arguments: server id, data folder, first port. {@code -Dservers}, {@code -Dshards}, {@code -Dbytes} (a second)
 * and {@code -Dentries} (a second and shard) change the load.
 */
public final class GroupsLoad {
    private static final int SERVERS = Integer.getInteger("servers", 5);
    private static final int SHARDS = Integer.getInteger("shards", 12);
    private static final int ENTRIES_A_SECOND = Integer.getInteger("entries", 11);
    private static final int ENTRY_BYTES = Integer.getInteger("bytes", 14_000_000) / SHARDS / ENTRIES_A_SECOND;
    private static final int STEPS_A_SECOND = SHARDS * ENTRIES_A_SECOND;
    private static final int KEPT_ENTRIES = 200 * ENTRIES_A_SECOND;

    private static final AtomicLong longestGapNanos = new AtomicLong();

    private GroupsLoad() {}

    public static void main(String[] args) {
        int port = Integer.parseInt(args[2]);
        List<Member> members = IntStream.range(0, SERVERS)
                .mapToObj(id -> new Member(id, "127.0.0.1", 0, port + id))
                .toList();
        var config = new ClusterConfig(ClusterConfig.FORMAT, "load", members, SHARDS, 60, Schedule.WALL, "cost");
        Member self = members.get(Integer.parseInt(args[0]));
        Path data = Path.of(args[1]);
        Network network = new Network(Network.newVertx(), config, self, data, "none", null, InstantSource.system());
        var groups = new RatisGroups(config, data, data, network);
        groups.start(_ -> new Marker());

        byte[] entry = new byte[ENTRY_BYTES];
        new SplittableRandom(1).nextBytes(entry);
        var latencies = new ConcurrentLinkedQueue<Long>();
        Duration cpu = Duration.ZERO;
        long due = System.nanoTime();
        for (long step = 1; ; step++) {
            // After a pause, what was missed is not made up.
            due = Math.max(due + 1_000_000_000L / STEPS_A_SECOND, System.nanoTime() - 100_000_000);
            int group = 1 + (int) (step % SHARDS);
            if (groups.leads(group)) {
                LockSupport.parkNanos(due - System.nanoTime());
                long start = System.nanoTime();
                var _ = groups.propose(group, entry).thenRun(() -> latencies.add(System.nanoTime() - start));
            }
            if (step % STEPS_A_SECOND == 0) {
                LockSupport.parkNanos(due - System.nanoTime());
                Duration total =
                        ProcessHandle.current().info().totalCpuDuration().orElseThrow();
                long[] sorted = Stream.generate(latencies::poll)
                        .takeWhile(Objects::nonNull)
                        .mapToLong(n -> n)
                        .sorted()
                        .toArray();
                System.out.printf(
                        "at=%d cpu_ms=%d commits=%d p50_ms=%.1f p99_ms=%.1f gap_ms=%d leads=%d heap_mb=%d %s%n",
                        System.currentTimeMillis() / 1000,
                        total.minus(cpu).toMillis(),
                        sorted.length,
                        sorted.length == 0 ? 0 : sorted[sorted.length / 2] / 1e6,
                        sorted.length == 0 ? 0 : sorted[sorted.length * 99 / 100] / 1e6,
                        longestGapNanos.getAndSet(0) / 1_000_000,
                        IntStream.rangeClosed(1, SHARDS).filter(groups::leads).count(),
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                        groups.problems());
                cpu = total;
            }
        }
    }

    /** Like a shard's machine, its checkpoint is an empty marker 200 s behind. */
    private static final class Marker implements Machine {
        private long applied;
        private long appliedAt = System.nanoTime();

        @Override
        public byte[] apply(long index, ByteBuffer entry) {
            long now = System.nanoTime();
            longestGapNanos.accumulateAndGet(applied == 0 ? 0 : now - appliedAt, Math::max);
            appliedAt = now;
            applied = index;
            return new byte[0];
        }

        @Override
        public Optional<Checkpoint> checkpoint() {
            return applied > KEPT_ENTRIES
                    ? Optional.of(new Checkpoint(applied - KEPT_ENTRIES, new byte[0]))
                    : Optional.empty();
        }

        @Override
        public void restore(Checkpoint checkpoint) {
            applied = checkpoint.index();
        }

        @Override
        public void close() {}
    }
}
