package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Engines and regions equal brute force on hostile fleets, with {@link SmallThresholds}. */
class EngineFuzzTest {
    /** These share a choice of thresholds. */
    static final int SEEDS_A_BLOCK = 1000;

    /** Seeds 3010, 3119 and 6016 find a rider that trusts its slot, and 9033 and 9058 a trail layer that is not sorted. */
    private static final String USUAL_SEEDS = "1000-1014,2000-2014,3000-3019,3110-3119,6010-6019,9030-9059";

    private record Seeds(long first, long last) {}

    /** Runs seeds such as {@code -Dseeds=5000-9999,12345-12345}. */
    @Test
    void noSeedDiffersFromBruteForce(@TempDir Path folder) throws IOException {
        Path classes = SmallThresholds.build(folder);

        assertThat(inBlocks(System.getProperty("seeds", USUAL_SEEDS)).parallelStream()
                        .<Object>flatMap(seeds -> failuresOf(seeds, classes).stream()))
                .isEmpty();
    }

    private static List<Seeds> inBlocks(String ranges) {
        List<Seeds> blocks = new ArrayList<>();
        for (String range : ranges.split(",", -1)) {
            String[] ends = range.split("-", 2);
            long last = Long.parseLong(ends[1]);
            for (long first = Long.parseLong(ends[0]); first <= last; first = blocks.getLast().last + 1) {
                blocks.add(new Seeds(first, Math.min(last, first - first % SEEDS_A_BLOCK + SEEDS_A_BLOCK - 1)));
            }
        }
        return blocks;
    }

    private static List<?> failuresOf(Seeds seeds, Path classes) {
        try (URLClassLoader loader = SmallThresholds.loaderOf(classes)) {
            return (List<?>) loader.loadClass(FuzzRun.class.getName())
                    .getMethod("failuresOf", long.class, long.class)
                    .invoke(null, seeds.first, seeds.last);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
