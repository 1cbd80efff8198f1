package io.tailwatch.log.read;

import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.LentWorkers;
import io.tailwatch.log.replica.LocalReplicas;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer.Purpose;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.runtime.TickTrace.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * A replica's side of reading paths. A read is <em>held</em> until its tick is sealed, is then
 * <em>ready</em> in a queue of its group, and is answered with all else in that queue. A hundred regions'
 * reads therefore cost one wake-up. Large reads have queues of their own, so that no tick's waits behind one.
 */
public final class PathService {
    /** Then the reader asks again, which shows that it is still there. */
    static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

    /** A leader that is merely late is waited for. The next replica learns of the seal from it, and would first have to key every path. */
    private static final Duration OVERDUE = Duration.ofSeconds(1);

    /** Of each priority, so that reads that yield cannot crowd out live ones. */
    private static final int MAX_READS = 8192;

    private static final class Read {
        final int group;
        final PathQuestion question;
        final ShardMachine machine;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        final long arrivedAt;

        /** A region that asks later is late by its own doing, and must not make every leader seem so. */
        final boolean awaitedSeal;

        /** Until the first look after the tick's close. */
        boolean mayBeOpen = true;

        long lastSeenOpenAt;

        Read(int group, PathQuestion question, ShardMachine machine, long now) {
            this.group = group;
            this.question = question;
            this.machine = machine;
            arrivedAt = now;
            awaitedSeal = !isSealed();
            lastSeenOpenAt = now;
        }

        boolean isSealed() {
            return machine.table().sealed() >= question.tick();
        }

        void refuse(PathAnswer.Kind kind) {
            reply.complete(PathAnswer.of(kind).write());
        }
    }

    private record QueueKey(int group, Priority priority, boolean rebuilds) {}

    private static final class ReadQueue {
        final Priority priority;
        final List<Read> ready = new ArrayList<>();
        boolean working;

        ReadQueue(Priority priority) {
            this.priority = priority;
        }
    }

    private final LocalReplicas replicas;
    private final Absence absence;
    private final TickClock clock;
    private final Platform platform;
    private final Loop loop;

    /** Most reads come long before their seal, and wait here without waking the loop. */
    private final Queue<Read> arrived = new ConcurrentLinkedQueue<>();

    private final Map<Priority, AtomicInteger> unanswered = new EnumMap<>(Priority.class);
    private final AtomicLong newestAsked = new AtomicLong();
    private final LongAdder cpuNanos = new LongAdder();
    private final List<Read> held = new ArrayList<>();
    private final Map<QueueKey, ReadQueue> queues = new HashMap<>();

    public PathService(LocalReplicas replicas, Absence absence, TickClock clock, Platform platform, Loop loop) {
        this.absence = absence;
        this.replicas = replicas;
        this.clock = clock;
        this.platform = platform;
        this.loop = loop;
        for (Priority priority : Priority.values()) {
            unanswered.put(priority, new AtomicInteger());
        }
    }

    /** From any thread. */
    public CompletableFuture<byte[]> serve(byte[] bytes) {
        var in = new ByteReader(bytes);
        int group = in.unsignedInt();
        PathQuestion question = PathQuestion.read(group, in);
        boolean isHedge = in.unsigned() == 1;
        ShardMachine machine = replicas.get(group);
        AtomicInteger count = Objects.requireNonNull(unanswered.get(question.priority()));
        if (machine == null
                || count.get() >= MAX_READS
                || (isHedge && machine.paths().lacksKeysFor(question.request()))) {
            return CompletableFuture.completedFuture(
                    PathAnswer.of(PathAnswer.Kind.ELSEWHERE).write());
        }
        if (isOutdated(question)) {
            return CompletableFuture.completedFuture(
                    PathAnswer.expired("tick " + question.tick() + " is too old to be worth reading", 0)
                            .write());
        }
        count.incrementAndGet();
        var read = new Read(group, question, machine, platform.nanos());
        Futures.when(read.reply, (_, _) -> count.decrementAndGet());
        // Added before looking at the seal, so that a seal in between finds it.
        arrived.add(read);
        if (read.isSealed()) {
            loop.execute(this::review);
        }
        return read.reply;
    }

