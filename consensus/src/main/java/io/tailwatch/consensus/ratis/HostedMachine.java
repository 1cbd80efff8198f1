package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.disk.RatisNames;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.disk.Snapshot;
import io.tailwatch.consensus.proof.UnprovenRestart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** A {@link Machine} as Ratis's state machine. */
final class HostedMachine extends BaseStateMachine {
    /**
     * The reply to an entry that came after the machine had stopped. Ratis drains its queue as it closes, and would log
     * a failure as an error. The entry stays in the log, and is applied when the replica is next opened.
     */
    static final Message SKIPPED = Message.valueOf("skipped");

    private final ReplicaFolder folder;
    private final Consumer<UnprovenRestart> onRestart;
    private final Runnable onLeadChange;
    private final Object machineLock = new Object();
    private final NavigableMap<Long, LogEntryProto> voterChanges = new ConcurrentSkipListMap<>();
    private final Supplier<Optional<? extends Throwable>> damage;
    private @Nullable Machine machine;
    private volatile Snapshot snapshot;
    private volatile LogPlace given;
    private volatile @Nullable Throwable failure;

    HostedMachine(
            ReplicaFolder folder,
            Snapshot snapshot,
            Machine machine,
            Consumer<UnprovenRestart> onRestart,
            Runnable onLeadChange) {
        this.onLeadChange = onLeadChange;
        this.folder = folder;
        this.onRestart = onRestart;
        this.snapshot = snapshot;
        this.machine = machine;
        damage = machine::damage;
        voterChanges.put(snapshot.voters().getIndex(), snapshot.voters());
        setLastAppliedTermIndex(snapshot.at());
        given = new LogPlace(snapshot.at().getTerm(), snapshot.at().getIndex());
    }

    void restore() {
        synchronized (machineLock) {
            if (machine != null && snapshot.at().getIndex() > 0) {
                machine.restore(new Machine.Checkpoint(snapshot.at().getIndex(), snapshot.state()));
            }
        }
    }

    /** The last entry that the machine has been given. */
    LogPlace given() {
        return given;
    }

    Snapshot snapshot() {
        return snapshot;
    }

    /** Those of the last change that was applied, both before it and after. */
    Stream<Integer> committedVoters() {
        RaftConfigurationProto voters = voterChanges.lastEntry().getValue().getConfigurationEntry();
        return Stream.concat(voters.getPeersList().stream(), voters.getOldPeersList().stream())
                .map(peer -> RatisNames.server(RaftPeerId.valueOf(peer.getId())));
    }

    /** Asks for this replica to be closed and opened again. */
    void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    @Nullable
    Throwable failure() {
        damage.get().ifPresent(this::fail);
        return failure;
    }

    /** Saves the machine's checkpoint, if it has a newer one. */
    void checkpoint(RaftLog log) throws IOException {
        Optional<Machine.Checkpoint> offered;
        synchronized (machineLock) {
            boolean changed =
                    getLastAppliedTermIndex().getIndex() > snapshot.at().getIndex();
            offered = machine != null && failure == null && changed ? machine.checkpoint() : Optional.empty();
        }
        if (offered.isEmpty() || offered.get().index() <= snapshot.at().getIndex()) {
            return;
        }
        long index = offered.get().index();
        var voters = Objects.requireNonNull(voterChanges.floorEntry(index));
        Snapshot newer = new Snapshot(
                Objects.requireNonNull(log.getTermIndex(index)),
                voters.getValue(),
                offered.get().state());
        folder.save(newer);
        snapshot = newer;
        voterChanges.headMap(voters.getKey()).clear();
    }

    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws StateMachineException {
        if (!((Proposal) transaction.getClientRequest().getMessage()).admit()) {
            throw new StateMachineException(
                    "the entry was made under an earlier lead", /* leaderShouldStepDown= */ false);
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        ByteBuffer bytes = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
        synchronized (machineLock) {
            if (machine == null || failure != null) {
                return CompletableFuture.completedFuture(SKIPPED);
            }
            try {
                given = new LogPlace(entry.getTerm(), entry.getIndex());
                byte[] reply = machine.apply(entry.getIndex(), bytes.slice());
                updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
                return CompletableFuture.completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
            } catch (RuntimeException | Error e) {
                fail(e);
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        // Every term begins with such an entry.
        if (term - voterChanges.lastEntry().getValue().getTerm() >= UnprovenRestart.LEAST_BUMP) {
            onRestart.accept(new UnprovenRestart(term, index));
        }
        var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index).setConfigurationEntry(voters);
        voterChanges.put(index, entry.build());
    }

    /** Ratis calls this before every fsync of the log, which makes it the place to secure a new segment's name. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            folder.syncSegmentNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> truncate(long index) {
        folder.noteTruncation(index);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void notifyLeaderReady() {
        onLeadChange.run();
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        onLeadChange.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        fail(cause);
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        return new FileListSnapshotInfo(List.of(), snapshot.at());
    }

    @Override
    public void close() {
        synchronized (machineLock) {
            if (machine != null) {
                machine.close();
                machine = null;
            }
        }
    }
}
