package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IsoTimesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-09T06:48:53Z                     | 53
            2027-01-09t06:48:53z                     | 53
            2027-01-09T06:48:53+0000                 | 53
            2027-01-09T06:48:53.250+0000             | 53.25
            2027-01-09T12:18:53+05:30                | 53
            2027-01-09T03:18:53-0330                 | 53
            2027-01-09 08:48:53.5+02                 | 53.5
            2027-01-09 07:48:53 +0100                | 53
            2027-01-09 06:48:53 UTC                  | 53
            2027-01-09 07:48:53 +0100 CET            | 53
            20270109T064853Z                         | 53
            20270109T064853+0000                     | 53
            2027-01-09T06:48:53,250000000+00:00      | 53.25
            2027-01-09T06:48:53.123456789999Z        | 53.123456789
            2027-01-09T07:48:53+01:00[Europe/Paris]  | 53
            2027-01-09T06:48:53Z[UTC]                | 53
            2027-01-09T06:48Z                        | 00
            """)
    void readsTheUsualForms(String text, String seconds) {
        assertThat(IsoTimes.parse(text)).contains(Instant.parse("2027-01-09T06:48:" + seconds + "Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1799480000",
                "2027-01-09",
                "2027-01-09T06:48:53",
                "2027-02-30T06:48:53Z",
                "2027-01-09T06:48.5Z",
                "2027-01-09T06:48:53+01:00Z",
                "2027-01-09T06:48:53+25:00",
                "2027-01-09T06:48:53+19:00",
                "2027-01-09 06:48:53 CET",
                "06:48:53Z"
            })
    void guessesNothing(String text) {
        assertThat(IsoTimes.parse(text)).isEmpty();
    }
}
