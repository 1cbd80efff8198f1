package io.tailwatch.roads.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.Components;
import io.tailwatch.roads.RoadGraph;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountryGeneratorTest {
    @Test
    void makesAConnectedCountryOfTheSizeAsked() {
        for (int size : new int[] {CountryGenerator.MIN_INTERSECTIONS, 7777}) {
            for (long seed = 0; seed < 10; seed++) {
                RoadGraph country = CountryGenerator.generate(size, seed);
                assertThat(country.nodeCount()).isEqualTo(size);
                assertThat(new Components(country).count()).isOne();
                assertThat(new Cities(country).count()).isGreaterThan(1);
                assertThat(IntStream.range(0, country.edgeCount()))
                        .allMatch(edge -> country.lengthDm(edge) >= 10 * country.straightMetres(edge) - 1);
            }
        }
        assertThatThrownBy(() -> CountryGenerator.generate(2999, 1)).isInstanceOf(BadInputException.class);
    }

    @Test
    void dependsOnTheSeedAlone() {
        assertThat(lengths(CountryGenerator.generate(5000, 1)))
                .isEqualTo(lengths(CountryGenerator.generate(5000, 1)))
                .isNotEqualTo(lengths(CountryGenerator.generate(5000, 2)));
    }

    @Test
    void aDozenCitiesThatDifferTwentyFiveFoldAreFoundFromTheGraphAlone() {
        for (long seed = 0; seed < 4; seed++) {
            RoadGraph country = CountryGenerator.generate(20_000, seed);
            Cities cities = new Cities(country);
            assertThat(cities.count()).isBetween(11, 13);
            assertThat((double) cities.size(0) / cities.size(cities.count() - 1))
                    .isBetween(24.0, 26.0);
            assertThat(IntStream.range(0, cities.count()).map(cities::size).sum())
                    .isBetween(19_900, 19_950);
            assertThat(IntStream.range(0, cities.count())).allMatch(city -> cities.ofNode(cities.centre(city)) == city);
            assertThat(IntStream.range(0, country.edgeCount())
                            .filter(edge -> cities.ofEdge(edge) == Cities.NONE)
                            .mapToLong(country::lengthDm)
                            .sum())
                    .isGreaterThan(2_000_000);
        }
    }

    @Test
    void aCityIsOneWithItsBayAndItsCountryRoads() {
        RoadGraph city = CountryRoads.around(CityGenerator.generate(20_000, 1), 4, 1);
        Cities cities = new Cities(city);
        assertThat(cities.count()).isOne();
        assertThat(cities.size(0)).isEqualTo(city.nodeCount());
    }

    private static int[] lengths(RoadGraph graph) {
        return IntStream.range(0, graph.edgeCount()).map(graph::lengthDm).toArray();
    }
}
