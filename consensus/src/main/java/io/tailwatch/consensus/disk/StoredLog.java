package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.Machine;
import io.tailwatch.consensus.disk.StoppedControlLog.Extent;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** A replica's log as its files have it, whether committed or not. It is only read, and nobody vouches for it. */
public final class StoredLog {
    public interface Reader {
        /** False once it wants no more. */
        boolean take(long index, byte[] entry);
    }

    private final ReplicaFolder replica;
    private final Snapshot snapshot;
    private final long committed;

    StoredLog(ReplicaFolder replica) throws IOException {
        this(replica, 0);
    }

    private StoredLog(ReplicaFolder replica, long noted) throws IOException {
        this.replica = replica;
        snapshot = Snapshot.decode(DurableFiles.read(replica.checkpoint()));
        committed = Math.max(noted, snapshot.at().getIndex());
    }

    /** Empty if that server holds no replica of the group. */
    public static Optional<StoredLog> in(Path dataDir, String cluster, int group) throws IOException {
        Path folder = dataDir.resolve("raft");
        var replica = new ReplicaFolder(folder, cluster, group);
        return replica.exists()
                ? Optional.of(new StoredLog(replica, DiskRecord.committedIn(folder, group)))
                : Optional.empty();
    }

    /** This server has seen the entries through that index committed. Later ones may be too. */
    public long committed() {
        return committed;
    }

    /** Empty if the log is there from its start. */
    public Optional<Machine.Checkpoint> checkpoint() {
        long index = snapshot.at().getIndex();
        return index > 0 ? Optional.of(new Machine.Checkpoint(index, snapshot.state())) : Optional.empty();
    }

    /** Gives each entry that follows both the checkpoint and that index, up to any damage. */
    public Extent readAfter(long index, Reader entries) throws IOException {
        LogPlace end = new LogPlace(
                snapshot.at().getTerm(), Math.max(index, snapshot.at().getIndex()));
        long writtenMillis = Files.getLastModifiedTime(replica.checkpoint()).toMillis();
        for (Segment segment : replica.segments()) {
            if (segment.last() <= end.index()) {
                continue;
            }
            writtenMillis = Math.max(
                    writtenMillis, Files.getLastModifiedTime(segment.file()).toMillis());
            List<LogEntryProto> found = new ArrayList<>();
            boolean endsCleanly = LogTail.read(segment.file(), found::add);
            for (LogEntryProto entry : found) {
                // A power cut can bring back entries that were cut off.
                if (entry.getIndex() <= end.index() || entry.getIndex() > segment.last()) {
                    continue;
                }
                if (entry.getIndex() != end.index() + 1) {
                    return new Extent(end, "the entries before " + segment.file() + " are missing", writtenMillis);
                }
                end = new LogPlace(entry.getTerm(), entry.getIndex());
                if (entry.hasStateMachineLogEntry()
                        && !entries.take(
                                end.index(),
                                entry.getStateMachineLogEntry().getLogData().toByteArray())) {
                    return new Extent(end, null, writtenMillis);
                }
            }
            if (segment.last() == Long.MAX_VALUE ? !endsCleanly : end.index() < segment.last()) {
                return new Extent(end, segment.file() + " is damaged", writtenMillis);
            }
        }
        return new Extent(end, null, writtenMillis);
    }
}
