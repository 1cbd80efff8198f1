package io.tailwatch.tools.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.PositionBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WavesTest {
    /** Each record's edge and offset are its place in the tick. */
    private static PositionBatch tickOf(long[] vehicles) {
        int[] places = IntStream.range(0, vehicles.length).toArray();
        return new PositionBatch(7, vehicles, places, places);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "5, 2", "65537, 1", "200000, 3", "300000, 100000"})
    void noRecordCanOvertakeAnEarlierOneOfItsVehicle(int records, int fleet) {
        long[] vehicles = new SplittableRandom(1).longs(records, 0, fleet).toArray();
        Map<Long, Integer> latestPlace = new HashMap<>();
        int sent = 0;

        for (List<PositionBatch> wave : Waves.of(tickOf(vehicles))) {
            assertThat(wave.stream()
                            .flatMapToLong(
                                    batch -> Arrays.stream(batch.vehicles()).distinct()))
                    .doesNotHaveDuplicates();
            for (PositionBatch batch : wave) {
                assertThat(batch.tick()).isEqualTo(7);
                assertThat(batch.size()).isBetween(1, PositionBatch.MAX_SIZE);
                assertThat(batch.offsetsDm()).isEqualTo(batch.edgeIds());
                for (int i = 0; i < batch.size(); i++, sent++) {
                    long vehicle = batch.vehicles()[i];
                    int place = batch.edgeIds()[i];
                    assertThat(vehicle).isEqualTo(vehicles[place]);
                    assertThat(place).isGreaterThan(latestPlace.getOrDefault(vehicle, -1));
                    latestPlace.put(vehicle, place);
                }
            }
        }

        assertThat(sent).isEqualTo(records);
    }

    @Test
    void namesStayWithTheirVehicles() {
        PositionBatch.Builder tick = new PositionBatch.Builder(7);
        IntStream.range(0, 70_000).forEach(i -> tick.add("cab-" + i, i, 0));

        assertThat(Waves.of(tick.build()).getFirst())
                .hasSize(2)
                .allMatch(batch -> IntStream.range(0, batch.size())
                        .allMatch(i -> ("cab-" + batch.edgeIds()[i]).equals(batch.name(i))));
    }

    @Test
    void aFleetThatReportsOnceGoesInOneWaveOfNearlyFullBatches() {
        long[] vehicles = IntStream.range(0, 1_024_000).asLongStream().toArray();

        assertThat(Waves.of(tickOf(vehicles)))
                .singleElement()
                .satisfies(wave -> assertThat(wave).hasSize(16));
    }
}
