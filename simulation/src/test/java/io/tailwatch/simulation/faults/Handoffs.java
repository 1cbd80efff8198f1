package io.tailwatch.simulation.faults;

import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.Team;
import io.tailwatch.control.Teams;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.region.tick.Phase;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;

/** Orders maps that no balancer would, and catches a server in the middle of its work. */
public final class Handoffs {
    /** Finer than the shortest phase. */
    private static final double LOOK_MILLIS = 0.05;

    private final Crew crew;

    public Handoffs(Crew crew) {
        this.crew = crew;
    }

    /** Gives every range to the next server, which makes each both an old and a new owner. */
    public OptionalLong rotate() {
        return order(old -> {
            List<Integer> servers = Arrays.stream(old.servers()).boxed().toList();
            return owner -> servers.get((servers.indexOf(owner) + 1) % servers.size());
        });
    }

    /** Gives one server's ranges to another. No other range moves. */
    public OptionalLong give(int giver, int taker) {
        return order(old -> owner -> owner == giver && old.includes(taker) ? taker : owner);
    }

    /** Runs the task once the server's live run is in that phase, unless the time is up first. */
    public void whenIn(SimulatedServer server, Phase phase, long untilMillis, Runnable task) {
        if (server.running() != null && server.running().core().ticks().livePhase() == phase) {
            task.run();
        } else if (crew.world.millis() < untilMillis) {
            crew.world.after(LOOK_MILLIS, () -> whenIn(server, phase, untilMillis, task));
        }
    }

    /** Gives the map's first tick, or nothing while another map is still to come. The leader's own may get in first. */
    private OptionalLong order(Moves moves) {
        SimulatedServer through = crew.cluster.server(crew.cluster.consensus.leaderOf(0));
        if (through == null || !through.host.isAwake()) {
            return OptionalLong.empty();
        }
        Control control = through.running().core().control();
        long closed =
                Math.min(control.view().closed(), crew.cluster.config.schedule().lastClosedAt(crew.world.millis()));
        Teams teams = control.view().clusterState().teams();
        List<Team> staying = teams.staying();
        MapPlan latest = staying.isEmpty()
                ? null
                : staying.get(Math.floorMod(closed, staying.size())).latest();
        if (latest == null || latest.fromTick() > closed) {
            return OptionalLong.empty();
        }
        RegionMap old = latest.map();
        int[] owners = Arrays.stream(old.owners()).map(moves.of(old)).toArray();
        var map = new RegionMap(teams.nextNumber(), old.servers(), old.keys(), old.vehicles(), owners);
        var _ = control.submit(new Command.Plan(new MapPlan(closed + 2, map, latest.team()), false));
        return OptionalLong.of(closed + 2);
    }

    private interface Moves {
        IntUnaryOperator of(RegionMap old);
    }
}
