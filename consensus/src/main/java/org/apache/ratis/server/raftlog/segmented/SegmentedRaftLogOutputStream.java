package org.apache.ratis.server.raftlog.segmented;

import io.tailwatch.consensus.disk.SegmentWriter;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Takes the place of Ratis's class of this name, by coming first on the class path, since Ratis has no setting for how it
 * writes. The files are the same. It lacks the flush that does not wait, which is never turned on.
 */
public final class SegmentedRaftLogOutputStream implements Closeable {
    private final SegmentWriter writer;

    /** Nothing is preallocated, so the sizes are not used. */
    public SegmentedRaftLogOutputStream(
            File file, boolean append, long segmentMaxSize, long preallocatedSize, ByteBuffer buffer)
            throws IOException {
        writer = new SegmentWriter(file.toPath(), append, buffer);
    }

    public void write(LogEntryProto entry) throws IOException {
        writer.append(entry);
    }

    public void flush() throws IOException {
        writer.sync();
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
