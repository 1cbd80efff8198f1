package io.tailwatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PhonesTest {
    private static final RoadGraph CITY = CityGenerator.generate(20_000, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void phonesUploadEveryOneToFiveSecondsAndArriveLate(boolean overlap) {
        Traffic traffic = new Traffic(CITY, Scenario.STEADY, 500, 10, 1);
        Phones phones = new Phones(1000, overlap, 1);
        Map<Long, Phones.Upload> last = new HashMap<>();
        List<Long> delays = new ArrayList<>();
        int overtakings = 0;
        for (long tick = 0; tick < 200; tick++) {
            PositionBatch batch = traffic.next(tick);
            for (Phones.Upload upload : phones.uploads(batch)) {
                assertThat(upload.madeMillis() / 1000).isEqualTo(tick);
                delays.add(upload.arrivalMillis() - upload.madeMillis());
                Phones.Upload before = last.put(batch.vehicles()[upload.index()], upload);
                if (before != null) {
                    assertThat(upload.madeMillis() - before.madeMillis()).isBetween(1000L, 5000L);
                    overtakings += upload.arrivalMillis() < before.arrivalMillis() ? 1 : 0;
                }
            }
        }
        delays.sort(null);
        assertThat(delays.getFirst()).isBetween(200L, 210L);
        assertThat(delays.get(delays.size() / 2)).isBetween(950L, 1050L);
        assertThat(delays.getLast()).isBetween(4900L, 5000L);
        assertThat(overtakings > 0).isEqualTo(overlap);
    }

    @Test
    void aReceiverIsAboutTenMetresOff() {
        PositionBatch batch = new Traffic(CITY, Scenario.STEADY, 5000, 10, 1).next(7);
        Receivers receivers = new Receivers(CITY);

        double[] errors = IntStream.range(0, batch.size())
                .mapToDouble(i -> {
                    Fix fix = receivers.fixOf(batch, i);
                    long point = CITY.point(batch.edgeIds()[i], batch.offsetsDm()[i]);
                    return Earth.metres(fix.lat(), fix.lon(), CITY.pointLat(point), CITY.pointLon(point));
                })
                .toArray();

        assertThat(Arrays.stream(errors).average().orElseThrow()).isBetween(8.0, 11.0);
        assertThat(Arrays.stream(errors).max().orElseThrow()).isLessThan(35);
    }

    @Test
    void driversOnShortRoutesGetAsFarAsTheyDrive() {
        assertThat(shareOfStraightMinutes(Scenario.SHORT_ROUTES))
                .isGreaterThan(0.6)
                .isGreaterThan(shareOfStraightMinutes(Scenario.TAILS));
    }

    /** Of the riders, those whose way over 90 ticks has no detour. */
    private static double shareOfStraightMinutes(Scenario scenario) {
        Traffic traffic = new Traffic(CITY, scenario, 200, 100, 1);
        Map<Long, List<Long>> ways = new HashMap<>();
        for (long tick = 0; tick < 90; tick++) {
            PositionBatch batch = traffic.next(tick);
            for (int i = 0; i < batch.size(); i++) {
                ways.computeIfAbsent(batch.vehicles()[i], _ -> new ArrayList<>())
                        .add(CITY.point(batch.edgeIds()[i], batch.offsetsDm()[i]));
            }
        }
        return LongStream.of(traffic.riders())
                        .filter(rider -> isShortest(ways.get(rider)))
                        .count()
                / 100.0;
    }

    /** Whether each place is at least as far from the start as the one before. */
    private static boolean isShortest(List<Long> way) {
        long[] distances = new ShortestPaths(CITY, CITY.from(Point.edge(way.getFirst()))).distancesDm();
        long[] along = way.stream()
                .filter(point -> Point.edge(point) != Point.edge(way.getFirst()))
                .mapToLong(point -> {
                    int edge = Point.edge(point);
                    return Math.min(
                            distances[CITY.from(edge)] + Point.offset(point),
                            distances[CITY.to(edge)] + CITY.lengthDm(edge) - Point.offset(point));
                })
                .toArray();
        return IntStream.range(1, along.length).allMatch(i -> along[i] >= along[i - 1]);
    }
}
