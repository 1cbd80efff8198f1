package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdsTest {
    /** Stored positions and queries depend on this, so it can never change. SHA-256 of "abc" begins ba7816bf8f01cfea. */
    @Test
    void aTextIsItsHash() {
        assertThat(Ids.of("abc")).isEqualTo(0x7a7816bf8f01cfeaL);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7, 356938035643809L, Long.MAX_VALUE})
    void aPlainNumberIsItself(long number) {
        assertThat(Ids.of(Long.toString(number))).isEqualTo(number);
    }

    @Test
    void otherSpellingsOfANumberAreOtherIdsAndComeBackAsTheyWere() {
        List<String> texts = List.of(
                "7",
                "07",
                "+7",
                "-7",
                "7.0",
                " 7",
                "٧",
                "9223372036854775807",
                "9223372036854775808",
                "18446744073709551623");
        Names names = new Names();
        texts.forEach(names::note);
        assertThat(texts.stream().map(Ids::of).map(names::of)).containsExactlyElementsOf(texts);
    }
}
