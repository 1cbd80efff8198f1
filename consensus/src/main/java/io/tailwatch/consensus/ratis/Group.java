package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.consensus.repair.CopyQueue;
import io.tailwatch.consensus.repair.RollCall;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts that run one group on this server, and the thread that they share. Any of them may wait for the disk. */
final class Group {
    private static final Logger LOG = LoggerFactory.getLogger(Group.class);

    /** Only other servers' requests are refused. Each part of the group has at most one task of its own waiting. */
    private static final int MAX_WAITING_REQUESTS = 64;
    /** A replica that has just lost its leader is tended this often, for a while. */
    private static final int HURRY_MILLIS = 25;

    private static final int HURRY_FOR_MILLIS = 3_000;

    /** A log that is read for so long without an entry applied will not bring its group back. */
    private static final int STUCK_REPLAY_MILLIS = 30_000;

    private final ScheduledExecutorService timer;

    private Future<?> hurry = CompletableFuture.completedFuture(null);
    private final LocalServer local;
    private final int number;
    private final ThreadPoolExecutor thread;
    private final ReplicaKeeper keeper;
    private final Takeover takeover;
    private final LeaderProbe probe;
    private final LeaderDirectory directory;
    private final FenceFinder fenceFinder;
    private final LeaderElection election;
    private final ReplicaMover mover;
    private final RepeatedFailure failures;
    private final AppendQueue appends = new AppendQueue(this::append, this::submit);
    private final AtomicBoolean tending = new AtomicBoolean();
    private final AtomicBoolean hurried = new AtomicBoolean();
    private volatile boolean elsewhere;
    private volatile boolean closed;
    private volatile boolean hadFiles;
    private @Nullable Replica tended;
    private LogPlace applied = LogPlace.NONE;
    private long appliedAt = LocalServer.millis();

    Group(
            LocalServer local,
            int number,
            ReplicaKeeper keeper,
            Takeover takeover,
            LeaderDirectory directory,
            TargetPlacement placement,
            CopyQueue copies,
            ScheduledExecutorService timer) {
        this.timer = timer;
        this.local = local;
        this.number = number;
        this.keeper = keeper;
        this.takeover = takeover;
        probe = new LeaderProbe(
                local.liveness(), leader -> local.messenger().send(leader, Messenger.Kind.STATUS, number, new byte[0]));
        this.directory = directory;
        thread = OwnThread.named("group-" + number);
        failures = new RepeatedFailure(Groups.name(number), LocalServer::millis);
        fenceFinder = new FenceFinder(local, number, keeper, directory, placement, this::submit, failures);
        election = new LeaderElection(local, number, keeper, this::submit, failures, () -> placement.of(number));
        mover = new ReplicaMover(local, number, placement, directory, copies, this::submit, this::poke);
    }

    ReplicaKeeper keeper() {
        return keeper;
    }

    Optional<LeaderDirectory.Claim> claim() {
        return Optional.ofNullable(keeper.replica())
                .filter(replica -> replica.leads() && keeper.gate().hasFence())
                .map(mover::claim);
    }

    Stream<String> problems() {
        return Stream.concat(fenceFinder.problem().stream(), keeper.trouble().or(failures::problem).stream());
    }

    CompletableFuture<byte[]> handle(byte[] request) {
        CompletableFuture<CompletableFuture<byte[]>> reply = new CompletableFuture<>();
        if (thread.getQueue().size() >= MAX_WAITING_REQUESTS || !submit(() -> reply.complete(answer(request)))) {
            return CompletableFuture.completedFuture(Messenger.REFUSED);
        }
        return reply.thenCompose(later -> later);
    }

    /** Called often, and cheap when there is nothing to do. Never waits. */
    void poke() {
        Replica replica = keeper.replica();
        if (replica != null) {
            replica.withdrawProposalsUnlessLeading();
        }
        // Most groups of a large cluster are elsewhere, and then need no thread here.
        if (keeper.isEmpty()
                && !keeper.holdsReplacedFiles()
                && directory.leader(number).isPresent()
                && fenceFinder.problem().isEmpty()) {
            elsewhere = true;
        } else if (tending.compareAndSet(false, true)) {
            if (!submit(this::tend)) {
                tending.set(false);
            }
        }
    }

    /** See {@link Groups#hurry}. */
    void hurry() {
        Replica replica = keeper.replica();
        if (replica != null && replica.info().isFollower()) {
            hurried.set(true);
            poke();
        }
    }

    /** See {@link HostedGroups#isReplaying}. Asked often, from one thread. Never waits. */
    boolean isReplaying() {
        long now = LocalServer.millis();
        if (!keeper.applied().equals(applied)) {
            applied = keeper.applied();
            appliedAt = now;
        }
        Replica replica = keeper.replica();
        boolean reads = replica == null ? opensWithHope() : keeper.gate().hasFence() && replica.isReplaying();
        return reads && now - appliedAt < STUCK_REPLAY_MILLIS;
    }

    /** A shard's replica will need the word of every other voter. */
    private boolean opensWithHope() {
        return hadFiles
                && !keeper.isEmpty()
                && keeper.trouble().isEmpty()
                && directory.voters(number).stream().allMatch(local.liveness()::isUp);
    }

    /** See {@link ReplicaKeeper#begin}. It must be the group's first task. */
    void begin(List<Integer> voters) {
        attempt(() -> keeper.begin(voters));
    }

