package io.tailwatch.control.steering;

import io.tailwatch.control.Team;
import io.tailwatch.transport.Drain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which teams keep their maps and wait for a server, while another team covers them. A team does if the server is being restarted,
 * or if the rest would be too few. Any move would take CPU time from the shards, or a server from the one team that results depend on.
 */
final class TeamWaits {
    /** Over a restart, with its catching up. The cluster has one team's safety meanwhile. */
    static final int LONGEST_TICKS = 60;

    private final Fitness fitness;
    private final TeamRule rule;

    /** By a team's servers, so that a team which has changed starts afresh. */
    private final Map<List<Integer>, Long> sinceTick = new HashMap<>();

    TeamWaits(Fitness fitness, TeamRule rule) {
        this.fitness = fitness;
        this.rule = rule;
    }

    /** A wait lasts until the team is steady again, or the balancer would take a server that is catching up for a slow one. */
    List<Team> review(TeamCover cover) {
        List<Team> teams = cover.state().teams().staying();
        sinceTick
                .keySet()
                .retainAll(teams.stream()
                        .filter(team -> !cover.isSteady(team))
                        .map(Team::servers)
                        .toList());
        return teams.stream()
                .filter(team -> rule.wanted() >= teams.size() && waits(cover, team))
                .toList();
    }

    private boolean waits(TeamCover cover, Team team) {
        if (!team.hasBegunBy(cover.closed())
                || !cover.covers(team)
                || team.servers().stream().anyMatch(cover.state().membership().retiring()::contains)) {
            return false;
        }
        if (hasCause(cover, team)) {
            sinceTick.putIfAbsent(team.servers(), cover.closed());
        }
        Long since = sinceTick.get(team.servers());
        return since != null && cover.closed() - since < LONGEST_TICKS;
    }

    private boolean hasCause(TeamCover cover, Team team) {
        List<Integer> away = team.servers().stream()
                .filter(server -> !fitness.stays(cover.state(), server, Fitness.COVERED_INHERIT_AFTER))
                .toList();
        return !away.isEmpty()
                && away.size() < team.servers().size()
                && (away.stream().allMatch(server -> Drain.of(cover.liveness(), server).cause() == Drain.Cause.STOPPING)
                        || !rule.hasTimeOn(cover.state(), team.servers().size() - away.size()));
    }
}
