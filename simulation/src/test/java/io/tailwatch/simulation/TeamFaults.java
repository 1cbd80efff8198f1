package io.tailwatch.simulation;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.steering.TeamLimit;
import io.tailwatch.server.Core;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Waits for a moment in the life of teams, and then lets faults strike. It fails if that moment never comes. */
record TeamFaults(Moment moment, List<Fault> kinds, int count, int seconds) implements Scenario.WithTeams {
    enum Moment {
        /** The first team has begun to give up servers. */
        SPLIT,
        /** The second has its first plan, and fetches its paths. */
        FOUNDING,
        STEADY,
        /** All servers are overloaded, and the teams are about to merge. */
        OVERLOAD,
        /** The merge has been planned. */
        MERGE
    }

    private static final double LONGEST_WAIT_MILLIS = 90_000;

    @Override
    public void play(Crew crew, Injector injector) {
        World world = crew.world;
        await(
                crew,
                "a split",
                core -> core.teamLimit() == TeamLimit.FORMING
                        && !state(core).withoutRegion().isEmpty());
        if (moment != Moment.SPLIT) {
            awaitTeams(crew, 2);
        }
        if (moment.compareTo(Moment.STEADY) >= 0) {
            world.run(world.between(5000, 25_000));
        }
        if (moment.compareTo(Moment.OVERLOAD) >= 0) {
            Runnable relief = injector.overloadAll(world.spread(600, 1200));
            if (moment == Moment.MERGE) {
                awaitTeams(crew, 1);
            }
            world.after(world.between(moment == Moment.MERGE ? 0 : 4000, 8000), relief);
        }
        double span = 1000.0 * seconds;
        for (int fault = 0; fault < count; fault++) {
            double lasts = world.spread(100, 2 * span);
            world.after(
                    fault % 2 == 0 ? world.spread(1, 4000) : world.between(0, span - 1000),
                    () -> injector.inject(world.any(kinds), lasts));
        }
        world.run(span);
    }

    static void awaitTeams(Crew crew, int count) {
        await(crew, count + " teams", core -> state(core).teams().staying().size() == count);
    }

    static ClusterState state(Core core) {
        return core.control().view().clusterState();
    }

    private static void await(Crew crew, String what, Predicate<Core> holds) {
        if (!crew.world.runUntil(
                () -> crew.cluster.servers().stream()
                        .map(SimulatedServer::running)
                        .filter(Objects::nonNull)
                        .anyMatch(server -> holds.test(server.core())),
                LONGEST_WAIT_MILLIS)) {
            throw new AssertionError("waited in vain for " + what);
        }
    }
}
