package io.tailwatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's place in one group: it opens the replica if there is one, reopens it when it fails, and replaces or
 * deletes its files. Changes come only from the group's own thread.
 */
final class ReplicaKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaKeeper.class);
    private static final int FAILURES_BEFORE_REBUILD = 3;
    /** Time for an election that is under way to finish. */
    private static final int ELECTION_MILLIS = 350;

    private static final int MAX_BACKOFF_MILLIS = 60_000;
    private static final long MIN_FREE_BYTES = 16 << 20;

    private final LocalServer local;
    private final int group;
    private final ReplicaFolder folder;
    private final IntFunction<Machine> newMachine;
    private final ReplicaGate gate;
    private final Takeover takeover;
    private final IndispensableVoters indispensable;

    private volatile @Nullable Replica replica;
    /** It has no files, or none that work. */
    private volatile boolean needsSnapshot;

    private volatile @Nullable String trouble;
    private long openAt = LocalServer.millis();
    private long ledAt = Long.MIN_VALUE;
    private int failures;
    private long closedVotersIndex;
    private long failedAtIndex = -1;

    ReplicaKeeper(
            LocalServer local, int group, ReplicaFolder folder, Takeover takeover, IntFunction<Machine> newMachine) {
        this.takeover = takeover;
        this.local = local;
        this.group = group;
        this.folder = folder;
        this.newMachine = newMachine;
        this.gate = new ReplicaGate(local, folder, takeover, this::setAsideIfUndone);
        indispensable =
                new IndispensableVoters(local.liveness(), local.diskRecord().indispensable(group));
    }

    @Nullable
    Replica replica() {
        return replica;
    }

    ReplicaGate gate() {
        return gate;
    }

    boolean needsSnapshot() {
        return needsSnapshot;
    }

    boolean isEmpty() {
        return needsSnapshot && trouble == null;
    }

    /** Where the newest change of voters stood in this replica's log, or 0 if it has never been open. */
    long votersIndex() {
        Replica open = replica;
        return open == null ? closedVotersIndex : open.votersIndex();
    }

    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    /** Empty while the files are being opened. */
    Optional<ReplicaStatus> status() {
        Replica open = replica;
        if (open == null || open.failure().isPresent()) {
            return needsSnapshot ? Optional.of(ReplicaStatus.ABSENT) : Optional.empty();
        }
        TermIndex last = open.last();
        return Optional.of(new ReplicaStatus(
                local.diskRecord().mark(group).doubt(),
                open.info().getCurrentTerm(),
                last.getTerm(),
                last.getIndex(),
                open.voters(),
                open.votersIndex(),
                open.leads() && open.votersSettled(),
                missesLeader(open),
                open.isReplaying(),
                noteIndispensable(open),
                local.diskRecord().restarts(group)));
    }

    /** Whether the group is without a leader that this replica means to keep. */
    boolean needsNewLeader(Replica open) {
        return takeover.review(open, gate.caughtUp(open))
                || open.leader().stream().noneMatch(local.liveness()::isUp);
    }

    /** A leader whose server is up is left to Ratis's slower timer: it is most likely just short of CPU. */
    boolean missesLeader(Replica open) {
        OptionalInt leader = open.leader();
        return open.info().isFollower()
                && (leader.isPresent()
                        ? !local.liveness().isUp(leader.getAsInt())
                                || takeover.isUnderWay(open.info().getCurrentTerm())
                        : gate.silentMillis() >= ELECTION_MILLIS)
                && local.liveness().hasMajority()
                && gate.hasFence();
    }

    /** Opens the replica if it is due, closes it if it has failed, and notes its progress in the disk record. */
    void tend() throws IOException {
        Replica open = replica;
        if (open == null) {
            if (!isEmpty() && LocalServer.millis() >= openAt) {
                open();
            }
        } else if (open.failure().isPresent()) {
            long index = open.info().getLastAppliedIndex();
            failures = index > failedAtIndex ? 0 : failures;
            failedAtIndex = Math.max(index, failedAtIndex);
            failed("stopped", open.failure().get());
            // Asked before closing frees its scratch files. A rebuilt replica would fit no better.
            boolean outOfRoom = isDiskFull();
            close();
            needsSnapshot = failures >= FAILURES_BEFORE_REBUILD && !outOfRoom;
        } else {
            replay(open);
            noteProgress();
            noteIndispensable(open);
            if (open.info().isLeader()) {
                gate.noteHeard();
            }
        }
    }

    /** Opens the replica before its disk has been checked. It has no fence, so it takes no part in its group. */
    void preload() throws IOException {
        if (replica == null && folder.exists() && LocalServer.millis() >= openAt) {
            open();
        }
    }

    /** Applies what this disk knows to be committed, without waiting for a leader. Only a fence vouches for the disk. */
    void replay(Replica open) {
        if (gate.hasFence()) {
            open.applyThrough(local.diskRecord().mark(group).entry());
        }
    }

    private List<Integer> noteIndispensable(Replica open) {
        long now = LocalServer.millis();
        List<Integer> others =
                open.voters().stream().filter(voter -> voter != local.self()).toList();
        if (open.leads()
                && local.liveness().hasMajority()
                && others.stream().filter(local.liveness()::isUp).count() >= (others.size() + 1) / 2) {
            ledAt = now;
        }
        List<Integer> voters = indispensable.update(now, Math.max(ledAt, gate.inStepAt()), others);
        local.diskRecord().setIndispensable(group, voters);
        return voters;
    }

    /** True if the group has gone on without entries that this replica knows were committed. Its files are then kept. */
    boolean setAsideIfUndone(List<UnprovenRestart> restarts) {
        TermIndex committed = local.diskRecord().mark(group).entry();
        Optional<UnprovenRestart> undoing =
                restarts.stream().filter(restart -> restart.undid(committed)).findFirst();
        if (undoing.isPresent()) {
            LOG.error(
                    "SAVED DATA WAS LOST: {} went on without entry {}, which this server had seen committed. Another server's disk was rolled back, or a loss was accepted",
                    Groups.name(group),
                    committed);
            try {
                close();
                if (folder.exists()) {
                    folder.setAside(undoing.get().term());
                }
                delete();
            } catch (IOException e) {
                failed("cannot be set aside", e);
            }
        }
        return undoing.isPresent();
    }

    /** The applied entry is on disk with its term, which the current term and the last entry may not be yet. */
    void noteProgress() {
        Replica open = replica;
        if (open == null || open.failure().isPresent()) {
            return;
        }
        DiskRecord.Mark mark = local.diskRecord().mark(group);
        TermIndex applied = open.machine().getLastAppliedTermIndex();
        if (mark.doubt() == Doubt.NONE ? applied.getIndex() > mark.committed() : gate.secured(open)) {
            local.diskRecord().setMark(group, new DiskRecord.Mark(Doubt.NONE, applied.getTerm(), applied.getIndex()));
        }
    }

    /** Starts afresh from the snapshot, unless the replica is past it already. False if it cannot now. */
    boolean install(Snapshot snapshot) throws IOException {
        Replica open = replica;
        boolean working = open != null && open.failure().isEmpty();
        if (open != null && working && open.holds(snapshot.at())) {
            return true;
        }
        if ((!working && !needsSnapshot) || isDiskFull()) {
            return false;
        }
        if (!isEmpty()) {
            LOG.warn(
                    "Rebuilding the replica of {}, which {}",
                    Groups.name(group),
                    working ? "is too far behind" : "does not work");
        }
        DiskRecord.Mark before = local.diskRecord().mark(group);
        close();
        needsSnapshot = true;
        forget();
        // A working log that lacks a committed entry holds nothing committed after it, so no promise is lost.
        folder.install(snapshot, working);
        if (working) {
            local.diskRecord().setMark(group, before);
        } else {
            gate.setFence(null);
        }
        failures = 0;
        open();
        return replica != null;
    }

    /** The group has gone on without this replica. */
    void delete() throws IOException {
        close();
        needsSnapshot = true;
        trouble = null;
        gate.setFence(null);
        forget();
        folder.delete();
    }

    void close() throws IOException {
        Replica open = replica;
        replica = null;
        if (open != null) {
            closedVotersIndex = open.votersIndex();
            open.close();
        }
    }

    private void forget() throws IOException {
        local.diskRecord().setMark(group, DiskRecord.Mark.LOST);
        local.diskRecord().save();
    }

    private void open() throws IOException {
        if (!folder.exists()) {
            trouble = null;
            needsSnapshot = true;
            return;
        }
        if (isDiskFull()) {
            trouble = "the replica of " + Groups.name(group) + " waits because the disk is full";
            openAt = LocalServer.millis() + 500;
            return;
        }
        try {
            Snapshot snapshot = folder.load();
            for (Path segment : folder.openSegments()) {
                if (!LogTail.trim(segment)) {
                    doubt(Doubt.UNPROVEN);
                }
            }
            Replica opened = new Replica(local, group, folder, snapshot, newMachine.apply(group), gate::mayAskForVote);
            DiskRecord.Mark mark = local.diskRecord().mark(group);
            if (opened.last().getIndex() < mark.committed() || opened.info().getCurrentTerm() < mark.term()) {
                LOG.warn(
                        "The replica of {} ends at {}, but once held entry {}",
                        Groups.name(group),
                        opened.last(),
                        mark.committed());
                doubt(Doubt.LOST);
            }
            gate.reopened();
            needsSnapshot = false;
            trouble = null;
            replica = opened;
            LOG.debug("Opened the replica of {}, which ends at {}", Groups.name(group), opened.last());
        } catch (IOException | RuntimeException e) {
            // The files stay until a leader sends a snapshot: the cause may pass, and they may be the last good copy.
            failed("cannot be loaded", e);
            needsSnapshot = true;
        }
    }

    private void doubt(Doubt doubt) {
        local.diskRecord().doubt(group, doubt);
        gate.setFence(null);
    }

    private void failed(String how, Throwable thrown) {
        Throwable cause = thrown;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        String message = "the replica of " + Groups.name(group) + " " + how + ": " + cause;
        if (failures == 0) {
            LOG.warn("{}", message, cause instanceof IOException ? null : cause);
        }
        trouble = message;
        openAt = LocalServer.millis() + Math.min(MAX_BACKOFF_MILLIS, 200L << Math.min(failures++, 16));
    }

    private boolean isDiskFull() {
        return folder.usableBytes() < MIN_FREE_BYTES;
    }
}
