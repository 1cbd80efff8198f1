package io.tailwatch.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailwatch.consensus.Groups;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentWriterTest {
    /** It starts at no bound of a block. */
    private final ByteBuffer memory =
            ByteBuffer.allocateDirect(SegmentWriter.BUFFER_BYTES + 1).slice(1, SegmentWriter.BUFFER_BYTES);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LogEntryProto> appended = new ArrayList<>();
    private Path segment;

    @BeforeEach
    void name(@TempDir Path folder) {
        segment = folder.resolve("log_inprogress_0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"direct", "not opened", "not written"})
    void ratisReadsAllThatWasSyncedWhetherOrNotTheWriterHasClosed(String way) throws IOException {
        for (int run = 0; run < 12; run++) {
            try (SegmentWriter writer = open(way, run > 0)) {
                for (int sync = 0; sync < 5; sync++) {
                    for (int entry = random.nextInt(3); entry > 0; entry--) {
                        append(writer, random.nextInt(1 << random.nextInt(15)));
                    }
                    writer.sync();
                    assertIsWhole();
                }
                append(writer, 1);
            }
            assertIsWhole();
            assertThat(memory.position()).as("Ratis requires it").isZero();
        }
    }

    @Test
    void goesOnFromEveryPlaceAroundTheEndOfABlock() throws IOException {
        for (int bytes = 4060; bytes < 4090; bytes++) {
            appended.clear();
            try (var writer = new SegmentWriter(segment, false, memory)) {
                append(writer, bytes);
            }
            try (var writer = new SegmentWriter(segment, true, memory)) {
                append(writer, 1);
            }
            assertIsWhole();
        }
    }

    @Test
    void takesTheLargestEntriesInARowAndRefusesLargerOnes() throws IOException {
        try (var writer = new SegmentWriter(segment, false, memory)) {
            append(writer, 4000);
            for (int i = 0; i < 3; i++) {
                append(writer, Groups.MAX_ENTRY_BYTES);
            }
            assertThatThrownBy(() -> append(writer, SegmentWriter.BUFFER_BYTES)).isInstanceOf(IOException.class);
        }
        assertIsWhole();
    }

    @Test
    void ratisWritesThroughItAndLeavesNothingInThePageCache() throws IOException {
        assumeTrue(Files.getFileStore(segment.getParent()).type().matches("ext4|xfs"));
        try (var ratis = new SegmentedRaftLogOutputStream(segment.toFile(), false, 8 << 20, 4096, memory)) {
            ratis.write(entry(1 << 20));
            ratis.flush();
        }
        try (FileChannel file = FileChannel.open(segment)) {
            assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, 4096).isLoaded())
                    .isFalse();
        }
    }

    private SegmentWriter open(String way, boolean goesOn) throws IOException {
        return switch (way) {
            case "direct" -> new SegmentWriter(segment, goesOn, memory);
            case "not opened" ->
                new SegmentWriter(segment, goesOn, memory, _ -> {
                    throw new UnsupportedOperationException("no direct writes");
                });
            default ->
                new SegmentWriter(segment, goesOn, memory, path -> {
                    FileChannel failing = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    failing.close();
                    return failing;
                });
        };
    }

    private void append(SegmentWriter writer, int bytes) throws IOException {
        LogEntryProto entry = entry(bytes);
        writer.append(entry);
        appended.add(entry);
    }

    private LogEntryProto entry(int bytes) {
        byte[] data = new byte[bytes];
        random.nextBytes(data);
        return LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(appended.size())
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                .build();
    }

    private void assertIsWhole() throws IOException {
        List<LogEntryProto> byRatis = new ArrayList<>();
        LogSegment.readSegmentFile(
                segment.toFile(),
                LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                SizeInBytes.valueOf(LogTail.MAX_RECORD_BYTES),
                CorruptionPolicy.EXCEPTION,
                null,
                byRatis::add);
        assertThat(byRatis).isEqualTo(appended);
        assertThat(LogTail.read(segment, _ -> {})).as("its end raises no doubt").isTrue();
    }
}
