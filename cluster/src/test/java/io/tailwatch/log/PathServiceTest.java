package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathServiceTest {
    @ParameterizedTest
    @CsvSource({"959,1000,false", "960,1000,true", "2000,1000,true", "2001,1000,false", "0,0,true", "1,0,false"})
    void draftsOnlyATickThatIsMuchLikeTheOneBefore(int positions, int before, boolean drafted) {
        assertThat(PathService.seemsWhole(positions, before)).isEqualTo(drafted);
    }
}
