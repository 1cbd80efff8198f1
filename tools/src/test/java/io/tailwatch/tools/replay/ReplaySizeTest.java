package io.tailwatch.tools.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplaySizeTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # positions a tick, measured, servers, cores, shards
            3000,    false, 3, 32, 1
            3000,    true,  3, 32, 3
            2000000, false, 3, 4,  3
            2000000, false, 3, 8,  6
            2000000, false, 3, 64, 6
            2000000, false, 1, 8,  4
            2000000, false, 7, 2,  7
            """)
    void takesNoMoreShardsThanThePositionsAndTheCoresCanUse(
            long positions, boolean measured, int servers, int cores, int shards) {
        ClusterSettings fitted = new ReplaySize(0, positions, measured).fit(ClusterSettings.of(servers), cores);

        assertThat(fitted.shards()).isEqualTo(shards);
    }
}
