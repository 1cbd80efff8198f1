package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.faults.history.Event;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.transport.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the checker what no client can see: when a server was paused, and when it truly had no majority. */
final class Witness {
    /** @param reached every server that it could reach at any time since */
    private record CutOff(long fromMillis, BitSet reached) {}

    /** A server that has come back is known to be up by then. */
    private static final long DROP_MILLIS = 3000;

    /** For a returning or a spare server to be chosen and filled. */
    private static final long VOTER_SLOT_MILLIS = 12_000;

    /**
     * From the end of the last fault until lost files hold up no group. A leader steps down after 1.2 s, and the proof
     * then waits 2 s without one and rechecks once a second.
     */
    private static final long REPAIR_MILLIS = 4500;

    /** For so long after a disk's last error, no failure counts against its files. */
    private static final long DISK_DOUBTED_MILLIS = 10_000;

    private static final String LOST_FILES = "lost files";

    private final Crew crew;
    private final SimulatedCluster cluster;
    private final Map<Integer, CutOff> cutOff = new TreeMap<>();
    final List<Disturbance> disturbances = new ArrayList<>();
    private final List<Runnable> whenVoterSlotsAreFull = new ArrayList<>();
    private List<Integer> voters = List.of();
    private long lookedMillis;

    Witness(Crew crew) {
        this.crew = crew;
        cluster = crew.cluster;
        disturbance("the start", Disturbance.EVERY_SERVER).toMs = crew.world.millis();
        // Lists of members change without a fault.
        crew.world.every(100, this::look);
    }

    /** It lasts until its end is set. */
    Disturbance disturbance(String name, int server) {
        disturbances.add(new Disturbance(name, server, crew.world.millis()));
        return disturbances.getLast();
    }

    /** Returns what to run when the pause ends. */
    Runnable paused(int server) {
        long from = crew.world.millis();
        return () -> crew.record(new Event.Paused(server, from, crew.world.millis()));
    }

    /** Returns what to run when the outage ends. */
    Runnable outage(List<Integer> servers) {
        long from = crew.world.millis();
        return () -> crew.record(new Event.Outage(servers, from, crew.world.millis()));
    }

    /**
     * Lost files have no cure but their repair. A damaged voter gives no word until its disk has worked for some seconds, and a group
     * of two has no leader until its emptied voter has fetched a snapshot. A repair that is overdue fails the run.
     */
    void watchFilesOf(int server) {
        if (cluster.consensus.mayStallAGroup(server)) {
            if (crew.world.millis() > repairsAreDueMillis()) {
                crew.record(new Event.Trouble(
                        crew.world.millis(), "server " + server + "'s lost files still hold up a group"));
                return;
            }
            disturbance(LOST_FILES, Disturbance.EVERY_SERVER).toMs = crew.world.millis() + 100;
        } else if (!cluster.consensus.hasDamagedFiles(server)) {
            return;
        }
        crew.world.after(100, () -> watchFilesOf(server));
    }

    private long repairsAreDueMillis() {
        return disturbances.stream()
                .filter(period -> period.concerns(Disturbance.EVERY_SERVER)
                        && !period.isOfResultsOnly
                        && !period.name.equals(LOST_FILES))
                .mapToLong(period -> period.toMs
                        + REPAIR_MILLIS
                        + (period.name.equals(Fault.DISK_ERRORS.name()) ? DISK_DOUBTED_MILLIS : 0))
                .max()
                .orElseThrow();
    }

    void awayUntilItVotes(int server) {
        recordOnceItVotes(server, outage(List.of(server)));
    }

    private void recordOnceItVotes(int server, Runnable record) {
        if (cluster.consensus.lacksVote(server)) {
            crew.world.after(100, () -> recordOnceItVotes(server, record));
        } else {
            record.run();
        }
    }

    /** Round trips take time, so servers that are reached one after another may add up to a majority. */
    void look() {
        long now = crew.world.millis();
        for (int id : cluster.ids()) {
            SimulatedServer server = cluster.server(id);
            List<Member> members =
                    server.host.isAwake() ? server.running().liveness().counted() : List.of();
            BitSet reached = reachedBy(id, members);
            CutOff period = cutOff.get(id);
            if (period != null) {
                period.reached.or(reached);
                if (!isMinority(period.reached, members)) {
                    cutOff.remove(id);
                    crew.record(new Event.Minority(id, period.fromMillis, lookedMillis));
                }
            }
            if (isMinority(reached, members)) {
                cutOff.putIfAbsent(id, new CutOff(now, reached));
            }
        }
        lookedMillis = now;
        lookAtVoterSlots();
    }

    /** A control voter that a fault has cost its slot is away until that is taken again, or should have been. */
    private void lookAtVoterSlots() {
        List<Integer> now = cluster.consensus.votersOf(Groups.CONTROL);
        if (now.size() % 2 == 1 || !hasHadAFault(VOTER_SLOT_MILLIS)) {
            whenVoterSlotsAreFull.forEach(Runnable::run);
            whenVoterSlotsAreFull.clear();
        } else if (now.size() < voters.size() && hasHadAFault(DROP_MILLIS)) {
            whenVoterSlotsAreFull.add(
                    outage(voters.stream().filter(id -> !now.contains(id)).toList()));
        }
        voters = now;
    }

    /** The first disturbance is the start. */
    private boolean hasHadAFault(long withinMillis) {
        return disturbances.stream()
                .skip(1)
                .filter(period -> period.concerns(Disturbance.EVERY_SERVER) && !period.isOfResultsOnly)
                .anyMatch(period -> period.toMs + withinMillis > crew.world.millis());
    }

    private BitSet reachedBy(int id, List<Member> members) {
        BitSet reached = new BitSet();
        for (int i = 0; i < members.size() && isMinority(reached, members); i++) {
            SimulatedServer other = cluster.server(members.get(i).id());
            if (other != null && other.host.isAwake() && cluster.wires.joins(id, other.host.id)) {
                reached.set(other.host.id);
            }
        }
        return reached;
    }

    private static boolean isMinority(BitSet reached, List<Member> members) {
        return !members.isEmpty() && reached.cardinality() <= members.size() / 2;
    }
}
