package io.tailwatch.server;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Team;
import io.tailwatch.control.steering.TeamLimit;
import java.util.List;

/**
 * @param servers of each team, by its latest map
 * @param limit why there are no more teams, as a word
 * @param why the same as a clause
 */
record TeamStatus(int count, List<List<Integer>> servers, String limit, String why) {
    static TeamStatus of(ClusterState state, TeamLimit limit) {
        List<List<Integer>> servers =
                state.teams().staying().stream().map(Team::servers).toList();
        return new TeamStatus(servers.size(), servers, limit.label(), limit.reason());
    }
}
