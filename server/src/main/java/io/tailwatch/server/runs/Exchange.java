package io.tailwatch.server.runs;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Workers;
import io.tailwatch.region.ProbeBatch;
import io.tailwatch.region.Region;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A run's dealings with the same run on other servers: probes, and the wait until all have finished a tick. Probes are
 * answered only while this region holds the asker's edition of a tick under its map, so no merge can mix two states.
 */
final class Exchange {
    private static final int ANSWERED = 0;
    private static final int TOO_LATE = 1;
    private static final int TOO_SOON = 2;
    private static final long ARRIVAL_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration DONE_TIMEOUT = Duration.ofSeconds(1);
    private static final long RETRY_MILLIS = 20;
    private static final long REPEAT_NANOS = Duration.ofMillis(200).toNanos();

    private final long runId;
    private final Peers peers;
    private final WorkerPool workers;
    private final CostlyLane costly;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Map<Integer, Stage> others = new ConcurrentHashMap<>();
    private volatile Stage stage = Stage.NONE;
    private volatile @Nullable Region region;
    private int answering;
    private volatile Stage finishedByAll = Stage.NONE;

    Exchange(long runId, Peers peers, WorkerPool workers, CostlyLane costly) {
        this.costly = costly;
        this.runId = runId;
        this.peers = peers;
        this.workers = workers;
    }

    Stage stage() {
        return stage;
    }

    /** Starts or goes on answering probes from the region. */
    void open(Stage next, Region holder) {
        locked(() -> {
            stage = next;
            region = holder;
        });
    }

    /** Abandons the probes under way, and returns once none is running, so that the region may be changed. */
    void shut(Stage next) {
        locked(() -> {
            stage = next;
            region = null;
            changed.signalAll();
            while (answering > 0) {
                changed.awaitUninterruptibly();
            }
        });
    }

    private void locked(Runnable change) {
        lock.lock();
        try {
            change.run();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Gives the other region's answer, or nothing if it has moved on. Tries until cancelled. */
    CompletableFuture<Optional<byte[]>> probe(ProbeBatch batch) {
        byte[] probes = batch.request();
        byte[] request = stage.write(new ByteWriter(probes.length + 40).unsigned(runId))
                .block(probes)
                .toArray();
        CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();
        send(batch.server(), request, answer);
        return answer;
    }

    void overdue(ProbeBatch batch) {
        peers.suspect(batch.server());
    }

    private void send(int server, byte[] request, CompletableFuture<Optional<byte[]>> answer) {
        if (answer.isDone()) {
            return;
        }
        var _ = peers.callRepeatable(server, Topic.PROBE, request, PROBE_TIMEOUT)
                .whenComplete((reply, failure) -> {
                    ByteReader in = new ByteReader(failure == null ? reply : verdict(TOO_SOON));
                    switch (in.unsignedInt()) {
                        case ANSWERED -> answer.complete(Optional.of(in.block()));
                        case TOO_LATE -> answer.complete(Optional.empty());
                        default ->
                            CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS)
                                    .execute(() -> send(server, request, answer));
                    }
                });
    }

    private static byte[] verdict(int code) {
        return new ByteWriter(0).unsigned(code).toArray();
    }

    /** Serves a probe, whose run id has been read. */
    CompletableFuture<byte[]> onProbe(ByteReader in) {
        Stage asker = Stage.read(in);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            Region holder = admit(asker);
            if (holder == null) {
                reply.complete(verdict(stage.isPast(asker) ? TOO_LATE : TOO_SOON));
                return;
            }
            byte[] probes = in.block();
            int tier = ProbeBatch.tierOf(probes);
            if (tier == 0) {
                workers.execute(() -> answer(holder, probes, workers, reply));
            } else {
                costly.execute(tier, () -> answer(holder, probes, Workers.INLINE, reply));
            }
        });
        return reply;
    }

    private @Nullable Region admit(Stage asker) {
        lock.lock();
        try {
            for (long left = ARRIVAL_WAIT_NANOS; !stage.answers(asker); left = changed.awaitNanos(left)) {
                if (left <= 0 || stage.isPast(asker)) {
                    return null;
                }
            }
            answering++;
            return region;
        } catch (InterruptedException stopped) {
            return null;
        } finally {
            lock.unlock();
        }
    }

    private void answer(Region holder, byte[] probes, Workers threads, CompletableFuture<byte[]> reply) {
        try {
            byte[] matches = holder.answer(probes, threads, () -> region == null);
            // Probes that were cut short would look costly to the asker.
            reply.complete(
                    region == null
                            ? verdict(TOO_LATE)
                            : new ByteWriter(matches.length + 8)
                                    .unsigned(ANSWERED)
                                    .block(matches)
                                    .toArray());
        } catch (RuntimeException bug) {
            reply.complete(verdict(TOO_LATE));
            throw bug;
        } finally {
            locked(() -> answering--);
        }
    }

    /** Notes another region's stage, whose run id has been read, and tells it this one's. */
    byte[] onDone(int server, ByteReader in) {
        Stage theirs = Stage.read(in);
        note(server, theirs);
        if (in.unsigned() == 1) {
            locked(() -> finishedByAll = theirs);
        }
        return stage.write(new ByteWriter(24)).toArray();
    }

    /** Messages can overtake each other, so a stage that releases this one is not replaced by one that does not. */
    private void note(int server, Stage theirs) {
        locked(() -> others.merge(
                server,
                theirs,
                (known, told) -> known.tick() == told.tick()
                                && known.map() == told.map()
                                && known.phase().compareTo(told.phase()) > 0
                        ? known
                        : told));
    }

    /**
     * Waits until all of the map's regions have finished, or until told to stop. Each tells the tick's chair, which tells
     * them all once it has heard from all. If that takes long, as when the chair is gone, they ask each other.
     */
    void awaitOthers(RegionMap map, BooleanSupplier stop) throws InterruptedException {
        Stage mine = stage;
        int[] rest = Arrays.stream(map.servers())
                .filter(server -> server != peers.self())
                .toArray();
        IntPredicate holdsBack = server -> !finishedByAll.equals(mine)
                && !others.getOrDefault(server, Stage.NONE).releases(mine);
        int chair = map.servers()[Math.floorMod(mine.tick(), map.servers().length)];
        if (chair != peers.self()) {
            tell(chair, false);
        }
        long toldNanos = System.nanoTime();
        while (!awaitNone(rest, holdsBack) && !stop.getAsBoolean()) {
            if (System.nanoTime() - toldNanos > REPEAT_NANOS) {
                Arrays.stream(rest).filter(holdsBack).forEach(server -> tell(server, false));
                toldNanos = System.nanoTime();
            }
        }
        if (chair == peers.self()) {
            boolean all = Arrays.stream(rest).noneMatch(holdsBack);
            Arrays.stream(rest).forEach(server -> tell(server, all));
        }
    }

    private boolean awaitNone(int[] servers, IntPredicate holdsBack) throws InterruptedException {
        lock.lock();
        try {
            long left = TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS);
            while (Arrays.stream(servers).anyMatch(holdsBack)) {
                if (left <= 0) {
                    return false;
                }
                left = changed.awaitNanos(left);
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    private void tell(int server, boolean allFinished) {
        byte[] request = stage.write(new ByteWriter(32).unsigned(runId))
                .unsigned(allFinished ? 1 : 0)
                .toArray();
        var _ = peers.call(server, Topic.REGION_DONE, request, DONE_TIMEOUT)
                .thenAccept(reply -> note(server, Stage.read(new ByteReader(reply))));
    }
}
