package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicasOptionTest {
    @TempDir
    Path folder;

    @Test
    void onlyFiveAreWrittenAndInAFormatThatEarlierReleasesRefuse() throws IOException {
        Run.succeeding(folder, "init --hosts a,b,c,d,e --out @/three");
        Run.succeeding(folder, "init --hosts a,b,c,d,e --replicas 5 --out @/five");

        assertThat(folder.resolve("three/config.json")).content().doesNotContain("replicas");
        assertThat(configOf("three")).returns(2, ClusterConfig::format).returns(3, ClusterConfig::shardReplicas);
        assertThat(configOf("five")).returns(3, ClusterConfig::format).returns(5, ClusterConfig::shardReplicas);
    }

    @Test
    void otherNumbersAndTooFewServersAreRefused() {
        assertThat(Run.of(folder, "init --hosts a,b,c,d,e --replicas 4 --out @/c")
                        .err())
                .contains("must be 3 or 5");
        assertThat(Run.of(folder, "init --hosts a,b,c,d --replicas 5 --out @/c").err())
                .contains("needs that many servers");
        assertThat(folder.resolve("c/config.json")).doesNotExist();
    }

    private ClusterConfig configOf(String name) throws IOException {
        return new ClusterFolder(folder.resolve(name)).config();
    }
}
