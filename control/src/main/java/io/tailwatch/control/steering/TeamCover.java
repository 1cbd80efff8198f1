package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Team;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Which teams find every result, and so <em>cover</em> the others. The control leader, a server that stops and one that returns each judge that
 * by the same news. See journal/covered-teams.md.
 *
 * @param closed the newest tick that has closed
 */
public record TeamCover(ClusterState state, Liveness liveness, long closed) {
    /** The newest tick may be under way, and the news of the one before on its way. */
    private static final int NEWS_TICKS = 2;

    /** Whether a team that has no use for the server finds every result. */
    public boolean covers(int server) {
        return state.teams().staying().stream().anyMatch(team -> !team.uses(server, closed) && keepsUp(team));
    }

    /** Whether the server's own team could cover the others. */
    public boolean isInASteadyTeam(int server) {
        return state.teams().staying().stream().anyMatch(team -> team.uses(server, closed) && isSteady(team));
    }

    boolean covers(Team team) {
        return state.teams().staying().stream().anyMatch(other -> other.id() != team.id() && keepsUp(other));
    }

    /** One tick that it has missed changes nothing, as a late seal is every team's. */
    boolean keepsUp(Team team) {
        return isWellAnd(team, searched -> searched.allTick() >= closed - NEWS_TICKS - 1);
    }

    boolean isSteady(Team team) {
        return isWellAnd(
                team,
                searched -> searched.allTick() >= closed - NEWS_TICKS
                        && searched.allTicksInARow() >= Searched.STEADY_TICKS);
    }

    private boolean isWellAnd(Team team, Predicate<Searched> test) {
        return team.hasBegunBy(closed - NEWS_TICKS)
                && Arrays.stream(team.planFor(closed - NEWS_TICKS).map().servers())
                        .allMatch(server -> test.test(Searched.of(liveness, server)))
                && team.plansFrom(closed)
                        .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                        .allMatch(server -> Drain.accepts(liveness, server, Drain.Work.REGION));
    }
}