    /**
     * Whether other regions are far ahead of this read, as when its server was cut off. Its region will start again anyway, and
     * keying an old epoch from nothing would hold up the others' reads.
     */
    private boolean isOutdated(PathQuestion question) {
        return question.kind() == PathQuestion.Kind.PATHS
                && !clock.manual()
                && question.tick()
                        < newestAsked.accumulateAndGet(Math.min(question.tick(), clock.closed()), Math::max)
                                - PathRoster.MOST_STEPS;
    }

    /** From the thread that has applied a seal. */
    public void sealed() {
        if (unanswered.values().stream().anyMatch(count -> count.get() > 0)) {
            loop.execute(this::review);
        }
    }

    /** Moves every read on as far as it can go. On the loop, at each seal and close, and often while it {@link #isWaiting}. */
    public void review() {
        for (Read read = arrived.poll(); read != null; read = arrived.poll()) {
            held.add(read);
        }
        if (held.isEmpty()) {
            return;
        }
        long now = platform.nanos();
        long closed = clock.closed();
        var filled = new ArrayList<ReadQueue>();
        held.removeIf(read -> {
            read.lastSeenOpenAt = read.mayBeOpen ? now : read.lastSeenOpenAt;
            read.mayBeOpen = read.question.tick() > closed;
            if (read.isSealed()) {
                Priority priority = read.question.priority();
                ReadQueue queue = queues.computeIfAbsent(
                        new QueueKey(read.group, priority, read.question.isFor(Purpose.REBUILD)),
                        _ -> new ReadQueue(priority));
                queue.ready.add(read);
                filled.add(queue);
            } else if (read.machine.isClosed()
                    || now - read.lastSeenOpenAt > OVERDUE.toNanos()
                    || isAway(read, closed)) {
                read.refuse(PathAnswer.Kind.ELSEWHERE);
            } else if (now - read.arrivedAt > LONGEST_HOLD.toNanos()) {
                read.refuse(PathAnswer.Kind.OPEN);
            } else {
                return false;
            }
            return true;
        });
        filled.forEach(this::work);
    }

    /** Whether a read is held for a tick that has closed. On the loop. */
    public boolean isWaiting() {
        return held.stream().anyMatch(read -> !read.mayBeOpen);
    }

    /** An export goes on to later ticks, so it must not wait at each one. */
    private boolean isAway(Read read, long closed) {
        return read.question.isExport() && read.question.tick() <= closed && absence.isAbsent(read.group);
    }

    private void answer(Read read, Function<PathQuestion, PathAnswer> answers) {
        byte[] reply = answers.apply(read.question).write();
        if (read.awaitedSeal && read.question.isFor(Purpose.STEP)) {
            platform.trace().mark(Step.SERVE, read.question.tick());
        }
        read.reply.complete(reply);
    }

    private void timed(Runnable work) {
        long before = platform.threadCpuNanos();
        work.run();
        cpuNanos.add(platform.threadCpuNanos() - before);
    }

    public long cpuNanos() {
        return cpuNanos.sum();
    }

    /** The newest tick goes first, so that a region that is behind never delays those that are not. Exports go last. */
    private void work(ReadQueue queue) {
        if (queue.working || queue.ready.isEmpty()) {
            return;
        }
        List<Read> reads = queue.ready.stream()
                .sorted(Comparator.comparing((Read read) -> read.question.isExport())
                        .thenComparingLong(read -> -read.question.tick()))
                .toList();
        queue.ready.clear();
        queue.working = true;
        var workers = new LentWorkers(platform);
        workers.start(queue.priority, () -> {
            long before = platform.threadCpuNanos();
            Function<PathQuestion, PathAnswer> answers = PathQuestion.together(
                    reads.stream().map(read -> read.question).toList(), reads.getFirst().machine);
            // The first does the work that all share.
            answer(reads.getFirst(), answers);
            cpuNanos.add(platform.threadCpuNanos() - before);
            // An export's replies are large, so those that yield take turns.
            (queue.priority == Priority.LIVE ? workers : Workers.INLINE)
                    .run(reads.size() - 1, i -> timed(() -> answer(reads.get(i + 1), answers)));
            loop.execute(() -> {
                queue.working = false;
                work(queue);
            });
        });
    }
}
