package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CopiedClusterTest {
    @Test
    void aCopyOfAStoppedClusterOpensAndADamagedOneNamesTheCommands(@TempDir Path folder)
            throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        var settings = new ClusterSettings(1, null, "manual", 1, 4, null, null, null, null);
        Path first = folder.resolve("first");
        Path copy = folder.resolve("copy");
        LocalCluster.start(folder.resolve("g"), first, settings, 1).close();
        try (Stream<Path> paths = Files.walk(first)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(first.relativize(path)));
            }
        }
        LocalCluster.start(folder.resolve("g"), copy, settings, 1).close();
        Files.writeString(copy.resolve("server-0/raft/group-0/checkpoint"), "damaged");

        Process cluster = Run.start(folder, "cluster --graph @/g --data @/copy");
        // A read of its output cannot be interrupted.
        CompletableFuture.delayedExecutor(2, TimeUnit.MINUTES).execute(cluster.toHandle()::destroy);
        try (BufferedReader console = cluster.inputReader(StandardCharsets.UTF_8)) {
            assertThat(console.lines().anyMatch(line -> line.contains("backup --data " + copy.resolve("server-0"))))
                    .as("the hint")
                    .isTrue();
        } finally {
            cluster.destroy();
            cluster.waitFor();
        }
    }
}
