package io.tailwatch.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetresTest {
    @ParameterizedTest
    @CsvSource({
        "12.3,123",
        "12,120",
        "0.05,1",
        "0.25,3",
        "1.15,12",
        "0.049999999999999999999,0",
        "1e2,1000",
        ".5,5",
        "-1.5,-15",
        "-0.05,-1",
        "+2.5,25",
        "1e-999999999,0",
        "0e999999999,0",
        "214748364.7,2147483647"
    })
    void roundsHalfUpExactly(String metres, long decimetres) {
        assertThat(Metres.toDecimetres(metres)).isEqualTo(decimetres);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "NaN", "1,5", "1..5", "1.x", "12 m", "1e999999999", "999999999999999999999.9"})
    void refusesWhatIsNotAUsableNumber(String metres) {
        assertThatThrownBy(() -> Metres.toDecimetres(metres)).isInstanceOf(NumberFormatException.class);
    }

    @Test
    void readsWhatItFormats() {
        assertThat(Metres.format(-5)).isEqualTo("-0.5");
        for (long decimetres = -120; decimetres <= 120; decimetres++) {
            assertThat(Metres.toDecimetres(Metres.format(decimetres))).isEqualTo(decimetres);
        }
    }

    @Test
    void plainDecimalsRoundAsBigDecimalDoes() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 10_000; i++) {
            String metres = BigDecimal.valueOf(random.nextLong(1L << random.nextInt(1, 56)), random.nextInt(5))
                    .toPlainString();
            assertThat(Metres.toDecimetres(metres)).as(metres).isEqualTo(Metres.toDecimetres(new BigDecimal(metres)));
        }
    }
}
