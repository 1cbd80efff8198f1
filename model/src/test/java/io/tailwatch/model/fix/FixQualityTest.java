package io.tailwatch.model.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixQualityTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            valid,                    true,  false
            isValid,                  1,     0
            GPS_VALID,                A,     V
            location-valid,           '',    FALSE
            hasFix,                   yes,   no
            gnssFixOK,                1.0,   0.0
            fix_type,                 3D,    NO_FIX
            fix_quality,              2,     0
            invalid,                  false, true
            gps_status,               0,     V
            accuracy,                 500,   500.1
            accuracy,                 0,     -1
            accuracy,                 high,  Infinity
            accuracy,                 m,     2000 m
            accuracy,                 900mm, 2e3
            Accuracy (m),             NaN,   2000
            horizontalAccuracyMeters, 8,     65000
            gps_accuracy,             8,     1414
            acc,                      -2.5,  2000
            """)
    void ofTwoValuesOnlyTheOneThatDisownsTheFixIsAFault(String name, String good, String bad) {
        FixQuality quality = Objects.requireNonNull(FixQuality.named(name));

        assertThat(quality.fault(name, good)).isNull();
        assertThat(quality.fault(name, bad)).contains(name, bad);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "verticalAccuracy",
                "speed_accuracy",
                "accuracy_mm",
                "hAcc",
                "status",
                "ticket_valid",
                "valid_until",
                "fix_time"
            })
    void aFieldAboutSomethingElseSaysNothing(String name) {
        assertThat(FixQuality.named(name)).isNull();
    }
}
