package io.tailwatch.consensus;

import static io.tailwatch.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
    private static final int SHARD = 1;

    /** Ratis purges only closed segments, and a small fleet takes hours to fill one. */
    @Test
    void entriesLeaveTheDiskHoweverFewFollowThem(@TempDir Path folder) {
        var tuning = new Tuning(2 << 20, Duration.ofMillis(150), Duration.ofHours(1), Duration.ZERO, Duration.ZERO);
        try (var cluster = new TestCluster(folder, 3, 1, tuning)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 4000);

            await("no log holds them", () -> {
                // As a shard's seals do.
                cluster.commit(SHARD, 1, 8);
                assertThat(cluster.acknowledged(SHARD)).isLessThan(100);
                LockSupport.parkNanos(tuning.checkpointEvery().toNanos());
                return !hasLargeSegment(folder);
            });

            cluster.stop(0, 1, 2);
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    private static boolean hasLargeSegment(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .anyMatch(file -> file.toFile().length() > 8000);
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return true;
        }
    }
}
