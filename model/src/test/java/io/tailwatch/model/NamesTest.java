package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesTest {
    @Test
    void aPlainNumberIsItself() {
        assertThat(Names.number("0")).isZero();
        assertThat(Names.number("9223372036854775807")).isEqualTo(Long.MAX_VALUE);
        assertThat(Names.nameOf("17")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"007", "-5", "5.0", " 5", "9223372036854775808", "٣", "trip-1"})
    void anyOtherTextIsAName(String text) {
        assertThat(Names.nameOf(text)).isEqualTo(text);
        assertThat(Names.mayHaveName(Names.number(text))).isTrue();
    }

    @Test
    void namesWithOneNumberDifferInTheirFingerprints() {
        Names.Hash first = Names.hash("car-267c7e1e79f07fb8");
        Names.Hash second = Names.hash("car-0f46e1f83baedb39");

        assertThat(List.of(first.number(), second.number())).containsOnly(5258688555394063239L);
        assertThat(first.fingerprint()).isNotEqualTo(second.fingerprint());
    }

    @Test
    void theLimitCountsCharactersAndNotTheirHalves() {
        assertThat(Names.number("🚕".repeat(256))).isPositive();
        assertThatThrownBy(() -> Names.hash("a".repeat(257))).hasMessageContaining("at most 256");
    }

    @Test
    void textThatUtf8CannotHoldIsRefused() {
        assertThatThrownBy(() -> Names.hash("car\ud83d")).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> Names.number("")).hasMessageContaining("empty");
    }

    @Test
    void aBatchKeepsEachNameWithItsPosition() {
        var numeric = new PositionBatch(3, new long[] {1}, new int[1], new int[1]);
        var mixed = new PositionBatch.Builder(3);
        for (int i = 0; i < 40; i++) {
            mixed.add(i == 20 ? "van" : Integer.toString(i), i, 0);
        }

        PositionBatch joined = PositionBatch.join(3, List.of(numeric, mixed.build()));

        assertThat(joined.select(new int[] {0, 21, 40}).names()).containsExactly(null, "van", null);
        assertThat(joined.slice(21, 22).vehicles()).containsExactly(Names.number("van"));
        assertThat(numeric.slice(0, 1).hasNames()).isFalse();
    }
}
