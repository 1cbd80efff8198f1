package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WholeNumbersTest {
    @ParameterizedTest
    @CsvSource({
        "17,17",
        "17.0,17",
        "1e+05,100000",
        "1700.000,1700",
        "17.000000,17",
        "1.700000000000000000e+09,1700000000",
        "9223372036854775807.0,9223372036854775807"
    })
    void readsEveryFormThatHasAllItsDigits(String text, long value) {
        assertThat(WholeNumbers.parse(text)).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1.5",
                "17.000",
                "1.23457E+11",
                "1E+11",
                "17e3",
                "1.234567890123456768e+18",
                "1.0e999999999",
                "1.0e-999999999",
                "9223372036854775808.0"
            })
    void refusesFractionsAndWhatMayHaveLostDigits(String text) {
        assertThatThrownBy(() -> WholeNumbers.parse(text)).isInstanceOf(NumberFormatException.class);
    }
}