    /** See {@link ReplicaKeeper#preload}. */
    void preload() {
        hadFiles = true;
        attempt(keeper::preload);
    }

    private void attempt(RatisGroups.Chore chore) {
        var _ = submit(() -> failures.watch(() -> {
            try {
                chore.run();
            } catch (IOException e) {
                failures.note(e);
            }
        }));
    }

    /** Stops the group, and returns what to wait for. */
    CompletableFuture<Void> close() {
        closed = true;
        thread.shutdown();
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        thread.close();
                        mover.forgetStepUnlessLeading(null);
                        keeper.noteProgress();
                        keeper.close();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private void tend() {
        try {
            if (closed || local.divergenceCheck().isTripped()) {
                return;
            }
            keeper.tend();
            Replica replica = keeper.replica();
            if (replica != tended || elsewhere) {
                tended = replica;
                elsewhere = false;
                fenceFinder.restartWait();
            }
            if (keeper.isEmpty() && directory.leader(number).isPresent() && !directory.involves(number, local.self())) {
                keeper.releaseReplacedFiles();
            }
            fenceFinder.tend();
            mover.forgetStepUnlessLeading(replica);
            if (replica != null) {
                directory.assumeVoters(number, replica.voters());
                replica.keepAlive();
                if (hurried.getAndSet(false)) {
                    replica.leader().ifPresent(leader -> probe(leader, replica));
                }
                election.tend(replica);
                mover.tend(replica);
                if (keeper.needsNewLeader(replica) && keeper.gate().silentMillis() < HURRY_FOR_MILLIS) {
                    hurry.cancel(false);
                    hurry = timer.schedule(this::poke, HURRY_MILLIS, TimeUnit.MILLISECONDS);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            failures.note(e);
        } catch (RuntimeException e) {
            RatisRaces.rethrowIfOurs(e);
            failures.note(e);
        } finally {
            tending.set(false);
        }
    }

    private void probe(int leader, Replica replica) {
        long term = replica.info().getCurrentTerm();
        long now = LocalServer.millis();
        if (replica.info().isFollower()
                && keeper.gate().caughtUp(replica)
                && local.liveness().isUp(leader)
                && !takeover.isUnderWay(term)
                && probe.findsStalled(leader, term, now - keeper.gate().silentMillis(), now)) {
            LOG.info("Server {} has stalled while {} waits for it", leader, Groups.name(number));
            takeover.depose(leader, replica);
        }
    }

    private CompletableFuture<byte[]> answer(byte[] request) {
        Messenger.Kind kind = Messenger.kind(request);
        Replica replica = keeper.replica();
        byte[] reply = Messenger.REFUSED;
        try {
            if (closed) {
                return CompletableFuture.completedFuture(reply);
            } else if (kind == Messenger.Kind.STATUS) {
                reply = keeper.status().map(Json::write).orElse(reply);
            } else if (kind == Messenger.Kind.ROLL_CALL) {
                reply = keeper.status().map(this::answerRollCall).orElse(reply);
            } else if (kind == Messenger.Kind.GIVE_SNAPSHOT) {
                var in = new ByteReader(request, Messenger.HEADER);
                keeper.noteProgress();
                var preface = Json.read(in.block(), Snapshot.Preface.class);
                local.diskRecord().saw(preface.sender(), number, preface.counter());
                keeper.learnOf(preface.restarts());
                reply = keeper.install(Snapshot.decode(in.block())) ? new byte[1] : reply;
                tend();
            } else if (replica == null || replica.failure().isPresent()) {
                reply = kind == Messenger.Kind.APPEND && keeper.isEmpty() ? AppendReply.NEEDS_SNAPSHOT : reply;
            } else if (kind == Messenger.Kind.APPEND) {
                return appends.add(Messenger.parse(AppendEntriesRequestProto.parser(), request, Messenger.HEADER));
            } else if (kind == Messenger.Kind.VOTE) {
                reply = keeper.gate().vote(replica, request);
            } else if (kind == Messenger.Kind.CAMPAIGN) {
                reply = keeper.gate().campaign(replica, request);
            } else if (kind == Messenger.Kind.FETCH_SNAPSHOT) {
                reply = replica.machine().snapshot().encode();
            }
        } catch (IOException | RuntimeException e) {
            failures.note(e);
        }
        return CompletableFuture.completedFuture(reply);
    }

    private byte[] answerRollCall(ReplicaStatus status) {
        return RollCall.Answer.of(status, local.diskRecord().outlastsACrash(number))
                .encode();
    }

    /** A replica in doubt is judged between two writes, which on a busy disk its turn to be tended may never be. */
    private CompletableFuture<byte[]> append(AppendEntriesRequestProto request) {
        Replica replica = keeper.replica();
        try {
            // One that was held may have outlived its replica.
            if (!closed && replica != null && replica.failure().isEmpty()) {
                CompletableFuture<byte[]> reply = keeper.gate().append(replica, request);
                return keeper.isVouchedFor() ? reply : Futures.after(reply, (_, _) -> attempt(keeper::noteProgress));
            }
        } catch (RuntimeException e) {
            failures.note(e);
        }
        return CompletableFuture.completedFuture(Messenger.REFUSED);
    }

    /** False only once the group is closed. */
    private boolean submit(Runnable task) {
        try {
            thread.execute(task);
            return true;
        } catch (RejectedExecutionException closing) {
            return false;
        }
    }
}
