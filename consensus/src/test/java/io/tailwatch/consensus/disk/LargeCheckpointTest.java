package io.tailwatch.consensus.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCheckpointTest {
    @Test
    void oneThatALargerHeapWroteIsRefusedUnreadAndNotAsDamaged(@TempDir Path raft) throws IOException {
        var replica = new ReplicaFolder(raft, "3f2a9c", 1);
        replica.install(Snapshot.founding(List.of(0)), false);
        try (var sparse = new RandomAccessFile(replica.checkpoint().toFile(), "rw")) {
            sparse.setLength(Runtime.getRuntime().maxMemory() / 4 + 1);
        }

        assertThatThrownBy(replica::load)
                .rootCause()
                .isInstanceOf(OutOfMemoryError.class)
                .hasMessageContaining("raise -Xmx");
    }
}
