package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Status;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RideEvidenceTest {
    private final RideEvidence evidence = new RideEvidence();
    private long tick;

    /** Each vehicle's lag is its id. */
    private void list(int ticks, Status status, long... vehicles) {
        int[] lags = Arrays.stream(vehicles).mapToInt(Math::toIntExact).toArray();
        for (int i = 0; i < ticks; i++) {
            evidence.add(new Result(7, tick++, status, 0, vehicles, new long[lags.length], new int[lags.length], lags));
        }
    }

    @Test
    void theLongestListedComesFirstThoughItLeftTheListForAWhile() {
        list(10, Status.EXACT, 1, 25);
        list(5, Status.EXACT, 1);
        list(6, Status.EXACT, 4, 3, 25);

        assertThat(evidence.longestFirst())
                .containsExactly(
                        new Sighting(25, 16, 0, 20, true, OptionalInt.of(25), 0, 0, false, true),
                        new Sighting(1, 15, 0, 14, false, OptionalInt.empty(), 0, 0, false, true),
                        new Sighting(4, 6, 15, 20, true, OptionalInt.of(4), 0, 0, false, true),
                        new Sighting(3, 6, 15, 20, true, OptionalInt.of(3), 0, 0, false, true));
    }

    @Test
    void aSightingKeepsItsNameAndAnotherNameWithItsNumberStartsAnew() {
        for (String name : new String[] {"first", "first", null}) {
            listNamed(name);
        }
        assertThat(evidence.longestFirst())
                .map(Sighting::vehicleName, Sighting::ticksListed)
                .containsExactly(tuple("first", 3L));
        listNamed("second");
        assertThat(evidence.longestFirst())
                .map(Sighting::vehicleName, Sighting::ticksListed)
                .containsExactly(tuple("second", 1L));
    }

    private void listNamed(@Nullable String name) {
        evidence.add(new Result(7, tick++, Status.EXACT, 0, new long[] {1L << 62}, new long[1], new int[1])
                .named(new ResultNames(null, null, new String[] {name})));
    }

    @Test
    void staleAndRepeatedTicksCountNeitherWay() {
        list(3, Status.EXACT, 1, 2);
        List<Sighting> before = evidence.longestFirst();
        tick--;
        list(1, Status.EXACT, 1, 2);
        assertThat(evidence.longestFirst()).isEqualTo(before);
        list(200, Status.INCOMPLETE, 2, 3);
        list(200, Status.LATE, 2, 3);
        assertThat(evidence.longestFirst())
                .allMatch(Sighting::isLeastCount)
                .usingRecursiveComparison()
                .ignoringFields("isLeastCount")
                .isEqualTo(before);

        list(119, Status.EXACT, 2);
        assertThat(evidence.longestFirst()).map(Sighting::vehicle).containsExactly(2L, 1L);
        list(200, Status.NO_PATH);
        assertThat(evidence.longestFirst()).map(Sighting::vehicle).containsExactly(2L, 1L);
        list(1, Status.EXACT);
        assertThat(evidence.longestFirst()).map(Sighting::vehicle).containsExactly(2L);
    }

    /** A staircase of 300 m steps at 10 m/s, with 3 m of noise and some wild fixes. The last one crosses the date line. */
    @ParameterizedTest
    @CsvSource({"1, 0, 0", "3, 60, 20", "1, -17, 179.995"})
    void countsTheRidersMetresAndTurnsSinceEachWasFirstListed(int period, double lat, double lon) {
        Random noise = new Random(period);
        double north = 0;
        double east = 0;
        while (tick < 300) {
            north += tick / 30 % 2 == 0 ? 10 : 0;
            east += tick / 30 % 2 == 0 ? 0 : 10;
            if (tick % period == 0) {
                riderAt(
                        lat,
                        lon,
                        north + 3 * noise.nextGaussian(),
                        east + (tick % 50 == 18 ? 300 : 3 * noise.nextGaussian()));
            }
            list(1, Status.EXACT, tick < 195 ? new long[] {1} : new long[] {1, 2});
        }

        List<Sighting> seen = evidence.longestFirst();
        assertThat(seen).map(Sighting::turns).containsExactly(9, 3);
        assertThat(seen.get(0).metres()).isCloseTo(3000, withinPercentage(10));
        assertThat(seen.get(1).metres()).isCloseTo(1050, withinPercentage(10));
    }

    @Test
    void neitherAStaleFirstFixNorStandingAddsAnything() {
        Random noise = new Random(1);
        while (tick < 600) {
            riderAt(10, 20, (tick < 20 ? 5000 : 0) + 8 * noise.nextGaussian(), 8 * noise.nextGaussian());
            list(1, Status.EXACT, 1);
        }
        assertThat(evidence.longestFirst())
                .containsExactly(new Sighting(1, 600, 0, 599, true, OptionalInt.of(1), 0, 0, false, true));
        assertThatThrownBy(() -> evidence.riderAt(tick, Double.NaN, 0)).hasMessageContaining("latitude");
    }

    /** Vehicle 2 is first listed just before the tunnel's end, and 3 just after. The faster pace is that of 5 s ticks. */
    @ParameterizedTest
    @CsvSource({"25", "-25", "125"})
    void aTunnelCountsForThoseThatWereListedThroughItAsALeastValue(int metresATick) {
        while (tick <= 60) {
            if (tick < 10 || tick >= 35) {
                riderAt(10, 20, (double) (metresATick * tick), 0);
            }
            list(1, Status.EXACT, Arrays.copyOf(new long[] {1, 2, 3}, tick < 34 ? 1 : tick < 35 ? 2 : 3));
        }

        List<Sighting> seen = evidence.longestFirst();
        double pace = Math.abs(metresATick);
        assertThat(seen.get(0).metres()).isCloseTo(60 * pace, withinPercentage(1));
        assertThat(seen.subList(1, 3))
                .allSatisfy(later -> assertThat(later.metres()).isCloseTo(25 * pace, withinPercentage(1)));
        assertThat(seen).map(Sighting::isLeastRoute).containsExactly(true, true, false);
    }

    /** The rider turns at tick 30. Vehicle v is first listed at tick v. */
    @Test
    void nothingFromBeforeAListingCounts() {
        while (tick <= 60) {
            riderAt(10, 20, 10.5 * (double) Math.min(tick, 30), 10.5 * (double) Math.max(0, tick - 30));
            list(1, Status.EXACT, LongStream.rangeClosed(0, Math.min(tick, 45)).toArray());
        }

        assertThat(evidence.longestFirst()).hasSize(46).allSatisfy(seen -> {
            assertThat(seen.turns()).isBetween(seen.vehicle() <= 20 ? 1 : 0, seen.vehicle() < 30 ? 1 : 0);
            assertThat(seen.metres()).isLessThan(10.5 * (double) (60 - seen.vehicle()) + 1);
        });
    }

    @Test
    void aCountThatAStaleResultMayHaveShortenedIsALeastValue() {
        list(3, Status.EXACT, 1);
        list(1, Status.LATE, 1, 2);
        list(119, Status.EXACT, 1);
        list(1, Status.EXACT, 1, 2);
        list(1, Status.EXACT, 1, 2, 3);
        assertThat(evidence.longestFirst()).map(Sighting::isLeastCount).containsExactly(true, true, false);
    }

    @Test
    void soIsOneWhoseFirstResultsWereStale() {
        list(18, Status.LATE, 1);
        list(7, Status.EXACT, 1);

        assertThat(evidence.longestFirst()).map(Sighting::isLeastCount).containsExactly(true);
    }

    private void riderAt(double lat, double lon, double north, double east) {
        double degreesEast = east / 111_195 / Math.cos(Math.toRadians(lat));
        evidence.riderAt(tick, lat + north / 111_195, Math.IEEEremainder(lon + degreesEast, 360));
    }
}
