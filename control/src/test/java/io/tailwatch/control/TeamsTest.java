package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.Json;
import io.tailwatch.paths.map.RegionMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TeamsTest {
    private Teams teams = new Teams(List.of());

    private void plan(int team, long fromTick, boolean recovery, int... servers) {
        boolean founds = !teams.plans().isEmpty() && team == teams.unusedId();
        var plan = new MapPlan(fromTick, RegionMap.even(teams.nextNumber(), servers), team, founds, null);
        teams = teams.planning(plan, recovery, fromTick - 2);
    }

    private long mapOf(int server, long tick) {
        return teams.planOf(server, tick).orElseThrow().map().number();
    }

    @BeforeEach
    void split() {
        plan(0, 0, true, 0, 1, 2, 3, 4);
        plan(0, 10, false, 0, 1, 2);
        plan(1, 20, false, 3, 4);
    }

    @Test
    void aFreedServerFollowsTheFirstTeamUntilItsOwnBegins() {
        assertThat(List.of(mapOf(3, 9), mapOf(3, 19), mapOf(3, 20), mapOf(0, 20)))
                .containsExactly(1L, 2L, 3L, 2L);
        assertThat(teams.serversAt(19)).containsExactly(List.of(0, 1, 2));
        assertThat(teams.serversAt(20)).containsExactly(List.of(0, 1, 2), List.of(3, 4));
    }

    @Test
    void aRecoveryReplacesOnlyItsTeamsMapsAndStandsForEarlierTicks() {
        plan(1, 30, true, 3);
        assertThat(teams.hasDropped(3)).isTrue();
        assertThat(teams.hasDropped(2)).isFalse();
        assertThat(List.of(mapOf(3, 29), mapOf(4, 29), mapOf(0, 30))).containsExactly(4L, 2L, 2L);
    }

    @Test
    void aTeamEndsWhenAnotherTakesOneOfItsServers() {
        plan(0, 30, false, 0, 1, 2, 3);
        assertThat(teams.serversAt(29)).hasSize(2);
        assertThat(teams.serversAt(30)).containsExactly(List.of(0, 1, 2, 3));
    }

    @Test
    void anyTeamMayEndButTheLastThatHasBegun() {
        assertThat(teams.ending(0, 19)).isEqualTo(teams);
        teams = teams.ending(0, 30).ending(0, 40).ending(1, 30);
        assertThat(teams.serversAt(30)).containsExactly(List.of(3, 4));
        assertThat(mapOf(0, 30)).isEqualTo(3);
    }

    @Test
    void anEndedTeamsNumbersAreNotUsedAgainAndItsCutsAreForgotten() {
        teams = teams.ending(1, 30);
        assertThat(teams.planning(new MapPlan(40, RegionMap.even(3, new int[] {0})), false, 38))
                .isEqualTo(teams);
        plan(0, 40, false, 0, 1, 2, 3);
        assertThat(teams.plans()).map(plan -> plan.map().number()).containsExactly(1L, 2L, 4L);
    }

    @Test
    void plansSurviveACheckpoint() {
        teams = teams.ending(1, 30);
        assertThat(Json.read(Json.write(teams), Teams.class)).isEqualTo(teams);
    }
}
