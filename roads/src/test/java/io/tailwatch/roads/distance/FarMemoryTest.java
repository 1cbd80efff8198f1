package io.tailwatch.roads.distance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No graph in a test has names as long as a large map's. */
class FarMemoryTest {
    @ParameterizedTest
    @ValueSource(ints = {10, 18, 19, 26})
    void givesNoOtherPairsDistanceAndNoneCutShort(int nameBits) {
        for (int name : new int[] {0, (1 << nameBits) - 1}) {
            FarMemory memory = new FarMemory(1 << nameBits);
            assertThat(memory.get(name, name)).isNegative();
            memory.put(name, name, 7);
            assertThat(memory.get(name, name)).isEqualTo(7);
            for (int bit = 0; bit < nameBits; bit++) {
                assertThat(memory.get(name ^ (1 << bit), name)).isNegative();
                assertThat(memory.get(name, name ^ (1 << bit))).isNegative();
            }
            for (int bits = 0; bits < 60; bits++) {
                long distance = (1L << bits) - 1;
                memory.put(name, 1 + bits, distance);
                assertThat(Math.max(-1, memory.get(name, 1 + bits))).isIn(-1L, distance);
            }
        }
    }
}
