package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** A folder with a file in it stands in for a segment that cannot be deleted. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSegmentThatAPurgeLeftIsReportedAndGoesLater(boolean restarts, @TempDir Path folder) throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.PURGING)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 8);
            Replica replica = cluster.get(0).replica(SHARD);
            var files = new ReplicaFolder(cluster.disk(0), cluster.config.clusterId(), SHARD);
            Path stuck;
            Path original = folder.resolve("original");
            synchronized (replica) {
                cluster.commit(SHARD, 20, 4_000);
                stuck = files.segments().reversed().get(1).file();
                Files.move(stuck, original);
                Files.createDirectories(stuck.resolve("inside"));
            }
            await("the report", () -> {
                cluster.commit(SHARD, 1, 8);
                return cluster.reports(0, "a purged segment stays on the disk") && cluster.reports(0, stuck.toString());
            });
            long gapAt = replica.log().getNextIndex();
            await("later purges", () -> {
                cluster.commit(SHARD, 1, 8);
                return replica.log().getStartIndex() > gapAt;
            });

            if (restarts) {
                cluster.stop(0);
                cluster.disk(0);
            }
            synchronized (replica) {
                DurableFiles.deleteTree(stuck);
                Files.move(original, stuck);
            }
            if (restarts) {
                cluster.start(0);
            }
            await("its deletion", () -> Files.notExists(stuck));
            cluster.awaitWhole(SHARD, 0);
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
