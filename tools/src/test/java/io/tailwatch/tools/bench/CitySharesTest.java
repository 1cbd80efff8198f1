package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.roads.city.CountryGenerator;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.WrongPlace;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CitySharesTest {
    private static final long FIRST = 100;
    private static final RoadGraph GRAPH = CountryGenerator.generate(4000, 1);
    private static final Cities CITIES = new Cities(GRAPH);

    private static QueryPlan plan(Scenario scenario, int surge, int surgeCity) {
        Workload workload = new Workload(
                scenario,
                WrongPlace.of(1),
                1,
                2000,
                500,
                10,
                2,
                10,
                100,
                100,
                0,
                0,
                surge,
                surgeCity,
                false,
                0,
                BenchPart.WHOLE,
                Measure.SAME_TICK,
                false,
                Reports.EDGES);
        return new QueryPlan(workload, workload.newTraffic(GRAPH), FIRST);
    }

    private static Stream<Query> standing(QueryPlan plan, long tick) {
        return plan.queries().stream().filter(query -> query.fromTick() <= tick && tick <= query.untilTick());
    }

    @Test
    void staleAndMissingResultsCountAgainstTheirOwnCityButNotInTheWarmUp() {
        QueryPlan plan = plan(Scenario.COUNTRY_NIGHT, 0, Workload.ANY_CITY);
        CityShares shares = new CityShares(plan, GRAPH, CITIES);
        for (long next = FIRST; next <= plan.lastTick(); next++) {
            long tick = next;
            List<Result> results = standing(plan, tick)
                    .filter(query -> tick != 105 || plan.cityOf(query.id()) != 1)
                    .map(query -> tick == FIRST || (tick == 104 && plan.cityOf(query.id()) == 1)
                            ? Result.incomplete(query.id(), tick)
                            : Result.noPath(query.id(), tick))
                    .toList();
            shares.received(new FeedEvent(tick, 0, results));
        }

        List<String> lines = shares.lines();
        assertThat(lines).hasSize(CITIES.count() + 2);
        assertThat(lines.getFirst()).matches("Worst city +80.0000% on time, in city 2 of " + CITIES.count());
        assertThat(lines.get(1)).matches("City 1 +100.0000% of .*");
        assertThat(lines.get(2)).matches("City 2 +80.0000% of .*");
        assertThat(lines.getLast()).matches("Between cities +100.0000% of .*");
    }

    @Test
    void aSurgeCityAloneDoublesThatCitysQueriesInTheMiddleThird() {
        QueryPlan plan = plan(Scenario.COUNTRY_DAY, 0, 2);
        for (long tick = FIRST; tick <= plan.lastTick(); tick++) {
            boolean surges = tick >= plan.firstSurgeTick() && tick <= plan.lastSurgeTick();
            List<Long> doubled = standing(plan, tick)
                    .filter(query -> surges && !plan.isOfSurge(query.id()) && plan.cityOf(query.id()) == 1)
                    .map(Query::rider)
                    .toList();
            assertThat(doubled.isEmpty()).isNotEqualTo(surges);
            assertThat(standing(plan, tick)
                            .filter(query -> plan.isOfSurge(query.id()))
                            .map(Query::rider))
                    .containsExactlyInAnyOrderElementsOf(doubled);
        }
    }

    @Test
    void aSurgeOfAnySizeKeepsToItsCityInAnyScenario() {
        QueryPlan plan = plan(Scenario.EVERYDAY, 300, 1);
        assertThat(plan.queries().stream().filter(query -> plan.isOfSurge(query.id())))
                .hasSize(300)
                .allMatch(query -> plan.cityOf(query.id()) == 0);
        assertThatThrownBy(() -> plan(Scenario.EVERYDAY, 300, CITIES.count() + 1))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--surge-city");
    }
}
