package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsOfTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1767225600.25",
                "1767225600250",
                "1767225600250000",
                "1767225600250000000",
                "1.76722560025e+18",
                "2026-01-01T00:00:00.25Z",
                "2026-01-01 01:00:00.250+01:00"
            })
    void everyFormOfOneTimeIsThatTime(String text) {
        assertThat(AsOf.format(AsOf.parse(text))).isEqualTo("2026-01-01T00:00:00.250Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-5", "NaN", "1e99", "99999999999", "2026-01-01T00:00:00", "1969-12-31T23:59:59Z"})
    void whatIsNoTimeIsRefused(String text) {
        assertThatThrownBy(() -> AsOf.parse(text)).isInstanceOf(BadInputException.class);
    }
}
