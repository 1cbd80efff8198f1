package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.PositionFields.Field;
import io.tailwatch.roads.city.CityGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionFieldsTest {
    @ParameterizedTest
    @CsvSource({"0, false", "5, true", "-1, true"})
    void dueNorthIsABearingUnlessTheVehicleIsKnownToRest(long speed, boolean isKept) {
        PositionFields fields = new PositionFields(CityGenerator.generate(100, 1));
        fields.set(Field.BEARING, 0L);
        fields.set(Field.SPEED, speed);
        assertThat(fields.fix().bearing() == 0).isEqualTo(isKept);
    }
}
