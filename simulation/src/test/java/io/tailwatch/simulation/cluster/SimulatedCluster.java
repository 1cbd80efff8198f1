package io.tailwatch.simulation.cluster;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.SimulatedConsensus;
import io.tailwatch.control.ClusterState;
import io.tailwatch.faults.history.Event;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.Wires;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.SimulatedPeers;
import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The servers that have been added and not yet taken away, and what they share. */
public final class SimulatedCluster {
    public static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(100, 1));

    public final World world;
    public final ClusterConfig config;
    public final Wires wires;
    public final SimulatedConsensus consensus;

    /** How a server's process reaches other clusters. */
    public Function<Jvm, Follower.Abroad> abroad = _ -> Follower.Abroad.ALONE;

    final Seams seams;
    final Map<Integer, SimulatedPeers> processes = new TreeMap<>();
    private final Map<Integer, SimulatedServer> servers = new TreeMap<>();
    private final Set<Integer> dead = new TreeSet<>();
    private List<Integer> ids = List.of();
    private Layouts layouts;

    public SimulatedCluster(World world, ClusterConfig config, Seams seams) {
        this.world = world;
        this.config = config;
        this.seams = seams;
        layouts = Layouts.founding(config.shards());
        wires = new Wires(world);
        consensus = new SimulatedConsensus(world, wires, config);
        config.members().forEach(member -> add(member.id()));
    }

    /** With 0 zones, the member has none. */
    public static Member member(int id, int zones) {
        return new Member(id, "server-" + id, 7400, 7401, zones == 0 ? "" : "zone-" + id % zones);
    }

    public Member member(int id) {
        return member(
                id, Set.copyOf(Zones.of(config.members()).names().values()).size());
    }

    /** The servers that fail together with this one. */
    public List<SimulatedServer> zoneOf(SimulatedServer server) {
        Zones zones = Zones.of(ids.stream().map(this::member).toList());
        return servers().stream()
                .filter(other -> zones.same(other.host.id, server.host.id))
                .toList();
    }

    public List<Integer> ids() {
        return ids;
    }

    /** Null once it has been taken away. */
    public SimulatedServer server(int id) {
        return servers.get(id);
    }

    public List<SimulatedServer> servers() {
        return List.copyOf(servers.values());
    }

    public void add(int id) {
        SimulatedServer server = new SimulatedServer(this, id);
        servers.put(id, server);
        ids = List.copyOf(servers.keySet());
        world.after(world.spread(1, 1000), server::start);
    }

    public void remove(int id) {
        servers.remove(id).stop(false);
        ids = List.copyOf(servers.keySet());
    }

    /** It never returns, and nobody retires it. */
    public void destroy(int id, boolean losesPower) {
        server(id).stop(losesPower);
        remove(id);
        dead.add(id);
    }

    /** By the newest view that any server has had. */
    public Layouts layouts() {
        for (SimulatedServer server : servers.values()) {
            if (server.running() != null) {
                Layouts seen = server.running()
                        .core()
                        .control()
                        .view()
                        .clusterState()
                        .generations()
                        .resharded();
                layouts = seen != null && seen.version() > layouts.version() ? seen : layouts;
            }
        }
        return layouts;
    }

    /** Tells who votes in the control group, and who is ready. */
    public void observe(Consumer<Event> history) {
        history.accept(new Event.Voters(consensus.votersOf(Groups.CONTROL), world.millis()));
        for (SimulatedServer server : servers()) {
            if (server.host.isAwake()
                    && server.running() != null
                    && server.running().core().ready()) {
                history.accept(new Event.Ready(server.host.id, world.millis()));
            }
        }
    }

    /**
     * Empty once every server is ready, has a region, and knows exactly these members, and no voter slot is left free.
     *
     * @param resting those that may still be unready, and lack a region or a voter slot
     */
    public Optional<String> unsettled(Set<Integer> resting) {
        List<Integer> working = ids.stream().filter(id -> !resting.contains(id)).toList();
        return Stream.concat(
                        working.stream()
                                .flatMap(id ->
                                        flaw(server(id).running(), resting)
                                                .map(flaw -> "server " + id + flaw)
                                                .stream()),
                        IntStream.concat(
                                        IntStream.of(Groups.CONTROL),
                                        layouts().lasting().shards().map(consensus::newestOf))
                                .filter(group -> hasFreeVoterSlot(consensus.votersOf(group), working))
                                .mapToObj(group -> Groups.name(group) + " has only " + consensus.votersOf(group)))
                .findFirst();
    }

    private static boolean hasFreeVoterSlot(List<Integer> voters, List<Integer> working) {
        return voters.size() % 2 == 0 && !voters.containsAll(working);
    }

    private Optional<String> flaw(SimulatedServer.Running server, Set<Integer> resting) {
        if (server == null || !server.core().ready()) {
            return Optional.of(" is not ready");
        }
        ClusterState clusterState = server.core().control().view().clusterState();
        List<Integer> members = clusterState.membership().members().stream()
                .map(Member::id)
                .filter(id -> !dead.contains(id))
                .toList();
        return members.equals(ids)
                        && clusterState.withoutRegion().stream()
                                .allMatch(id -> dead.contains(id) || resting.contains(id))
                ? Optional.empty()
                : Optional.of(" has members %s, and no region on %s".formatted(members, clusterState.withoutRegion()));
    }
}
