package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BytesTest {
    @Test
    void aCopyOfAnyLengthTouchesOnlyItsRange() {
        for (int length = 0; length < 100; length++) {
            for (int margin = 0; margin < 10; margin++) {
                byte[] source = new byte[length + 2 * margin];
                new SplittableRandom(length).nextBytes(source);
                byte[] expected = new byte[3 + length + margin];
                byte[] target = expected.clone();
                System.arraycopy(source, margin, expected, 3, length);

                Bytes.copy(source, margin, target, 3, length);

                assertThat(target).isEqualTo(expected);
            }
        }
    }
}
