package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.Groups;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * Cuts a half-written entry off the segment that was being written. Ratis refuses to load one, and a power cut can
 * leave one on every replica at once.
 *
 * <p>A segment is a header, then entries as varint length, bytes and CRC32C, then zeros.
 */
public final class LogTail {
    /** The most that an entry takes on disk or on the wire. */
    public static final int MAX_RECORD_BYTES = Groups.MAX_ENTRY_BYTES + 1024;

    private LogTail() {}

    private interface Visitor {
        void visit(int start, int length) throws IOException;
    }

    public interface BeforeCut {
        void run() throws IOException;
    }

    /**
     * Runs {@code beforeDoubtfulCut} first if what it cuts may have been whole once. A write that never finished was never
     * acknowledged, and shows as zeros or the end of the file from before the entry's checksum on.
     */
    public static void trim(Path segment, BeforeCut beforeDoubtfulCut) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int start = endOfWhole(bytes, (_, _) -> {});
        if (mayHaveBeenWhole(bytes, start)) {
            beforeDoubtfulCut.run();
        }
        // After a failed fsync the kernel still shows the bytes but never writes them, so they go to a new file.
        Path draft = segment.resolveSibling("segment.draft");
        DurableFiles.publish(Files.write(draft, Arrays.copyOf(bytes, Math.min(start, bytes.length))), segment);
    }

    /** The term of the segment's last whole entry, or 0. */
    static long lastTerm(Path segment) throws IOException {
        long[] term = {0};
        var _ = read(segment, entry -> term[0] = entry.getTerm());
        return term[0];
    }

    /** Gives the whole entries that the segment begins with. False if what follows them may have been whole once. */
    static boolean read(Path segment, Consumer<LogEntryProto> entries) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int end = endOfWhole(
                bytes,
                (start, length) -> entries.accept(LogEntryProto.parseFrom(
                        CodedInputStream.newInstance(bytes, start, length).readBytes())));
        return !mayHaveBeenWhole(bytes, end);
    }

    private static int endOfWhole(byte[] bytes, Visitor entries) throws IOException {
        int start = SegmentedRaftLogFormat.getHeaderLength();
        for (long at = checksumAt(bytes, start); isWhole(bytes, start, at); at = checksumAt(bytes, start)) {
            entries.visit(start, (int) at - start);
            start = (int) at + Integer.BYTES;
        }
        return start;
    }

    private static boolean mayHaveBeenWhole(byte[] bytes, int start) {
        int written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
        return start < written && checksumAt(bytes, start) < written;
    }

    private static long checksumAt(byte[] bytes, int start) {
        if (start >= bytes.length) {
            return bytes.length;
        }
        CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
        try {
            int length = in.readRawVarint32();
            boolean plausible = length > 0 && length <= MAX_RECORD_BYTES;
            return plausible ? (long) start + in.getTotalBytesRead() + length : -1;
        } catch (IOException cutShortOrMalformed) {
            return bytes.length - start < Integer.BYTES ? bytes.length : -1;
        }
    }

    private static boolean isWhole(byte[] bytes, int start, long checksumAt) {
        if (checksumAt < 0 || checksumAt + Integer.BYTES > bytes.length) {
            return false;
        }
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, (int) checksumAt - start);
        return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt((int) checksumAt);
    }
}
