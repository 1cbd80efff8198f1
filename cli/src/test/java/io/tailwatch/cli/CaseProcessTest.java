package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaseProcessTest {
    @ParameterizedTest
    @CsvSource({"1024, 614", "4096, 2458", "4096, 3200", "65536, 39322", "65536, 1024"})
    void aCaseFitsBesideTheArchivesFullHeap(long memoryMb, long archiveMb) {
        long caseMb = CaseProcess.heapBytes((double) (memoryMb << 20), archiveMb << 20) >> 20;

        assertThat(caseMb).isBetween(memoryMb / 16, Math.min(memoryMb / 2, memoryMb - archiveMb - 256));
    }
}
