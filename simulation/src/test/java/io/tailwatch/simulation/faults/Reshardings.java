package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.control.Command;
import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.World;
import java.util.List;
import java.util.function.Predicate;

/** Begins to reshard whatever the cluster's size, and strikes at each step. The control leader does the rest by itself. */
public final class Reshardings {
    /** For three windows of 60, a lease, and the time after which a copy is abandoned. */
    private static final double STEP_MILLIS = 900_000;

    private final SimulatedCluster cluster;
    private final World world;
    private final Injector injector;

    public Reshardings(Crew crew, Injector injector) {
        this.injector = injector;
        cluster = crew.cluster;
        world = crew.world;
    }

    /** Gives the new layout, or the old one if that stays. */
    public Layout reshard(int count, int faults) {
        begin(count);
        for (int fault = 0; fault < faults / 3; fault++) {
            world.after(world.between(0, 25_000), this::strike);
        }
        await("a cut", layouts -> layouts.newest().hasFirstTick());
        Layout cut = cluster.layouts().newest();
        if (cut.isCopying()) {
            for (int fault = faults / 3; fault < faults; fault++) {
                double before = world.chance(0.7) ? world.between(-2000, 3000) : world.between(0, 25_000);
                world.at(Math.max((double) world.millis(), startOf(cut.firstTick()) - before), this::strike);
            }
            await("the last copies", layouts -> !layouts.newest().isCopying());
        }
        return cluster.layouts().newest();
    }

    public void awaitOneLayout() {
        await("the old shards to be forgotten", layouts -> layouts.kept().size() == 1);
    }

    public void await(String goal, Predicate<Layouts> test) {
        if (!world.runUntil(() -> test.test(cluster.layouts()), STEP_MILLIS)) {
            world.fail("waited in vain for " + goal + ": " + cluster.layouts(), null);
        }
    }

    private void begin(int count) {
        int firstShard = cluster.layouts().nextShard();
        for (long end = world.millis() + (long) STEP_MILLIS; world.millis() < end; ) {
            tryToBegin(cluster, count, firstShard);
            if (world.runUntil(() -> cluster.layouts().nextShard() > firstShard, 1000)) {
                return;
            }
        }
        world.fail("it never began to reshard", null);
    }

    /** At any server. */
    public static void tryToBegin(SimulatedCluster cluster, int count, int firstShard) {
        SimulatedServer server = cluster.world.any(cluster.servers());
        SimulatedServer.Running running = server.running();
        if (running != null) {
            List<List<Run>> founders = cluster.consensus.foundersOfNewShards(server.host.id, count);
            running.eventLoop().execute(() -> {
                var _ = running.core()
                        .control()
                        .submit(new Command.BeginResharding(cluster.config.shards(), firstShard, founders));
            });
        }
    }

    /** Mostly at the leader of an old shard, a new one or the control group. */
    private void strike() {
        int shard = world.any(cluster.layouts().currentShards().boxed().toList());
        int group = world.chance(0.25) ? Groups.CONTROL : cluster.consensus.newestOf(shard);
        double lasts = world.chance(0.15) ? world.between(15_000, 50_000) : world.spread(100, 10_000);
        if (group != Groups.CONTROL && world.chance(0.25)) {
            injector.silence(group, lasts);
        } else {
            SimulatedServer leader = cluster.server(cluster.consensus.leaderOf(group));
            injector.inject(
                    world.chance(0.15) ? Fault.STALE_VIEW : world.any(Fault.usual()),
                    leader != null && world.chance(0.7) ? leader : world.any(cluster.servers()),
                    lasts);
        }
    }

    private double startOf(long tick) {
        return (double) (tick * cluster.config.schedule().tickMillis());
    }
}
