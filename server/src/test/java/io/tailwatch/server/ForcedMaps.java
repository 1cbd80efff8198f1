package io.tailwatch.server;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.control.MapPlan;
import io.tailwatch.paths.map.RegionMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Orders maps that no balancer would, for the first team. Each gives its number, or nothing if the leader planned one at that moment. */
final class ForcedMaps {
    private ForcedMaps() {}

    /** Gives every range to the next server, which makes each both an old and a new owner. */
    static Optional<Long> rotate(Control control, long fromTick) {
        RegionMap old = latest(control);
        List<Integer> servers = Arrays.stream(old.servers()).boxed().toList();
        return order(control, fromTick, old, owner -> servers.get((servers.indexOf(owner) + 1) % servers.size()));
    }

    /** Gives one server's ranges to another. No other range moves. */
    static Optional<Long> give(Control control, long fromTick, int giver, int taker) {
        RegionMap old = latest(control);
        if (!old.includes(taker) || old.boundsOf(giver).isEmpty()) {
            return Optional.empty();
        }
        return order(control, fromTick, old, owner -> owner == giver ? taker : owner);
    }

    static boolean includes(Control control, int server) {
        return latest(control).includes(server);
    }

    private static RegionMap latest(Control control) {
        return control.view().clusterState().latestPlan().orElseThrow().map();
    }

    private static Optional<Long> order(Control control, long fromTick, RegionMap old, IntUnaryOperator newOwner) {
        int[] owners = Arrays.stream(old.owners()).map(newOwner).toArray();
        ClusterState state = control.view().clusterState();
        MapPlan latest = state.latestPlan().orElseThrow();
        if (latest.map().number() != old.number()) {
            return Optional.empty();
        }
        MapPlan plan = new MapPlan(
                fromTick,
                new RegionMap(state.teams().nextNumber(), old.servers(), old.keys(), old.vehicles(), owners),
                latest.team());
        control.submit(new Command.Plan(plan, false)).exceptionally(_ -> null).join();
        return control.view().clusterState().plans().contains(plan)
                ? Optional.of(plan.map().number())
                : Optional.empty();
    }
}
