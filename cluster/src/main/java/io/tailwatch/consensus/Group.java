package io.tailwatch.consensus;

import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts that run one group on this server, and the thread that they share. Any of them may wait for the disk. */
final class Group {
    private static final Logger LOG = LoggerFactory.getLogger(Group.class);
    private static final int MAX_WAITING_REQUESTS = 64;
    /** How often a group with nothing amiss is tended. */
    private static final int CALM_MILLIS = 250;

    private final int number;
    private final ThreadPoolExecutor thread;
    private final Slot slot;
    private final Directory directory;
    private final Voucher voucher;
    private final Failover failover;
    private final Steering steering;
    private final AtomicBoolean tending = new AtomicBoolean();
    private volatile long tendedAt = Host.millis() - CALM_MILLIS;
    private volatile boolean elsewhere;
    private volatile boolean closed;
    private @Nullable Replica tended;

    Group(
            Host host,
            int number,
            Slot slot,
            Directory directory,
            Layout layout,
            AtomicBoolean feeding,
            Path acceptLoss) {
        this.number = number;
        this.slot = slot;
        this.directory = directory;
        thread = new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING_REQUESTS),
                Thread.ofPlatform().daemon().name("group-" + number).factory());
        voucher = new Voucher(host, number, slot, directory, thread, acceptLoss);
        failover = new Failover(host, number, slot, thread, () -> layout.of(number));
        steering = new Steering(host, number, layout, directory, feeding);
    }

    Slot slot() {
        return slot;
    }

    boolean leads() {
        Replica replica = slot.replica();
        return replica != null && replica.leads();
    }

    Optional<Directory.Claim> claim() {
        return Optional.ofNullable(slot.replica()).filter(Replica::leads).map(steering::claim);
    }

    Optional<String> problem() {
        return voucher.problem().or(slot::trouble);
    }

    CompletableFuture<byte[]> handle(byte[] request) {
        CompletableFuture<CompletableFuture<byte[]>> reply = new CompletableFuture<>();
        if (!submit(() -> reply.complete(answer(request)))) {
            return CompletableFuture.completedFuture(Messenger.REFUSED);
        }
        return reply.thenCompose(later -> later);
    }

    /** Called often, and cheap when there is nothing to do. */
    void poke() {
        Replica replica = slot.replica();
        boolean calm = replica == null
                || replica.info().isLeader()
                || slot.gate().silentMillis() <= 2 * Appender.HEARTBEAT_MILLIS;
        // Most groups of a large cluster are elsewhere, and then need no thread here.
        if (slot.isEmpty()
                && directory.leader(number).isPresent()
                && voucher.problem().isEmpty()) {
            elsewhere = true;
        } else if ((!calm || Host.millis() - tendedAt >= CALM_MILLIS) && tending.compareAndSet(false, true)) {
            if (!submit(this::tend)) {
                tending.set(false);
            }
        }
    }

    /** Stops the group, and returns what to wait for. */
    CompletableFuture<Void> close() {
        closed = true;
        thread.shutdown();
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        thread.close();
                        slot.noteProgress();
                        slot.close();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private void tend() {
        try {
            if (closed) {
                return;
            }
            slot.tend();
            Replica replica = slot.replica();
            if (replica != tended || elsewhere) {
                tended = replica;
                elsewhere = false;
                voucher.restartWait();
            }
            voucher.tend();
            failover.tend();
            if (replica != null) {
                steering.tend(replica);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tend {}: {}", Host.name(number), e.toString());
        } finally {
            tendedAt = Host.millis();
            tending.set(false);
        }
    }

    private CompletableFuture<byte[]> answer(byte[] request) {
        Messenger.Kind kind = Messenger.kind(request);
        Replica replica = slot.replica();
        byte[] reply = Messenger.REFUSED;
        try {
            if (closed) {
                return CompletableFuture.completedFuture(reply);
            } else if (kind == Messenger.Kind.STANDING) {
                reply = slot.standing().map(Json::write).orElse(reply);
            } else if (kind == Messenger.Kind.GIVE_SEED) {
                reply = slot.plant(Seed.decode(Messenger.body(request))) ? new byte[1] : reply;
                tend();
            } else if (replica == null || replica.failure().isPresent()) {
                reply = kind == Messenger.Kind.APPEND && slot.needsSeed() ? AppendReply.NEEDS_SEED : reply;
            } else if (kind == Messenger.Kind.APPEND) {
                return slot.gate().append(replica, request);
            } else if (kind == Messenger.Kind.VOTE) {
                reply = slot.gate().vote(replica, request);
            } else if (kind == Messenger.Kind.CAMPAIGN) {
                reply = slot.gate().campaign(replica, request);
            } else if (kind == Messenger.Kind.FETCH_SEED) {
                reply = replica.machine().seed().encode();
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Refusing {} for {}", kind, Host.name(number), e);
        }
        return CompletableFuture.completedFuture(reply);
    }

    private boolean submit(Runnable task) {
        try {
            thread.execute(task);
            return true;
        } catch (RejectedExecutionException fullOrClosed) {
            return false;
        }
    }
}
