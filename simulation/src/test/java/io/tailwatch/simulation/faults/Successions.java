package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.faults.history.Event;
import io.tailwatch.log.Layout;
import io.tailwatch.log.Slice;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Layouts;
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

    private record Succeeded(Slice slice, long successorsFirst) {}

    private final Crew crew;
    private final SimulatedCluster cluster;
    private final Witness witness;
    /** By shard, but for those that have their first. */
    private final Map<Integer, Integer> newest = new TreeMap<>();

    /** By group, of those that are kept. */
    private final Map<Integer, Succeeded> succeeded = new TreeMap<>();

    /** The first shard of the newest layout that has been settled. */
    private int settled;

    /** By group. Its founders ended before they began it, which is a fault until it is succeeded in turn. */
    private final Map<Integer, Disturbance> neverBegun = new TreeMap<>();

    private long wholeFromMillis;

    Successions(Crew crew, Witness witness) {
        this.crew = crew;
        this.witness = witness;
        cluster = crew.cluster;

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
                follow(state.generations());
            }
        }
    }

    private void follow(Generations view) {
        Layouts layouts = view.layouts(cluster.config.shards());
        Layout last = layouts.lasting();
        last.shards().forEach(shard -> follow(last, shard, view.of(shard)));
        if (last.firstShard() > settled && !last.isCopying()) {
            settled = last.firstShard();
            noteResharding(view, layouts.oldest(), last);
        }
        for (int group : succeeded.keySet().stream().filter(view::hasForgotten).toList()) {
            Succeeded forgotten = succeeded.remove(group);
            if (isLost(group)) {
                // The checker adds the two ticks by which a position may be early.
                crew.record(new Event.WaitedOut(
                        List.of(forgotten.slice.index()),
                        forgotten.slice.of(),
                        World.START_MILLIS,
                        startOf(forgotten.successorsFirst - 3)));
            }
        }
    }

    private void noteResharding(Generations view, Layout old, Layout next) {
        crew.world.trace(old + " is succeeded by " + next);
        old.shards()
                .forEach(shard ->
                        succeeded.put(view.newestGroup(shard), new Succeeded(old.sliceOf(shard), next.firstTick())));
        if (next.copy() == Layout.Copy.GIVEN_UP) {
            requireACause("a copy was given up");
            excuseResults(next.firstTick(), crew.tick() + 1);
        }
    }

    private void follow(Layout layout, int shard, ShardLine line) {
        int first = layout.firstShard() == 0 ? 0 : 1;
        for (Generation generation : line.generations()) {
            if (generation.number() > newest.getOrDefault(shard, first)) {
                noteRenewal(Groups.of(shard, generation.number() - 1), layout.sliceOf(shard), generation);
                newest.put(shard, generation.number());
            }
        }
        int group = Groups.of(shard, line.newest().number());
        if (newest.getOrDefault(shard, -1) == line.newest().number()
                && cluster.consensus.cannotBegin(group, line.newest().founders())) {
            neverBegun.computeIfAbsent(group, _ -> witness.disturbance("lost founders", Disturbance.EVERY_SERVER));
        }
    }

    private void noteRenewal(int old, Slice slice, Generation successor) {
        crew.world.trace(Groups.name(old) + " is succeeded by " + successor);
        succeeded.put(old, new Succeeded(slice, successor.firstTick()));
        requireACause(Groups.name(old) + " was renewed");
        if (neverBegun.containsKey(old)) {
            neverBegun.remove(old).toMs = Math.max(crew.world.millis(), startOf(successor.firstTick()));
        }
        excuseResults(successor.firstTick(), successor.firstTick() + 1);
    }

    private void requireACause(String loss) {
        long now = crew.world.millis();
        if (witness.disturbances.stream().noneMatch(period -> !period.isOfResultsOnly && period.toMs + 3000 > now)) {
            crew.record(new Event.Trouble(now, loss + " away from any fault"));
        }
    }

    private void excuseResults(long firstTick, long atLeastUntil) {
        var warming = new Disturbance("a renewal", Disturbance.EVERY_SERVER, startOf(firstTick));
        warming.isOfResultsOnly = true;
        // A region spends the first tick on dropping the old generation's paths, even if the window is 1.
        warming.toMs = startOf(Math.max(atLeastUntil, firstTick + 2L * cluster.config.window() - 2));
        witness.disturbances.add(warming);
        var ofTrails = new Disturbance("a renewal", Disturbance.EVERY_SERVER, warming.toMs);
        ofTrails.isOfResultsOnly = true;
        ofTrails.isOfTrailsOnly = true;
        ofTrails.toMs = startOf(Math.max(atLeastUntil, firstTick + 3L * cluster.config.window() - 2));
        witness.disturbances.add(ofTrails);
        wholeFromMillis = Math.max(wholeFromMillis, ofTrails.toMs);
    }

    private long startOf(long tick) {
        return tick * cluster.config.schedule().tickMillis();
    }
}
