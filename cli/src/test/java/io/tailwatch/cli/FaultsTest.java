package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultsTest {
    /** A failed run's history, report and logs stay. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aShortRunBreaksNoPromise() {
        String report = Run.succeeding(
                folder,
                "faults --out @/run --servers 3 --vehicles 300 --queries 20 --faults empty-disk:control,pause-5s:gateway");

        assertThat(report)
                .contains("empty-disk:control", "pause-5s:gateway", "results exact", "No promise was broken.");
    }

    /** The first pauses two servers and empties the third's disk. */
    @Test
    void overlappingFaultsBreakNoPromise() {
        String report = Run.succeeding(
                folder,
                "faults --out @/run --servers 3 --vehicles 300 --queries 20"
                        + " --faults forgetful-majority:shard,two-down:control");
        assertThat(report)
                .contains("forgetful-majority:shard", "two-down:control", "results exact", "No promise was broken.");
    }

    @Test
    void refusesAFaultThatDoesNotFitTheCluster() {
        Run run = Run.of(folder, "faults --out @/run --servers 5 --faults even-split");

        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
        assertThat(run.err()).contains("even-split cannot be done with 5 servers");
    }
}
