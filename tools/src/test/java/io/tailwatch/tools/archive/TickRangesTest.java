package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TickRangesTest {
    @Test
    void agreesWithASetOfBits() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            BitSet bits = new BitSet();
            BitSet otherBits = new BitSet();
            TickRanges ticks = some(random, bits);
            TickRanges other = some(random, otherBits);
            BitSet both = (BitSet) bits.clone();
            both.and(otherBits);

            assertThat(ticks.runs()).isEqualTo(runsOf(bits));
            assertThat(ticks.within(other).runs()).isEqualTo(runsOf(both));
            bits.andNot(otherBits);
            assertThat(ticks.without(other).runs()).isEqualTo(runsOf(bits));
        }
    }

    private static TickRanges some(SplittableRandom random, BitSet same) {
        TickRanges ticks = new TickRanges();
        for (int i = random.nextInt(8); i > 0; i--) {
            int first = random.nextInt(40);
            int length = random.nextInt(10);
            ticks.add(first, first + length - 1L);
            same.set(first, first + length);
        }
        return ticks;
    }

    private static List<TickRanges.Run> runsOf(BitSet bits) {
        List<TickRanges.Run> runs = new ArrayList<>();
        for (int first = bits.nextSetBit(0); first >= 0; first = bits.nextSetBit(bits.nextClearBit(first))) {
            runs.add(new TickRanges.Run(first, bits.nextClearBit(first) - 1L));
        }
        return runs;
    }
}
