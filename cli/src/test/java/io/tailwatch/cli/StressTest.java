package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StressTest {
    @Test
    void talliesSingleQueryChangesAndSnappedPositions(@TempDir Path folder) throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 500 --seed 3 --out @/g");
        try (LocalCluster cluster = LocalCluster.startTemporary(
                folder.resolve("g"), ClusterSettings.of(1).withShardsAtMost(1), 0, PlannedLoad.HEAVY)) {
            String target = " --seconds 1 --url " + cluster.servers().getFirst().url();

            assertThat(Run.succeeding(folder, "stress churn --rate 20" + target))
                    .contains("20  queries with the right ticks");
            // A slow machine may make some late, but none is off the roads.
            assertThat(Run.succeeding(folder, "stress flood --graph @/g --latlon --rate 1000 --batch 100" + target))
                    .contains("10  POST 200")
                    .doesNotContain("invalid");
        }
    }
}
