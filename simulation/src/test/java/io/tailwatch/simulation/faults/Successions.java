package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.faults.history.Event;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Watches for new generations. Each needs a cause, and excuses incomplete results for exactly 2W - 2 ticks, or 3W - 2 for a trail. Only a
 * generation that is still lost when it is forgotten excuses an outcome that was never learnt.
 */
public final class Successions {
    /** A group that has worked for this long has been heard of, and has been asked for all that was in doubt. */
    private static final long SETTLED_MILLIS = 10_000;

    private final Crew crew;
    private final SimulatedCluster cluster;
    private final Witness witness;
    private final int[] newest;

    /** The first tick of the successor of each group that is kept. */
    private final Map<Integer, Long> succeeded = new TreeMap<>();

    /** By group. Its founders ended before they began it, which is a fault until it is succeeded in turn. */
    private final Map<Integer, Disturbance> neverBegun = new TreeMap<>();

    private long wholeFromMillis;

    Successions(Crew crew, Witness witness) {
        this.crew = crew;
        this.witness = witness;
        cluster = crew.cluster;
        newest = new int[cluster.config.shards()];
        crew.world.every(100, this::look);
    }

    public long wholeFromMillis() {
        return wholeFromMillis;
    }

    public boolean areWhole() {
        return crew.world.millis() >= wholeFromMillis && neverBegun.isEmpty();
    }

    public boolean keepALostGeneration() {
        return succeeded.keySet().stream().anyMatch(this::isLost);
    }

    private boolean isLost(int group) {
        return cluster.consensus.workingMillis(group) < SETTLED_MILLIS;
    }

    private void look() {
        for (SimulatedServer server : cluster.servers()) {
            if (server.running() != null) {
                ClusterState state = server.running().core().control().view().clusterState();
                state.generations().lines().forEach(this::follow);
            }
        }
    }

    private void follow(int shard, ShardLine line) {
        for (Generation generation : line.generations()) {
            if (generation.number() > newest[shard]) {
                noteRenewal(Groups.of(shard, newest[shard]), generation);
                newest[shard] = generation.number();
            }
        }
        int group = Groups.of(shard, newest[shard]);
        if (line.newest().number() == newest[shard]
                && newest[shard] > 0
                && cluster.consensus.cannotBegin(group, line.newest().founders())) {
            neverBegun.computeIfAbsent(group, _ -> witness.disturbance("lost founders", Disturbance.EVERY_SERVER));
        }
        int forgotten = Groups.of(shard, line.generations().getFirst().number() - 1);
        Long successorsFirst = succeeded.remove(forgotten);
        if (successorsFirst != null && isLost(forgotten)) {
            // The checker adds the two ticks by which a position may be early.
            crew.record(new Event.WaitedOut(
                    List.of(shard), newest.length, World.START_MILLIS, startOf(successorsFirst - 3)));
        }
    }

    private void noteRenewal(int old, Generation successor) {
        crew.world.trace(Groups.name(old) + " is succeeded by " + successor);
        succeeded.put(old, successor.firstTick());
        long now = crew.world.millis();
        if (witness.disturbances.stream().noneMatch(period -> !period.isOfResultsOnly && period.toMs + 3000 > now)) {
            crew.record(new Event.Trouble(now, Groups.name(old) + " was renewed away from any fault"));
        }
        if (neverBegun.containsKey(old)) {
            neverBegun.remove(old).toMs = Math.max(now, startOf(successor.firstTick()));
        }
        var warming = new Disturbance("a renewal", Disturbance.EVERY_SERVER, startOf(successor.firstTick()));
        warming.isOfResultsOnly = true;
        // A region spends the first tick on dropping the old generation's paths, even if the window is 1.
        warming.toMs = startOf(successor.firstTick() + Math.max(1, 2L * cluster.config.window() - 2));
        witness.disturbances.add(warming);
        var ofTrails = new Disturbance("a renewal", Disturbance.EVERY_SERVER, warming.toMs);
        ofTrails.isOfResultsOnly = true;
        ofTrails.isOfTrailsOnly = true;
        ofTrails.toMs = startOf(successor.firstTick() + 3L * cluster.config.window() - 2);
        witness.disturbances.add(ofTrails);
        wholeFromMillis = Math.max(wholeFromMillis, ofTrails.toMs);
    }

    private long startOf(long tick) {
        return tick * cluster.config.schedule().tickMillis();
    }
}
