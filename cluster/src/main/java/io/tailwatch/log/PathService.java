package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.PathServer;
import io.tailwatch.paths.PositionTable;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's side of reading paths: holds each request until its tick is sealed or worth a draft, then answers it off
 * the apply thread.
 */
final class PathService {
    /** Ordinals are part of the wire format. */
    enum Ask {
        PATHS,
        PATHS_EARLY,
        SILENCE
    }

    /** A request that waits for a seal. Whoever takes it out of {@link #held} answers it. */
    private static final class Read {
        final ShardMachine machine;
        final long tick;
        final Ask ask;
        final byte[] request;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        final long arrivedAt = System.nanoTime();
        long lastSeenOpenAt = arrivedAt;

        Read(ShardMachine machine, long tick, Ask ask, byte[] request) {
            this.machine = machine;
            this.ask = ask;
            this.tick = tick;
            this.request = request;
        }
    }

    /** The newest tick goes first, so that computing old results again never delays the live ones. */
    private record Job(long tick, long order, Runnable work) implements Runnable, Comparable<Job> {
        @Override
        public void run() {
            work.run();
        }

        @Override
        public int compareTo(Job other) {
            return tick != other.tick ? Long.compare(other.tick, tick) : Long.compare(order, other.order);
        }
    }

    static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(PathService.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** Well beyond a healthy commit, since moving costs the next replica all of the tick's shared work. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    /** A tick's reads are usually over by this long after its seal. */
    private static final long PREPARE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** With more than one position in this many still to come, most queries would be searched twice. */
    private static final int MOST_MISSING_ONE_IN = 25;

    private static final int MAX_READS = 8192;
    private static final int MAX_THREADS = 8;

    private final LocalReplicas replicas;
    private final Closings closings;
    private final ThreadPoolExecutor pool;
    private final Set<Read> held = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> sealedAt = new ConcurrentHashMap<>();
    private final AtomicLong jobs = new AtomicLong();
    private final LongAdder cpuNanos = new LongAdder();

    @SuppressWarnings("ThreadPriorityCheck")
    PathService(LocalReplicas replicas, Closings closings) {
        this.replicas = replicas;
        this.closings = closings;
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_THREADS);
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform()
                        .name("log-read-", 0)
                        .daemon()
                        .priority(Thread.NORM_PRIORITY - 1)
                        .factory());
    }

    @SuppressWarnings("EnumOrdinal")
    static byte[] request(int shard, long tick, Ask ask, byte[] request) {
        return new ByteWriter(request.length + 16)
                .unsigned(shard)
                .signed(tick)
                .unsigned(ask.ordinal())
                .block(request)
                .toArray();
    }

    @SuppressWarnings("EnumOrdinal")
    CompletableFuture<byte[]> serve(byte[] bytes) {
        var in = new ByteReader(bytes);
        ShardMachine machine = replicas.get(in.unsignedInt());
        if (machine == null || held.size() + pool.getQueue().size() >= MAX_READS) {
            return CompletableFuture.completedFuture(
                    PathAnswer.of(PathAnswer.Kind.ELSEWHERE).write());
        }
        var read = new Read(machine, in.signed(), Ask.values()[in.unsignedInt()], in.block());
        // Added before looking at the seal, so that a seal in between finds it.
        held.add(read);
        answerIfSealed(read);
        return read.reply;
    }

    /** Called on the machine's apply thread. */
    void sealed(int shard, ShardMachine machine) {
        sealedAt.put(shard, System.nanoTime());
        for (Read read : held) {
            if (read.machine == machine) {
                answerIfSealed(read);
            }
        }
    }

    /** Called from one thread every few milliseconds. */
    void tend() {
        long now = System.nanoTime();
        long closed = closings.closed();
        for (Read read : held) {
            if (read.tick > closed) {
                read.lastSeenOpenAt = now;
            }
            if (read.ask == Ask.PATHS_EARLY && isWorthADraft(read.machine.table(), read.tick)) {
                release(read);
            }
            answerIfSealed(read);
            if (read.machine.isClosed() || now - read.lastSeenOpenAt > OVERDUE_NANOS) {
                turnAway(read, PathAnswer.Kind.ELSEWHERE);
            } else if (now - read.arrivedAt > LONGEST_HOLD.toNanos()) {
                turnAway(read, PathAnswer.Kind.OPEN);
            }
        }
        sealedAt.forEach((shard, at) -> {
            if (now - at > PREPARE_AFTER_NANOS && pool.getQueue().isEmpty() && sealedAt.remove(shard, at)) {
                prepare(shard, closed);
            }
        });
    }

    /** A replica that is still replaying its log has nothing worth preparing. */
    private void prepare(int shard, long closed) {
        ShardMachine machine = replicas.get(shard);
        if (machine != null && machine.table().sealed() >= closed - 1) {
            submit(Long.MIN_VALUE, () -> metered(() -> machine.paths().prepare(shard)));
        }
    }

    long cpuNanos() {
        return cpuNanos.sum();
    }

    void close() {
        pool.shutdownNow();
        held.forEach(read -> turnAway(read, PathAnswer.Kind.ELSEWHERE));
    }

    private void turnAway(Read read, PathAnswer.Kind kind) {
        if (held.remove(read)) {
            read.reply.complete(PathAnswer.of(kind).write());
        }
    }

    private void answerIfSealed(Read read) {
        if (read.machine.table().sealed() >= read.tick) {
            release(read);
        }
    }

    private boolean isWorthADraft(PositionTable table, long tick) {
        return closings.isTimeForDraft(tick)
                && table.canDraft(tick)
                && seemsWhole(table.positionCount(tick), table.positionCount(tick - 1));
    }

    /** Goes by the tick before. While a fleet is arriving, that says nothing of how much is still to come. */
    static boolean seemsWhole(int positions, int before) {
        return positions >= before - before / MOST_MISSING_ONE_IN && positions <= 2L * before;
    }

    private void release(Read read) {
        if (held.remove(read)) {
            submit(read.tick, () -> answer(read));
        }
    }

    private void answer(Read read) {
        try {
            long before = THREADS.getCurrentThreadCpuTime();
            byte[] reply = pathsFor(read).write();
            cpuNanos.add(THREADS.getCurrentThreadCpuTime() - before);
            read.reply.complete(reply);
        } catch (RuntimeException e) {
            LOG.error("Could not read the paths of tick {}", read.tick, e);
            read.reply.completeExceptionally(e);
        }
    }

    private static PathAnswer pathsFor(Read read) {
        if (read.machine.isClosed()) {
            return PathAnswer.of(PathAnswer.Kind.ELSEWHERE);
        }
        try {
            PathServer paths = read.machine.paths();
            return new PathAnswer(
                    PathAnswer.Kind.PATHS,
                    switch (read.ask) {
                        case PATHS -> paths.answer(read.request);
                        case PATHS_EARLY -> paths.answerEarly(read.request);
                        case SILENCE ->
                            new ByteWriter(0)
                                    .unsigned(read.machine
                                            .table()
                                            .firstNotSilent(new ByteReader(read.request).unsigned()))
                                    .toArray();
                    });
        } catch (PositionTable.ExpiredException e) {
            return new PathAnswer(
                    PathAnswer.Kind.EXPIRED, String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8));
        }
    }

    private void metered(Runnable work) {
        long before = THREADS.getCurrentThreadCpuTime();
        work.run();
        cpuNanos.add(THREADS.getCurrentThreadCpuTime() - before);
    }

    private void submit(long tick, Runnable work) {
        try {
            pool.execute(new Job(tick, jobs.getAndIncrement(), work));
        } catch (RejectedExecutionException _) {
            LOG.debug("Dropping a read of tick {}: the log has closed", tick);
        }
    }
}
