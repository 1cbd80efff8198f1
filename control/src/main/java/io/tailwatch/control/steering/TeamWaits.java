package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Team;
import io.tailwatch.transport.Drain;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which teams keep their maps and wait for a server, while another team covers them. A team does if the server is being restarted,
 * or if the rest would be too few. Any move would take CPU time from the shards, or a server from the one team that results depend on.
 */
final class TeamWaits {
    /** @param settled whether it has more than the hope of cover to go by */
    private record Wait(long sinceTick, boolean settled) {}

    /** Over a restart, with its catching up. The cluster has one team's safety meanwhile. */
    static final int LONGEST_TICKS = 60;

    /** A server that is stopping goes on working, and this leaves it the time for a move if no cover comes. */
    static final int TICKS_FOR_COVER = 6;

    /** A team with a region that has not found its share for so long is still starting, or stuck. */
    private static final int SOUND_TICKS = 5;

    private final Fitness fitness;
    private final TeamRule rule;

    /** By a team's servers, so that a team which has changed starts afresh. */
    private final Map<List<Integer>, Wait> waits = new HashMap<>();

    TeamWaits(Fitness fitness, TeamRule rule) {
        this.fitness = fitness;
        this.rule = rule;
    }

    /** A wait lasts until the team is steady again, or the balancer would take a server that is catching up for a slow one. */
    List<Team> review(TeamCover cover) {
        List<Team> teams = cover.state().teams().staying();
        waits.keySet()
                .retainAll(teams.stream()
                        .filter(team -> !cover.isSteady(team))
                        .map(Team::servers)
                        .toList());
        return teams.stream()
                .filter(team -> teams.size() > 1 && rule.wanted() >= teams.size() && waits(cover, team))
                .toList();
    }

    private boolean waits(TeamCover cover, Team team) {
        ClusterState state = cover.state();
        if (!team.hasBegunBy(cover.closed())
                || team.servers().stream().anyMatch(state.membership().retiring()::contains)) {
            return false;
        }
        List<Integer> away = team.servers().stream()
                .filter(server -> !fitness.stays(state, server, patience(cover, team)))
                .toList();
        int left = team.servers().size() - away.size();
        boolean restarts = away.stream()
                .allMatch(server -> Drain.of(cover.liveness(), server).cause() == Drain.Cause.STOPPING);
        if (!away.isEmpty() && left > 0) {
            boolean tooFew = !rule.hasTimeOn(state, left);
            if (restarts || tooFew) {
                waits.merge(
                        team.servers(),
                        new Wait(cover.closed(), tooFew || cover.covers(team)),
                        (first, now) -> new Wait(first.sinceTick, first.settled || now.settled));
            }
        }
        Wait wait = waits.get(team.servers());
        if (wait == null) {
            return false;
        }
        long ticks = cover.closed() - wait.sinceTick;
        if (wait.settled
                && state.teams().staying().stream()
                        .anyMatch(other -> other.id() != team.id() && isSound(cover, other))) {
            return ticks < LONGEST_TICKS;
        }
        return restarts && team.servers().stream().allMatch(cover.liveness()::isUp) && ticks < TICKS_FOR_COVER;
    }

    /** For how long a server must have been lost. */
    Duration patience(TeamCover cover, Team team) {
        boolean covered = rule.wanted() >= cover.state().teams().staying().size() && cover.covers(team);
        return covered ? Fitness.COVERED_INHERIT_AFTER : Fitness.INHERIT_AFTER;
    }

    /** A tick or two that it misses end no wait. They are mostly late seals, and a recovery would then make the next ones late too. */
    private boolean isSound(TeamCover cover, Team team) {
        return team.servers().stream()
                .allMatch(server -> fitness.stays(cover.state(), server, Fitness.INHERIT_AFTER)
                        && !Progress.of(cover.liveness(), server).overloaded()
                        && Searched.of(cover.liveness(), server).shareTick() >= cover.closed() - SOUND_TICKS);
    }
}
