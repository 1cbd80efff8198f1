package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.faults.history.Event;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Plays a {@link Disaster}, with lesser faults on top, and runs the world until service must be back. */
public final class Disasters {
    /** After a death, one more stop could leave the control group without a majority or without proof for good. */
    private static final List<Fault> WITHOUT_STOPS = List.of(
            Fault.PAUSE,
            Fault.PARTITION,
            Fault.CUT_LINK,
            Fault.DELAYS,
            Fault.LOSSES,
            Fault.LAGGING_REPLICAS,
            Fault.OVERLOAD,
            Fault.FORCED_MAPS,
            Fault.STALE_VIEW,
            Fault.SILENT_CONTROL);

    private static final List<Fault> ANY = Fault.usual();

    /** Every position must be saved again so long after the last fault. */
    private static final long SAVING_MILLIS = 45_000;

    private final Crew crew;
    private final Injector injector;
    private final SimulatedCluster cluster;
    private final World world;
    private final int shard;
    private final int group;

    /** The shard's, in a drawn order. */
    private final List<Integer> voters;

    private double lesserUntilMillis;

    public Disasters(Crew crew, Injector injector) {
        this.crew = crew;
        this.injector = injector;
        cluster = crew.cluster;
        world = crew.world;
        shard = world.random().nextInt(cluster.config.shards());
        group = cluster.consensus.newestOf(shard);
        voters = new ArrayList<>(cluster.consensus.votersOf(group));
        Collections.shuffle(voters, world.random());
    }

    public void play(Disaster disaster, int lesserFaults) {
        switch (disaster) {
            case TWO_DIE -> withDeaths(voters.subList(0, 2), lesserFaults, () -> {});
            case DEATH_AND_RESTART ->
                withDeaths(voters.subList(0, 1), lesserFaults, () -> {
                    world.run(5000);
                    injector.inject(Fault.CRASH, cluster.server(voters.get(1)), 1000);
                });
            case DEATH_AND_LATER_RESTART -> {
                withDeaths(voters.subList(0, 1), 0, () -> {});
                world.run(15_000);
                injector.inject(world.any(List.of(Fault.CRASH, Fault.STOP)), cluster.server(voters.get(1)), 1000);
                addLesser(lesserFaults, WITHOUT_STOPS);
                world.run(25_000);
            }
            case POWER_CUT_AND_DEATH ->
                withDeaths(voters.subList(0, 1), lesserFaults, () -> {
                    double lasts = world.spread(1000, 100_000);
                    cluster.servers().forEach(server -> injector.inject(Fault.POWER_CUT, server, lasts));
                    world.run(lasts + 1000);
                });
            case CONTROL_OUTAGE -> {
                double lasts = world.between(28_000, 70_000);
                injector.inject(Fault.SILENT_CONTROL, lasts);
                addLesser(lesserFaults, ANY);
                world.run(lasts);
            }
            case RETURNING_GENERATION -> {
                addLesser(lesserFaults, ANY);
                beAway(() -> {});
            }
            case RETURN_TO_STALE_VIEWS -> {
                addLesser(lesserFaults, ANY);
                beAway(this::freezeViews);
                world.run(25_000);
            }
            case LONG_FAULTS -> {
                for (int fault = 0; fault < 2 + 2 * lesserFaults; fault++) {
                    world.run(world.spread(10, 20_000));
                    injector.inject(world.any(ANY), world.between(25_000, 60_000));
                }
                world.run(world.between(25_000, 60_000));
            }
        }
        world.run(Math.max(0, lesserUntilMillis - (double) world.millis()));
    }

    /** The time allowed runs from the death, or from the end of a power cut or of the last lesser fault. */
    private void withDeaths(List<Integer> dying, int lesserFaults, Runnable then) {
        Disturbance loss = injector.witness.disturbance("a death", Disturbance.EVERY_SERVER);
        loss.stopped = List.copyOf(dying);
        dying.forEach(id -> cluster.destroy(id, world.chance(0.5)));
        then.run();
        addLesser(lesserFaults, WITHOUT_STOPS);
        long from = Math.max(Math.max(loss.fromMs, world.millis() - 5000), (long) lesserUntilMillis);
        // Availability adds three ticks.
        loss.toMs = from + SAVING_MILLIS - 3000;
        crew.record(new Event.Outage(loss.stopped, loss.fromMs, loss.toMs));
        world.run((double) (loss.toMs - world.millis()));
    }

    private void addLesser(int count, List<Fault> kinds) {
        for (int fault = 0; fault < count; fault++) {
            // Half of them fall on the time of the renewal.
            double at = world.chance(0.5) ? world.between(24_000, 34_000) : world.between(0, 40_000);
            double lasts = world.spread(100, 20_000);
            world.after(at, () -> injector.inject(world.any(kinds), lasts));
            lesserUntilMillis = Math.max(lesserUntilMillis, (double) world.millis() + at + lasts);
        }
    }

    private void beAway(Runnable shortlyBeforeTheRenewal) {
        Disturbance away = injector.witness.disturbance("a shard's absence", Disturbance.EVERY_SERVER);
        Runnable comeBack = cluster.consensus.silence(group);
        world.run(world.between(20_000, 28_000));
        shortlyBeforeTheRenewal.run();
        if (world.chance(0.3)) {
            world.run(world.between(0, 8000));
        } else {
            world.runUntil(() -> cluster.consensus.newestOf(shard) != group, 40_000);
            if (world.chance(0.05)) {
                away.toMs = Math.max(world.millis(), (long) lesserUntilMillis) + SAVING_MILLIS;
                world.run(240_000);
            }
            world.run(world.spread(1, 15_000));
        }
        comeBack.run();
        away.toMs = Math.min(away.toMs, world.millis());
    }

    /** The control leader is spared, or nothing would be renewed. */
    private void freezeViews() {
        List<Integer> stale = new ArrayList<>(voters.subList(0, world.random().nextInt(1, 3)));
        stale.add(crew.anyServer());
        for (int id : stale) {
            SimulatedServer server = cluster.server(id);
            if (server != null && id != cluster.consensus.leaderOf(Groups.CONTROL)) {
                injector.inject(Fault.STALE_VIEW, server, world.between(15_000, 50_000));
            }
        }
    }
}
