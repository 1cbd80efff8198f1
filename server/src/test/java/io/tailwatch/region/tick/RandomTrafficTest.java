package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.batch.Save;
import io.tailwatch.model.Names;
import io.tailwatch.roads.city.CityGenerator;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RandomTrafficTest {
    private final List<Save> requests = new RandomTraffic(CityGenerator.generate(3000, 1), 400, 1).report(0);

    @Test
    void halfOfTheRequestsHaveNamesThatAGatewayWouldTake() {
        List<Save> named =
                requests.stream().filter(request -> !request.names().isEmpty()).toList();
        assertThat(named).hasSize(requests.size() / 2);
        for (Save request : named) {
            for (int i = 0; i < request.count(); i++) {
                assertThat(Names.number(Objects.requireNonNull(request.names().name(i))))
                        .isEqualTo(request.vehicles()[i]);
            }
        }
    }

    @Test
    void noVehicleReportsTwice() {
        assertThat(requests.stream().flatMapToLong(request -> Arrays.stream(request.vehicles())))
                .hasSizeGreaterThan(350)
                .doesNotHaveDuplicates();
    }
}
