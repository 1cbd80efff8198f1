package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Names;
import io.tailwatch.model.Schedule;
import java.util.Map;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink whose user has chosen Connect's converter in place of the example's. */
class JsonConverterTest {
    @ParameterizedTest
    @ValueSource(strings = {"18446744073709551623", "7"})
    void aNumericIdIsRefusedWithItsCure(String number) {
        assertThatThrownBy(() -> deviceOf(number)).hasMessageContainingAll("64 bits", "ByteArrayConverter", "strings");
    }

    @Test
    void aQuotedOneKeepsEveryDigit() {
        assertThat(deviceOf("\"18446744073709551623\"")).isEqualTo("18446744073709551623");
        assertThat(deviceOf("\"9223372036854775807\"")).isEqualTo("9223372036854775807");
    }

    @Test
    void noSinkCanTellALargerOneFromItsLast64Bits() {
        try (var converter = new JsonConverter()) {
            converter.configure(Map.of("schemas.enable", "false"), false);
            assertThat(converter.toConnectData("positions", "{\"device\":18446744073709551623}".getBytes(UTF_8)))
                    .isEqualTo(converter.toConnectData("positions", "{\"device\":7}".getBytes(UTF_8)));
        }
    }

    private static String deviceOf(String number) {
        var settings = new Settings(
                PositionsSink.definition(),
                Map.of(Settings.SERVERS, "http://unused.invalid", Settings.BROKERS, "unused.invalid:9092"));
        try (var converter = new JsonConverter()) {
            converter.configure(Map.of("schemas.enable", "false"), false);
            byte[] json = "{\"device\":%s,\"time\":1,\"lat\":1,\"lon\":2}"
                    .formatted(number)
                    .getBytes(UTF_8);
            Object value = converter.toConnectData("positions", json).value();
            Position position = new PositionReader(settings)
                    .read(new SinkRecord("positions", 0, null, null, null, value, 0), Schedule.WALL);
            return Names.shown(position.vehicle(), position.name());
        }
    }
}
