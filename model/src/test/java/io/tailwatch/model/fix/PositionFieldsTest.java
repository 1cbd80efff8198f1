package io.tailwatch.model.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.fix.PositionFields.Field;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionFieldsTest {
    @ParameterizedTest
    @CsvSource({"0, false", "5, true", "-1, true"})
    void dueNorthIsABearingUnlessTheVehicleIsKnownToRest(long speed, boolean isKept) {
        PositionFields fields = new PositionFields();
        fields.set(Field.BEARING, "bearing", 0L);
        fields.set(Field.SPEED, "speed", speed);
        assertThat(fields.bearing() == 0).isEqualTo(isKept);
    }
}
