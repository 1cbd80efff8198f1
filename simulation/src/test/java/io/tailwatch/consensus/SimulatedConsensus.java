package io.tailwatch.consensus;

import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.Wires;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Stands in for Raft, in every group. It sends no messages, but does only what the wires and the servers would allow. Which
 * disks are trusted and where replicas move is decided by the real code.
 */
public final class SimulatedConsensus {
    static final int HEARTBEAT_MILLIS = 50;

    final World world;
    final Wires wires;
    final ClusterConfig config;
    final NavigableMap<Integer, SimulatedGroup> groups = new TreeMap<>();
    final double checkpointMillis;
    final double replaceAfterMillis;
    final double steadyMillis;
    private final Map<Integer, SimulatedGroups> servers = new HashMap<>();

    public SimulatedConsensus(World world, Wires wires, ClusterConfig config) {
        this.world = world;
        this.wires = wires;
        this.config = config;
        // Mostly shorter than a real cluster's, so that short runs get to them.
        checkpointMillis = world.spread(1_000, 10_000);
        replaceAfterMillis = world.spread(2_000, 25_000);
        steadyMillis = world.spread(500, 5_000);
        for (List<Integer> voters : TargetPlacement.founding(config)) {
            groups.put(groups.size(), new SimulatedGroup(this, groups.size(), voters, 0));
        }
        world.every(HEARTBEAT_MILLIS, () -> groups.values().forEach(SimulatedGroup::tend));
    }

    public HostedGroups join(Jvm jvm, Liveness liveness, Seams seams) {
        SimulatedGroups server = new SimulatedGroups(this, jvm, liveness, seams);
        servers.put(jvm.host.id, server);
        return server;
    }

    /** -1 while the group has no leader. */
    public int leaderOf(int group) {
        return groups.get(group).leader();
    }

    /** The group of the newest generation that any server has heard of. */
    public int newestOf(int shard) {
        return groups.descendingKeySet().stream()
                .filter(group -> group != Groups.CONTROL && Groups.shardOf(group) == shard)
                .findFirst()
                .orElseThrow();
    }

    /** As that server, which runs, would choose them. */
    public List<List<Run>> foundersOfNewShards(int server, int count) {
        return servers.get(server).foundersOfNewShards(count);
    }

    /** Whether so many of its founders have ended without beginning it that the group can never elect. */
    public boolean cannotBegin(int group, List<Run> founders) {
        SimulatedGroup named = groups.get(group);
        long able = founders.stream()
                .filter(run -> (named != null && named.hasFilesAt(run.server())) || isRunning(run))
                .count();
        return (named == null || !named.hasElected()) && able <= founders.size() / 2;
    }

    private boolean isRunning(Run run) {
        SimulatedGroups server = running(run.server());
        return server != null && server.run().equals(run);
    }

    /** For how long the group has been able to commit, without a gap. */
    public long workingMillis(int group) {
        return groups.get(group).workingMillis();
    }

    /** Lets none of its messages pass, whatever its servers do otherwise. Returns what ends that. */
    public Runnable silence(int group) {
        groups.get(group).silenced++;
        return () -> groups.get(group).silenced--;
    }

    public List<Integer> votersOf(int group) {
        return groups.get(group).voters();
    }

    /** Whether the server is one of the control group's, and cannot vote until a leader has refilled its disk. */
    public boolean lacksVote(int server) {
        return groups.get(Groups.CONTROL).awaitsRefillAt(server);
    }

    /** Empties a stopped server's disk, unless another's is still being refilled: that could lose what was saved. */
    public boolean wipe(int server) {
        return ifSafe(server, group -> group.wipe(server));
    }

    /** Puts back an earlier state of a stopped server's disk, on the same condition. */
    public void rollBack(int server) {
        var _ = ifSafe(server, group -> group.rollBack(server));
    }

    /** Makes the files of the server's replicas unreadable, on the same condition. */
    public void damage(int server) {
        var _ = ifSafe(server, group -> group.damage(server));
    }

    /** Returns what puts back this state of one replica, with no sign of it, once its server has stopped. */
    public Runnable snapshot(int server, int group) {
        return groups.get(group).snapshot(server);
    }

    public boolean hasFiles(int server, int group) {
        return groups.get(group).hasFilesAt(server);
    }

    public boolean isCatchingUp(int server, int group) {
        return groups.get(group).isCatchingUpAt(server);
    }

    public boolean hasDamagedFiles(int server) {
        return groups.values().stream().anyMatch(group -> group.isDamagedAt(server));
    }

    /** Whether the server is a voter whose files are not yet known to be damaged, or one of two with no files that work. */
    public boolean mayStallAGroup(int server) {
        return groups.values().stream().anyMatch(group -> group.mayBeStalledBy(server));
    }

    private boolean ifSafe(int server, Consumer<SimulatedGroup> loss) {
        boolean safe = groups.values().stream().allMatch(group -> group.survivesLossOf(server));
        if (safe) {
            groups.values().forEach(loss);
        }
        return safe;
    }

    /** The server's process, or null if it is not running. */
    SimulatedGroups running(int server) {
        SimulatedGroups found = servers.get(server);
        return found != null && found.jvm.isAlive() ? found : null;
    }

    boolean areInTouch(int one, int other) {
        return isAwake(one) && isAwake(other) && (wires.joins(one, other) || isBridged(one, other));
    }

    private boolean isBridged(int from, int to) {
        return servers.get(from).liveness.bridgeTo(to).stream()
                .anyMatch(bridge -> isAwake(bridge) && wires.joins(from, bridge) && wires.joins(bridge, to));
    }

    /** How much later than usual the server has an entry on disk and has said so. */
    double slownessMillis(int server) {
        SimulatedGroups found = servers.get(server);
        return found == null ? 0 : found.jvm.host.syncMillis() + wires.slowLinkMillis(server);
    }

    boolean isAwake(int server) {
        SimulatedGroups found = servers.get(server);
        return found != null && found.jvm.isAwake();
    }
}
