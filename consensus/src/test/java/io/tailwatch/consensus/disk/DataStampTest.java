package io.tailwatch.consensus.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataStampTest {
    private static ClusterConfig config(int window) {
        return new ClusterConfig(ClusterConfig.FORMAT, "test", List.of(), 12, window, Schedule.WALL, "cost");
    }

    @Test
    void theStampOfAnEarlierReleaseMovesInWithTheReplicas(@TempDir Path folder) throws IOException {
        Path data = folder.resolve("data");
        DataStamp.require(data, config(60), "first");
        Files.move(data.resolve("raft/stamp"), data.resolve("stamp"));
        Files.delete(data.resolve("raft/stamp.spare"));
        assertThatThrownBy(() -> DataStamp.require(data, config(60), "second")).hasMessageContaining("another road");

        DataStamp.require(data, config(60), "first");
        Path restored = Files.createDirectory(folder.resolve("restored"));
        Files.move(data.resolve("raft"), restored.resolve("raft"));
        assertThatThrownBy(() -> DataStamp.require(restored, config(60), "second"))
                .hasMessageContaining("another road");
    }

    @Test
    void refusesAnotherGraphOrWindowEvenAfterDamage(@TempDir Path folder) throws IOException {
        Path data = folder.resolve("data");
        DataStamp.require(data, config(60), "first");
        Files.writeString(data.resolve("raft/stamp"), "damaged bytes");
        DataStamp.require(data, config(60), "first");

        assertThatThrownBy(() -> DataStamp.require(data, config(60), "second"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("another road graph");
        assertThatThrownBy(() -> DataStamp.require(data, config(30), "first"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("window=60");
        DataStamp.require(data, config(60), "first");
    }
}
